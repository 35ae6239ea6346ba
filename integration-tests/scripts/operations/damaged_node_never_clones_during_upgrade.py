"""W5: a node with damaged MySQL 8.4 data never clones if it is started with MySQL 9.

Trigger: the first replica of the documented upgrade is stopped, its ibdata1 is truncated, and it
starts with the newer series.

Failure: it retries the start of MySQL without end, although both peers are healthy.
MysqlLauncher.classifyFailure takes every failure on older data, except a corrupt page, for a
refused upgrade.

With --control, the node starts with the former series after the same damage, and clones.
"""

import sys

from lib.harness import Cluster, run_check, wait_until
from mysql_series import NEW_VERSION, OLD_VERSION, select_mysql, stop_node

RECOVERY_TIMEOUT_S = 120


def check_recovery(cluster: Cluster) -> str:
    replica = cluster.wait_for_copies()[0][1]
    stop_node(replica)
    for file in cluster.get_data_directory(replica).rglob("ibdata1"):
        file.write_bytes(b"")
    select_mysql(OLD_VERSION if "--control" in sys.argv else NEW_VERSION)
    cluster.spawn_command("start")
    details = set()

    def is_replica() -> bool:
        [node] = [node for node in cluster.get_nodes() if node["id"] == replica["id"]]
        if node["detail"] not in details:
            details.add(node["detail"])
            print(node["role"], node["detail"])
        return node["role"] == "replica"

    wait_until(is_replica, f"recovery of {replica['id']}", RECOVERY_TIMEOUT_S, 2)
    return f"{replica['id']} recovered without an operator"


select_mysql(OLD_VERSION)
run_check(check_recovery)
