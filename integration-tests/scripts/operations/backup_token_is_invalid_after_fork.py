"""A7, E5, E6, B3: after any fork, the token in a backup's manifest reports lost transactions.

Trigger: `cluster stop` and `cluster start`, which fork the log without a loss. A write and
`backup` follow.

Failure: every node answers a read and a subscription at the manifest's `source.token` with the
permanent INVALID_TOKEN "a recovery lost the transactions", although none was lost.
BackupCommand.describeSource combines the current position with the history id of the genesis.

With --control, the cluster is not restarted.
"""

import json
import sys

from lib.harness import Cluster, assert_no_violations, run_check


def check_manifest_token(cluster: Cluster) -> str:
    if "--control" not in sys.argv:
        cluster.run_command("stop")
        cluster.run_command("start")
    cluster.run_sql(cluster.wait_for_nodes()[0], "INSERT INTO bars.markers VALUES (1)")
    nodes, _ = cluster.wait_for_copies()
    backup_directory = cluster.temporary_directory / "backup"
    cluster.run_launcher(
        "backup",
        f"--config={cluster.directory / 'cluster.yaml'}",
        f"--node-id={nodes[1]['id']}",
        f"--output-dir={backup_directory}",
    )
    token = json.loads((backup_directory / "tidemark-backup.json").read_text())["source"]["token"]
    requests = {
        "/v1/read": {"token": token, "table": "bars.markers", "keys": [{"id": 1}]},
        f"/v1/events?shard=0&from={token}": None,
    }
    violations = []
    for node in nodes:
        for path, body in requests.items():
            status, reply = cluster.connect_http(node).request_json(path, body)
            if status != 200:
                violations.append(f"{node['id']}: {path} returned {status} {reply}")
    assert_no_violations(violations)
    return "3 nodes accept the manifest's token"


run_check(check_manifest_token)
