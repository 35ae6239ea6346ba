"""A snapshot beside updates of a permitted large row ends a node.

Promises: L4 (a heap of 256 MiB delivers any change of a 32 MiB row) and L1 (bounded buffers).

Trigger: no fault. With -Xmx256m, rows of 32, 9 and 9 MiB are updated every 3 s. A replica serves
one subscriber, and one consumer that repeats snapshots of that table. --control takes no snapshot.

Failure: the replica terminates with OutOfMemoryError. The probable cause is that
LogWindows.hasChange decodes both images of each row in a chunk's window, outside the MemoryBudget
and beside the chunk and the subscriber's event. A run can pass by chance.
"""

import os
import sys
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPException

from lib.harness import Cluster, Subscription, assert_true, has_exited, run_check, start_thread
from lib.streams import read_lines

SNAPSHOT_CONSUMER_COUNT = 0 if "--control" in sys.argv else 1
UPDATE_COUNT = 35


def check_heap(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    cluster.run_sql(
        primary,
        "CREATE TABLE bars.scans (id INT PRIMARY KEY, version INT, image LONGBLOB);"
        "INSERT bars.scans VALUES (1, 0, REPEAT('x', 32 << 20)), (2, 0, REPEAT('x', 9 << 20)),"
        " (3, 0, REPEAT('x', 9 << 20))",
    )
    token = cluster.wait_for_copies()[1]
    counts: Counter[str] = Counter()

    def is_running() -> bool:
        return counts["updates"] < UPDATE_COUNT and not has_exited(replica["pid"])

    def repeat_snapshots() -> None:
        while is_running():
            with suppress(OSError, HTTPException, ValueError):
                read_lines(cluster, replica, "table=bars.scans&from=snapshot")
                counts["snapshots"] += 1
            time.sleep(0.01)

    for _ in range(SNAPSHOT_CONSUMER_COUNT):
        start_thread(repeat_snapshots)
    with Subscription(cluster, [replica], 0, token, lambda _: counts.update(["events"])):
        while is_running():
            cluster.run_sql(primary, "UPDATE bars.scans SET version = version + 1")
            time.sleep(3)
            counts["updates"] += 1
    is_heap_exhausted = any(
        b"OutOfMemoryError" in log_file.read_bytes()
        for log_file in cluster.directory.rglob("*.log")
    )
    assert_true(
        not has_exited(replica["pid"]),
        f"{replica['id']} exited after {dict(counts)}; OutOfMemoryError: {is_heap_exhausted}",
    )
    return f"the replica still runs after {dict(counts)}"


os.environ["TIDEMARK_NODE_JAVA_OPTS"] = "-Xmx256m"
run_check(check_heap)
