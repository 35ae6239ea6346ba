"""W9: a switchover kills the primary's MySQL while a large transaction holds LOCK TABLES.

Trigger: `switchover` while a session with autocommit=0 and LOCK TABLES ... WRITE has inserted
1,000,000 rows, as the reload of a dump with `mysqldump --no-autocommit` does. No fault.

Failure: the former primary's mysqld gets SIGKILL. Offline mode disconnects the session, which
leaves the process list before it rolls back, and holds its locks until that rollback ends.
WriterActivity thus reports NONE, and AwaitingWriters' `SET GLOBAL super_read_only` times out.

With --control, the same transaction runs without LOCK TABLES.
"""

import sys
import time

from lib.harness import Cluster, assert_true, has_exited, run_check


def check_switchover(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, total INT, KEY (total))",
    )
    primary = cluster.wait_for_copies()[0][0]
    with cluster.connect_mysql(primary) as connection:
        connection.execute_sql("SET autocommit = 0")
        if "--control" not in sys.argv:
            connection.execute_sql("LOCK TABLES bars.orders WRITE")
        for first_id in range(0, 1_000_000, 10_000):
            rows = ",".join(f"({row_id}, 0)" for row_id in range(first_id, first_id + 10_000))
            connection.execute_sql(f"INSERT INTO bars.orders VALUES {rows}")
        exit_status = cluster.spawn_launcher("switchover", "--shard", 0).wait()
    time.sleep(2)
    cluster.wait_for_nodes()
    lines = (cluster.directory / "logs" / f"{primary['id']}.log").read_text().splitlines()
    reasons = [line for line in lines if "MySQL is stopped: " in line]
    assert_true(
        not has_exited(primary["mysql_pid"]),
        (
            f"switchover (exit status {exit_status}) killed the mysqld of {primary['id']}: "
            f"{reasons[-1:]}"
        ),
    )
    return "the switchover restarted no process"


run_check(check_switchover)
