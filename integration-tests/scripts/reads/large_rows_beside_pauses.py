"""L1, L4: rows of 32 MiB do not exhaust a heap of 256 MiB, even in a node that pauses.

Trigger: readers and subscribers request large rows from one replica, which is paused for longer
than the 500 ms for which the memory budget counts a row between two holders.

Failure: the node ends, or a read gives a wrong row or an error that is not retryable.

With --control, the node is not paused.
"""

import os
import random
import sys
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPException
from typing import Any

from lib.harness import (
    Cluster,
    assert_minimum,
    assert_true,
    has_exited,
    is_retryable,
    run_check,
    start_thread,
)

ROW_COUNT, ROW_BYTES = 6, 32 << 20
READER_COUNT, SUBSCRIBER_COUNT = 8, 2
PAUSE_COUNT, PAUSE_S = 120, 0.6
stop_event = threading.Event()
counts: Counter[str] = Counter()


def read_rows(cluster: Cluster, node: dict[str, Any], token: str) -> None:
    while not stop_event.is_set():
        key = {"id": random.randrange(ROW_COUNT)}
        with closing(cluster.connect_http(node, timeout_s=60)) as client:
            status, reply = client.request_json(
                "/v1/read", {"token": token, "table": "bars.documents", "keys": [key]}
            )
        if status == 200:
            assert_true(len(reply["rows"][0]["body"]) == ROW_BYTES, f"wrong row for {key}")
        else:
            assert_true(is_retryable(status, reply), f"status {status}: {reply}")
            time.sleep(0.1)
        counts["rows" if status == 200 else "refusals"] += 1


def replay_events(cluster: Cluster, node: dict[str, Any], token: str) -> None:
    while not stop_event.is_set():
        with suppress(OSError, HTTPException), closing(cluster.connect_http(node, 60)) as client:
            response = client.send_request(f"/v1/events?shard=0&from={token}")
            for _, line in zip(range(ROW_COUNT + 1), response):
                counts["events"] += len(line) > ROW_BYTES


def check_memory(cluster: Cluster) -> str:
    (primary, replica, _), start_token = cluster.wait_for_copies()
    cluster.run_sql(primary, "CREATE TABLE bars.documents (id INT PRIMARY KEY, body LONGTEXT)")
    for row_id in range(ROW_COUNT):
        cluster.run_sql(primary, f"INSERT bars.documents SELECT {row_id}, REPEAT('x', {ROW_BYTES})")
    token = cluster.wait_for_copies()[1]
    threads = [start_thread(read_rows, cluster, replica, token) for _ in range(READER_COUNT)]
    for _ in range(SUBSCRIBER_COUNT):
        threads.append(start_thread(replay_events, cluster, replica, start_token))
    for _ in range(PAUSE_COUNT):
        assert_true(not has_exited(replica["pid"]), f"{replica['id']} has ended after {counts}")
        if "--control" not in sys.argv:
            cluster.pause_processes(replica["pid"])
        time.sleep(PAUSE_S)
        cluster.resume_processes()
        time.sleep(random.uniform(0.02, 0.4))
    stop_event.set()
    for thread in threads:
        thread.join()
    for log_file in cluster.directory.rglob("*.log"):
        assert_true(b"OutOfMemoryError" not in log_file.read_bytes(), f"no memory in {log_file}")
    assert_minimum(counts["rows"], READER_COUNT, "rows")
    return str(dict(counts))


os.environ["TIDEMARK_NODE_JAVA_OPTS"] = "-Xmx256m"
run_check(check_memory)
