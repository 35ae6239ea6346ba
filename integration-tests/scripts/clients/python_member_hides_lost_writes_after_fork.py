"""A Python member that handled a write which a fork lost reports no failure after a reassignment.

Promises: G16 and P4 (after INVALID_TOKEN the shard is in `get_shard_failures()` until a reset).

Trigger: a shard loses two disks, and with them a row that the member has received. The member's
session then ends, as after a pause, and it gets the shard again. With --busy its handler still
runs meanwhile. With --control the session does not end.

Failure: the member consumes the new history without a reset, and reports no failure.
"""

import logging
import sys
import threading
import time
from typing import Any

from lib.harness import Cluster, assert_true, run_check, start_thread, wait_until


def check_member(cluster: Cluster) -> str:
    sys.path.insert(0, "client-python")
    import tidemark

    logging.disable()
    primary, replica, survivor = cluster.wait_for_copies()[0]
    handled_ids: list[int] = []
    may_return = threading.Event()

    def handle_events(events: list[Any]) -> None:
        handled_ids.extend(event.key["id"] for event in events if event.key)
        if "--busy" in sys.argv and 2 in handled_ids:
            may_return.wait()

    client = tidemark.Client(cluster.directory / "client.json")
    member = client.join_group("search", ["bars.markers"], handle_events, start="earliest")
    start_thread(member.run)
    cluster.run_sql(primary, "INSERT bars.markers VALUES (1)")
    wait_until(lambda: 1 in handled_ids, "the first event")
    cluster.wait_for_copies()
    cluster.kill_node(survivor)
    cluster.run_sql(primary, "INSERT bars.markers VALUES (2)")
    wait_until(lambda: 2 in handled_ids, "the event that the fork loses")
    cluster.destroy_nodes(primary, replica)
    cluster.run_command("start")
    primary = cluster.wait_for_nodes()[0]
    if "--busy" not in sys.argv:
        wait_until(member.get_shard_failures, "the shard's failure")
    if "--control" not in sys.argv:
        statuses = cluster.connect_http(primary).request_json("/v1/groups")[1]["groups"]
        owner = next(status["owner"] for status in statuses if status["owner"])
        cluster.request_with_retries(primary, "/v1/groups/leave", group="search", member=owner)
    time.sleep(3)
    may_return.set()
    cluster.run_sql(primary, "INSERT bars.markers VALUES (3)")
    time.sleep(8)
    error_codes = [error.code for error in member.get_shard_failures().values()]
    figure = f"row 2 is lost; the member handled {handled_ids} and reports {error_codes}"
    assert_true(error_codes == ["INVALID_TOKEN"] and 3 not in handled_ids, figure)
    cluster.request_with_retries(primary, "/v1/groups/reset", group="search", to="earliest")
    wait_until(lambda: 3 in handled_ids and not member.get_shard_failures(), "the reset's effect")
    return figure


run_check(check_member, shard_count=2)
