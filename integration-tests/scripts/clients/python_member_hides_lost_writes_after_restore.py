"""A running Python member that handled writes which a restore lost continues without a failure.

Promises: G16 and P4 (after INVALID_TOKEN the shard is in `get_shard_failures()` until a reset).

Trigger: a shard is restored from a backup that lacks a row which the member has handled. The
member's epoch is above 1, as after any restart or rebalance. With --control it is 1, which is
the epoch that the restored shard assigns.

Failure: the member consumes the new history without a reset and reports no failure, so nothing
shows that its sink holds a lost write. The control, and a Java member, report INVALID_TOKEN.
"""

import logging
import shutil
import sys
import time
from typing import Any

from lib.harness import Cluster, assert_true, run_check, start_thread, wait_until

IS_CONTROL = "--control" in sys.argv


def check_member(cluster: Cluster) -> str:
    sys.path.insert(0, "client-python")
    import tidemark

    logging.disable()
    nodes = cluster.wait_for_copies()[0]
    options = "--config", cluster.directory / "cluster.yaml"
    backup = cluster.temporary_directory / "backup"
    cluster.run_launcher("backup", *options, "--node-id", nodes[1]["id"], "--output-dir", backup)
    if not IS_CONTROL:
        cluster.request_with_retries(nodes[0], "/v1/groups/reset", group="search", to="earliest")
    handled_ids: list[int] = []
    error_codes: list[str] = []

    def handle_events(events: list[Any]) -> None:
        handled_ids.extend(event.key["id"] for event in events if event.key)

    def run_member() -> None:
        try:
            member.run()
        except tidemark.TidemarkError as error:
            error_codes.append(error.code)

    client = tidemark.Client(cluster.directory / "client.json")
    member = client.join_group("search", ["bars.markers"], handle_events, start="earliest")
    start_thread(run_member)
    cluster.run_sql(cluster.wait_for_nodes()[0], "INSERT bars.markers VALUES (1)")
    wait_until(lambda: handled_ids, "the event that the restore loses")
    time.sleep(2)
    cluster.run_command("stop")
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.run_launcher("restore", *options, "--shard", 0, "--backup-dir", backup)
    cluster.run_command("start")
    cluster.run_sql(cluster.wait_for_nodes()[0], "INSERT bars.markers VALUES (2)")
    time.sleep(10)
    error_codes.extend(error.code for error in member.get_shard_failures().values())
    figure = f"row 1 is lost; the member handled {handled_ids} and reports {error_codes}"
    assert_true("INVALID_TOKEN" in error_codes, figure)
    return figure


run_check(check_member, shard_count=2)
