"""T12: a node that is rebuilt during a password rotation refuses the old password.

Trigger: between `passwords rotate` and `passwords discard-old`, one replica loses its disk and
is started again. The log is complete and has under 100,000 transactions, so the node replays
it. The node then becomes primary.

Failure: every login with the old password of tidemark_app fails on that node with error 1045.

With --control, the node keeps its disk.
"""

import sys

from lib.harness import Cluster, assert_no_violations, run_check
from lib.mysql_client import MySqlError


def check_old_password(cluster: Cluster) -> str:
    replica = cluster.wait_for_nodes()[1]
    cluster.run_launcher("passwords", "rotate", "--application-only")
    if "--control" in sys.argv:
        cluster.kill_node(replica)
    else:
        cluster.destroy_nodes(replica)
    cluster.run_command("start")
    cluster.wait_for_nodes()
    cluster.run_launcher("switchover", "--shard", 0, "--to", replica["id"])
    violations = []
    for node in cluster.wait_for_nodes():
        try:
            cluster.run_sql(node, "SELECT 1")  # cluster.credentials has the old password.
        except MySqlError as error:
            violations.append(f"{node['role']} {node['id']} refuses the old password: {error}")
    assert_no_violations(violations)
    return "all three nodes accept the old password"


run_check(check_old_password)
