"""U12, W5, B1: in an upgraded cluster, another shard's data directory still takes over a shard.

Trigger: OLD_CHECKOUT, a release whose terms start at 1, creates two shards, and `rolling-restart`
upgrades them. Shard 1 gets more writes and one more election than shard 0. A replica of shard 0
then restarts, without a reboot, with the data directory of a node of shard 1.

Failure: the foreign log has an entry with the term and index of the node's marker, so
VoteStore.open starts no recovery. Only a recovering node compares genesis ids
(StatusExchange.pollPeer); votes and appends do not. The node joins Raft with the foreign log and
is elected. Its peers append and apply shard 1's later transactions, and it serves without any of
shard 0's rows. No status shows a fault.

With --control, the replica restarts with its own directory.
"""

import argparse
import shutil
import time
from pathlib import Path

from lib import harness
from lib.harness import Cluster, assert_no_violations, run_check, wait_until
from mysql_series import stop_node

OBSERVATION_DURATION_S = 15
OWN_IDS = range(1, 31)
NEW_LAUNCHER = harness.LAUNCHER


def switch_primary(cluster: Cluster, shard: int) -> None:
    target = cluster.wait_for_nodes(shard)[1]
    cluster.run_launcher("switchover", "--shard", shard, "--to", target["id"])


def insert_rows(cluster: Cluster, shard: int, row_ids: range) -> None:
    cluster.run_sql(
        cluster.wait_for_nodes(shard)[0],
        ";".join(f"INSERT INTO bars.markers VALUES ({row_id})" for row_id in row_ids),
    )


def check_foreign_directory(cluster: Cluster) -> str:
    harness.LAUNCHER = NEW_LAUNCHER
    cluster.run_launcher("rolling-restart", "--timeout", "2m")
    while len(set(terms := [cluster.wait_for_nodes(shard)[0]["term"] for shard in (0, 1)])) > 1:
        switch_primary(cluster, terms.index(min(terms)))
    insert_rows(cluster, 0, OWN_IDS)
    insert_rows(cluster, 1, range(101, 201))
    switch_primary(cluster, 1)
    replica, foreign_replica = [cluster.wait_for_copies(shard)[0][1] for shard in (0, 1)]
    stop_node(replica)
    stop_node(foreign_replica)
    if not options.control:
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
    for node in nodes:
        print(f"{node['id']}: {node['role']}, term {node['term']}, {node['detail']}")
    violations = []
    for node in nodes:
        if node["role"] in ("primary", "replica"):
            row_ids = {int(row[0]) for row in cluster.run_sql(node, "SELECT id FROM bars.markers")}
            if row_ids != set(OWN_IDS):
                violations.append(
                    f"{node['role']} {node['id']} lacks {len(set(OWN_IDS) - row_ids)} confirmed "
                    f"rows, and has {len(row_ids - set(OWN_IDS))} rows of shard 1"
                )
        elif node["id"] != replica["id"]:
            violations.append(f"healthy peer {node['id']} is {node['role']}: {node['detail']}")
    assert_no_violations(violations)
    return "both healthy peers serve, and shard 0 has only its own rows"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("old_checkout", type=Path)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
harness.LAUNCHER = str(options.old_checkout / "bin" / "tidemark")
run_check(check_foreign_directory, shard_count=2)
