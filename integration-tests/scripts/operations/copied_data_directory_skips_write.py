"""B1, B3, D14: a replica that runs on a copy of the primary's data directory skips a write.

Trigger: a replica loses its disk, and starts on a copy of a stopped peer's data directory, which
the node accepts. That peer becomes the primary. The application's account runs OPTIMIZE TABLE and
REPAIR TABLE on the replica beside a writer.

Failure: both servers have the server_uuid of the copied auto.cnf. The maintenance statement takes
the GTID of the primary's next transaction, so the applier skips that transaction. The replica
confirms waits without acknowledged rows, and becomes the primary without them.

With --control, the copy omits auto.cnf.
"""

import shutil
import signal
import sys
import threading
import time
from contextlib import suppress
from typing import Any

from lib.harness import (
    Cluster,
    assert_no_violations,
    has_exited,
    run_check,
    signal_processes,
    start_thread,
    wait_until,
)
from lib.mysql_client import MySqlError

OMITTED_NAMES = ["auto.cnf"] if "--control" in sys.argv else []
acknowledged_ids: list[int] = []
stop_event = threading.Event()


def write_rows(cluster: Cluster, primary: dict[str, Any]) -> None:
    with cluster.connect_mysql(primary) as connection:
        while not stop_event.wait(0.005):
            acknowledged_ids.append(cluster.write_marker(connection))


def find_missing_ids(cluster: Cluster, node: dict[str, Any]) -> list[int]:
    ids = {int(row[0]) for row in cluster.run_sql(node, "SELECT id FROM bars.markers")}
    return sorted(set(acknowledged_ids) - ids)


def check_copied_directory(cluster: Cluster) -> str:
    _, original, copy = cluster.wait_for_copies()[0]
    cluster.destroy_nodes(copy)
    signal_processes([original["pid"]], signal.SIGTERM)
    wait_until(lambda: has_exited(original["pid"]), f"exit of {original['id']}")
    shutil.copytree(
        cluster.get_data_directory(original),
        cluster.get_data_directory(copy),
        ignore=shutil.ignore_patterns(*OMITTED_NAMES),
    )
    cluster.run_command("start")
    if cluster.wait_for_copies()[0][0]["id"] != original["id"]:
        cluster.run_launcher("switchover", "--shard=0", f"--to={original['id']}")
    primary = cluster.wait_for_nodes()[0]
    writer = start_thread(write_rows, cluster, primary)
    for statement in ("OPTIMIZE", "REPAIR") * 3:
        time.sleep(0.2)
        with suppress(OSError, MySqlError):
            cluster.run_sql(copy, f"{statement} TABLE bars.markers")
    time.sleep(0.2)
    stop_event.set()
    writer.join()
    cluster.wait_for_copies()
    violations = []
    if missing_ids := find_missing_ids(cluster, copy):
        violations.append(f"{copy['id']} confirmed a wait, but lacks the rows {missing_ids}")
    cluster.run_launcher("switchover", "--shard=0", f"--to={copy['id']}")
    if missing_ids := find_missing_ids(cluster, copy):
        violations.append(f"the new primary {copy['id']} lacks the rows {missing_ids}")
    assert_no_violations(violations)
    return f"{copy['id']} has all {len(acknowledged_ids)} acknowledged rows"


run_check(check_copied_directory)
