"""B1, U12: a foreign data directory and an empty peer form a quorum against the shard's only copy.

Trigger: both replicas are stopped. One starts with the data directory of another shard, and the
other with an empty one.

Failure: the empty node counts the foreign report and votes for the foreign log. The two serve the
other shard's data, and the node with the shard's only copy tells the operator to move it away.

With --control, the first replica keeps its own directory.
"""

import shutil
import sys
import time

from cluster_control import ClusterControl
from lib.harness import Cluster, assert_true, run_check


def check_histories(cluster: Cluster) -> str:
    with ClusterControl(cluster) as control:
        own_id, foreign_id, empty_id = control.wait_for_shard(0)
        cluster.run_sql(control.nodes[own_id], "CREATE TABLE bars.orders (id INT PRIMARY KEY)")
        source_id = control.wait_for_shard(1)[0]
        for node_id in (*control.get_node_ids(1), foreign_id, empty_id):
            control.kill_process(node_id)
        shutil.rmtree(control.get_data_directory(empty_id))
        foreign_directory = control.get_data_directory(foreign_id)
        if "--control" not in sys.argv:
            # A new log has later terms, because terms come from the clock.
            for node_id in control.get_node_ids(1):
                shutil.rmtree(control.get_data_directory(node_id))
                control.start_node(node_id)
            control.wait_for_shard(1)
            for node_id in control.get_node_ids(1):
                control.kill_process(node_id)
            shutil.rmtree(foreign_directory)
            control.get_data_directory(source_id).rename(foreign_directory)
        control.start_node(foreign_id)
        control.start_node(empty_id)
        time.sleep(25)
        for node_id in (own_id, foreign_id, empty_id):
            status = control.get_status(node_id)
            print(node_id, status["role"], status.get("term"), status.get("detail"))
        if "--control" not in sys.argv:
            role = control.get_status(foreign_id)["role"]
            assert_true(role == "recovering", f"the foreign directory has the role {role}")
            control.kill_process(foreign_id)
            shutil.rmtree(foreign_directory)
            control.start_node(foreign_id)
        for node_id in control.wait_for_shard(0, 60):
            cluster.run_sql(control.nodes[node_id], "SELECT * FROM bars.orders")
    return "all copies follow the shard's own history"


run_check(check_histories, shard_count=2)
