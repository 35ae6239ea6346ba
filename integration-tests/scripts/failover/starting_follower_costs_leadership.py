"""W6: a primary keeps its role while its only follower, which has just restarted, is starting.

Trigger: one node is down. The primary is stopped and started again, so that the third node can
lead only with it. A writer commits from the first moment at which any node accepts a write.

Failure: a commit fails, or lasts an election timeout, after the first one has succeeded.
"""

import signal
import subprocess
import time
from contextlib import suppress
from typing import Any

from lib.harness import Cluster, assert_true, has_exited, run_check, signal_processes, wait_until
from lib.mysql_client import Connection, MySqlError

ROUND_COUNT = 8
WRITE_DURATION_S = 12
ELECTION_TIMEOUT_S = 1


def stop_node(node: dict[str, Any]) -> None:
    signal_processes([node["pid"]], signal.SIGTERM)
    wait_until(lambda: has_exited(node["pid"]), f"exit of {node['id']}", 120)


def find_writable_connection(cluster: Cluster, nodes: list[dict[str, Any]]) -> Connection | None:
    for node in nodes:
        with suppress(OSError, MySqlError):
            with cluster.connect_mysql(node) as connection:
                cluster.write_marker(connection)
            return cluster.connect_mysql(node)
    return None


def measure_longest_commit(cluster: Cluster, nodes: list[dict[str, Any]]) -> float:
    longest_s = 0.0
    with wait_until(lambda: find_writable_connection(cluster, nodes), "a write", 120) as connection:
        deadline = time.monotonic() + WRITE_DURATION_S
        while (start_time := time.monotonic()) < deadline:
            cluster.write_marker(connection)
            longest_s = max(longest_s, time.monotonic() - start_time)
            time.sleep(0.01)
    return longest_s


def check_commits(cluster: Cluster) -> str:
    *nodes, absent_node = cluster.wait_for_copies()[0]
    stop_node(absent_node)
    durations_s = []
    for _ in range(ROUND_COUNT):
        primary = cluster.wait_for_primary(60)
        stop_node(primary)
        options = "--config", cluster.directory / "cluster.yaml", "--node-id", primary["id"]
        cluster.spawn_launcher("node", *options, stdout=subprocess.DEVNULL)
        durations_s.append(round(measure_longest_commit(cluster, nodes), 3))
    assert_true(max(durations_s) < ELECTION_TIMEOUT_S, f"longest commits in s: {durations_s}")
    return f"longest commits in s: {durations_s}"


run_check(check_commits)
