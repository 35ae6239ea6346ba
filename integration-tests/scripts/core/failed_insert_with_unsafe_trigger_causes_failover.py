"""D1, E10: a duplicate key error beside an unsafe trigger kills the primary's MySQL.

Trigger: a trigger creates a temporary table. An application's transaction starts with an INSERT
that fails on a duplicate key after its first row, and then commits.

Failure: the capture refuses the transaction with "it changes a table whose engine is not InnoDB",
which the manual says only an administrator can cause. Every session of the shard is disconnected,
and each repetition causes another failover. All tables are InnoDB.

With --control, the INSERT has no duplicate key.
"""

import sys
import time
from contextlib import suppress

from lib.harness import Cluster, assert_no_violations, run_check
from lib.mysql_client import MySqlError

ATTEMPT_COUNT = 2


def check_commits(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        "USE bars; CREATE TABLE orders (id INT PRIMARY KEY);"
        "CREATE TRIGGER stage_order AFTER INSERT ON orders FOR EACH ROW "
        "CREATE TEMPORARY TABLE IF NOT EXISTS staging (id INT)",
    )
    violations = []
    for order_id in range(1, ATTEMPT_COUNT + 1):
        primary = cluster.wait_for_copies()[0][0]
        second_id = -order_id if "--control" in sys.argv else order_id
        with cluster.connect_mysql(primary) as connection:
            with suppress(MySqlError):
                connection.execute_sql(
                    f"BEGIN; INSERT INTO bars.orders VALUES ({order_id}), ({second_id})"
                )
            with suppress(OSError):
                connection.execute_sql("COMMIT")
        time.sleep(1)
        current = cluster.wait_for_nodes()[0]
        if current["mysql_pid"] != primary["mysql_pid"]:
            violations.append(f"COMMIT caused a failover from {primary['id']} to {current['id']}")
    assert_no_violations(violations)
    return f"{ATTEMPT_COUNT} commits caused no failover"


run_check(check_commits)
