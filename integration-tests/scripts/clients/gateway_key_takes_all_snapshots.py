"""Through a gateway, one API key takes the snapshot quota of all keys.

Promises: L6 (one key gets at most half of a node's snapshots, so others can start theirs) and Y1.

Trigger: with snapshot.max_snapshots=2, three consumers of one key start snapshots through a gateway
and read slowly. Another key then starts the snapshot of a one-row table. --control connects all
consumers to the nodes.

Failure: the second key receives nothing for as long as the first one's snapshots last, although
half of each node's quota is free. Relays.openReader subscribes with the gateway's admin key, so
SnapshotService.addSnapshot counts the snapshots of all keys and gateways as one key's.
"""

import json
import select
import subprocess
import sys
from pathlib import Path

from lib.harness import Cluster, assert_true, run_check
from lib.streams import restart_with_settings

IS_CONTROL = "--control" in sys.argv
START_TIMEOUT_S = 12


def check_quota(cluster: Cluster) -> str:
    restart_with_settings(cluster, {"snapshot": {"max_snapshots": 2}})
    values = ",".join(f"({row_id}, REPEAT('x', 10000))" for row_id in range(3000))
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, note TEXT);"
        f"INSERT bars.orders VALUES {values}; INSERT bars.markers VALUES (1)",
    )
    cluster.wait_for_copies()
    address = f"127.0.0.1:{cluster.base_port + 30}"
    cluster.spawn_launcher("gateway", "--listen", address)

    def create_config(name: str) -> Path:
        config_file = cluster.temporary_directory / f"{name}.json"
        cluster.run_launcher("keys", "create", name, "--table", "bars.*", "--output", config_file)
        config = json.loads(config_file.read_text())
        config["gateways"] = [] if IS_CONTROL else [{"address": address, "tls": False}]
        config_file.write_text(json.dumps(config))
        return config_file

    def start_snapshot(config_file: Path, table: str) -> bool:
        """Return whether a row arrives. The consumer then blocks on its full pipe."""
        options = ["--client-config", config_file, "--table", table, "--from", "snapshot"]
        output = cluster.spawn_launcher("tail", *options, stdout=subprocess.PIPE).stdout
        return bool(select.select([output], [], [], START_TIMEOUT_S)[0] and output.readline())

    search_config, dispatch_config = create_config("search"), create_config("dispatch")
    assert_true(start_snapshot(dispatch_config, "bars.markers"), "the first snapshot did not start")
    started_count = sum(start_snapshot(search_config, "bars.orders") for _ in range(3))
    assert_true(
        start_snapshot(dispatch_config, "bars.markers"),
        f"no row in {START_TIMEOUT_S} s beside {started_count} snapshots of another key",
    )
    return f"the snapshot started beside {started_count} snapshots of another key"


run_check(check_quota)
