"""U13, U6, M12: a node whose data MySQL refuses to upgrade clones the primary in an endless
loop.

Trigger: a shard on MySQL 8.4.2 has a stored function with a parameter named `library`, a word
that is reserved from 9.2. The operator starts the documented upgrade. No fault is needed.

Failure: the first replica discards its intact data and clones a peer, whose copy fails the same
upgrade. This repeats without a backoff.

With --control, the parameter has another name.
"""

import sys
import time

from lib.harness import Cluster, assert_true, run_check
from mysql_series import NEW_VERSION, OLD_VERSION, select_mysql, stop_node

OBSERVATION_TIMEOUT_S = 150
NAME = "amount" if "--control" in sys.argv else "library"


def check_upgrade(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    cluster.run_sql(primary, f"CREATE FUNCTION bars.echo({NAME} INT) RETURNS INT RETURN {NAME}")
    cluster.wait_for_copies()
    stop_node(replica)
    select_mysql(NEW_VERSION)
    cluster.spawn_command("start")
    log_file = cluster.directory / f"logs/{replica['id']}.log"

    def count_clones() -> int:
        return log_file.read_text().count("the clone is complete")

    deadline = time.monotonic() + OBSERVATION_TIMEOUT_S
    while count_clones() < 2 and time.monotonic() < deadline:
        if all(node["role"] in ("primary", "replica") for node in cluster.get_nodes()):
            break
        time.sleep(1)
    [detail] = [node["detail"] for node in cluster.get_nodes() if node["id"] == replica["id"]]
    assert_true(count_clones() == 0, f"{replica['id']} cloned {count_clones()} times: {detail}")
    return f"{replica['id']} did not clone: {detail}"


select_mysql(OLD_VERSION)
run_check(check_upgrade)
