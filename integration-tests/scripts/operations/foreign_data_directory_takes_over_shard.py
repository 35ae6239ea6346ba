"""U12, W5, B1: one node with the data directory of another shard disables its two healthy peers.

Trigger: a replica of shard 0 starts with the data directory of a node of shard 1, as after
attaching the wrong volume. Shard 1 was created later than shard 0.

Failure: the node does not report `the MySQL data belongs to another history`. Terms come from the
clock, and neither RecoveryRule nor VoteHandler compares history ids, so it is elected. Both healthy
peers stop, and their status tells the operator to move their data directories away. After that
step, shard 0 serves the rows of shard 1 and none of its own.

With --control, the replica starts with its own directory.
"""

import shutil
import sys
import time

from lib.harness import Cluster, assert_true, run_check, wait_until
from mysql_series import stop_node

OBSERVATION_DURATION_S = 15


def check_foreign_directory(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    cluster.run_sql(primary, "INSERT INTO bars.markers VALUES (1)")
    cluster.run_launcher("cluster", "add-shard")
    cluster.shard_count = 2
    foreign_primary, foreign_replica, _ = cluster.wait_for_nodes(1)
    cluster.run_sql(
        foreign_primary,
        "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT PRIMARY KEY);"
        + "".join(f"INSERT INTO bars.markers VALUES ({row_id});" for row_id in range(101, 111)),
    )
    cluster.wait_for_copies(1)
    stop_node(replica)
    stop_node(foreign_replica)
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.get_data_directory(replica))
        cluster.get_data_directory(foreign_replica).rename(cluster.get_data_directory(replica))
    cluster.spawn_command("start")
    wait_until(
        lambda: all(node["role"] != "down" for node in cluster.get_nodes()),
        f"start of {replica['id']}",
        120,
    )
    time.sleep(OBSERVATION_DURATION_S)
    nodes = cluster.get_nodes()
    print(*[f"{node['id']}: {node['role']}, {node['detail']}" for node in nodes], sep="\n")
    stopped_peers = [
        node
        for node in nodes
        if node["id"] != replica["id"] and "move its data directory away" in node["detail"]
    ]
    for node in stopped_peers:
        stop_node(node)
    for node in stopped_peers:
        cluster.get_data_directory(node).rename(cluster.temporary_directory / node["id"])
    cluster.spawn_command("start")
    rows = cluster.run_sql(cluster.wait_for_primary(120), "SELECT id FROM bars.markers")
    row_ids = [int(row[0]) for row in rows]
    assert_true(
        not stopped_peers and row_ids == [1],
        f"{len(stopped_peers)} healthy peers stopped; shard 0 has the ids {row_ids}, expected [1]",
    )
    return "shard 0 has a primary with its own rows"


run_check(check_foreign_directory)
