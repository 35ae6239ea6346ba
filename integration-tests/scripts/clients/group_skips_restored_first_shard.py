"""An existing group starts a restored shard 0 at its latest event, and skips the earlier ones.

Promise: G14 (an existing group starts a restored shard at its first event, or gets
POSITION_EXPIRED).

Trigger: shard 0 is restored while the group has no member. Its first transactions leave the
retention, and a later order is committed, which is retained. A member returns while shard 1
does not answer. --control leaves shard 1 running.

Failure: the member stores the end of shard 0 as its offset, and handles none of the orders
since the restore, without an error. The control gets POSITION_EXPIRED.
"""

import shutil
import sys
import time
from typing import Any

from lib.harness import Cluster, assert_true, run_check, wait_until

IS_CONTROL = "--control" in sys.argv
SETTINGS = "settings:\n  consensus:\n    retention_age: 20s\n"
HEARTBEAT = {"group": "dispatch", "member": "m-1", "tables": ["bars.markers"], "from": "latest"}


def check_first_offset(cluster: Cluster) -> str:
    nodes = cluster.wait_for_nodes(0)
    wait_until(
        lambda: len(
            cluster.request_with_retries(nodes[0], "/v1/groups/heartbeat", **HEARTBEAT)["groups"]
        )
        == 2,
        "the group's creation",
    )
    config_file = cluster.directory / "cluster.yaml"
    backup_directory = cluster.temporary_directory / "backup"
    cluster.run_launcher(
        "backup",
        "--config",
        config_file,
        "--node-id",
        nodes[1]["id"],
        "--output-dir",
        backup_directory,
    )
    cluster.run_command("stop")
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    config_file.write_text(config_file.read_text().replace("settings: {}\n", "") + SETTINGS)
    cluster.run_launcher(
        "restore", "--config", config_file, "--shard", 0, "--backup-dir", backup_directory
    )
    cluster.run_command("start")
    nodes, token = cluster.wait_for_copies(0)
    other_nodes = cluster.wait_for_nodes(1)
    with cluster.connect_mysql(nodes[0]) as connection:

        def write_and_check_expiry() -> bool:
            cluster.write_marker(connection)
            path = f"/v1/events?shard=0&from={token}"
            return cluster.connect_http(nodes[0]).request_json(path)[0] == 410

        wait_until(write_and_check_expiry, "the expiry of the first transaction", 90, 1)
        marker_id = cluster.write_marker(connection)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.pause_processes(*(node["pid"] for node in other_nodes))

        def get_offset() -> Any:
            reply = cluster.request_with_retries(nodes[0], "/v1/groups/heartbeat", **HEARTBEAT)
            return next((each["offset"] for each in reply["groups"] if each["shard"] == 0), None)

        for _ in range(8):  # The member may wait for shard 1, but must not store a later offset.
            get_offset()
        cluster.resume_processes()
        offset = wait_until(get_offset, "an offset of shard 0", 30, 0.5)
        error = cluster.collect_events(nodes[0], offset, cluster.write_marker(connection))[1]
    position = int(offset[22:38], 16)
    assert_true(
        error,
        (
            f"the offset at position {position} passes the {marker_id} events since the "
            "restore, and its stream reports no error"
        ),
    )
    return f"the stream from the group's offset fails with {error['code']}"


run_check(check_first_offset, shard_count=2)
