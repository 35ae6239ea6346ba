"""Q10: the background comparison finds a difference in a small table in under a minute.

Trigger: a shard has 1,000 small tables. In one, a failed insert keeps a row without logging it.

Failure: the replicas lack the row for over a minute.

With --control, the shard has 10 tables.
"""

import sys
import time
from contextlib import suppress

from lib.harness import Cluster, assert_true, run_check, wait_until
from lib.mysql_client import MySqlError

TABLE_COUNT = 10 if "--control" in sys.argv else 1000
ROUND_COUNT, MAX_DELAY_S = 3, 60


def check_repair_delay(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    with cluster.connect_mysql(primary) as connection:
        for index in range(TABLE_COUNT):
            connection.execute_sql(
                f"CREATE TABLE bars.t{index} (id INT PRIMARY KEY); INSERT bars.t{index} VALUES (-1)"
            )
        connection.execute_sql(
            "CREATE TRIGGER bars.keep_rows AFTER INSERT ON bars.t0 FOR EACH ROW "
            "BEGIN SAVEPOINT s; INSERT bars.t1 VALUES (NEW.id); ROLLBACK TO s; END"
        )
    cluster.wait_for_copies()
    delays_s = []
    for row_id in range(ROUND_COUNT):
        query = f"SELECT id FROM bars.t0 WHERE id = {row_id}"
        with cluster.connect_mysql(primary) as connection:
            with suppress(MySqlError):
                connection.execute_sql(f"BEGIN; INSERT bars.t0 VALUES ({row_id}), ({row_id})")
            connection.execute_sql("COMMIT")
        assert_true(cluster.run_sql(primary, query), "MySQL did not keep the row")
        start_time = time.monotonic()
        wait_until(lambda: cluster.run_sql(replica, query), "the repair", 300, 0.5)
        delays_s.append(round(time.monotonic() - start_time))
        assert_true(delays_s[-1] < MAX_DELAY_S, f"delays in s: {delays_s}")
        cluster.wait_for_copies()
    return f"delays in s: {delays_s}"


run_check(check_repair_delay)
