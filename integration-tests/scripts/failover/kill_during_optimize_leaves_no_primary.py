"""W5: one kill during OPTIMIZE TABLE leaves the shard without a primary for good.

Trigger: a writer repeats OPTIMIZE TABLE on a table with a stored generated column, with default
settings. The primary's mysqld gets SIGKILL, and its node restarts it. No row is written
meanwhile.

Failure: all three running copies quarantine the table, and no table of the shard takes writes
until `force-promote --accept-data-loss`.

With --once, the writer runs one OPTIMIZE, and the kill follows its confirmation. With
--control, the writer rebuilds the table with ALTER TABLE ... FORCE.
"""

import signal
import sys
import time
from contextlib import suppress

from lib.harness import Cluster, run_check, signal_processes, start_thread
from lib.mysql_client import Connection, MySqlError
from shard_state import require_primary

REBUILD_SQL = (
    "ALTER TABLE bars.orders FORCE" if "--control" in sys.argv else "OPTIMIZE TABLE bars.orders"
)


def repeat_rebuild(connection: Connection) -> None:
    with suppress(OSError, MySqlError), connection:
        while True:
            connection.execute_sql(REBUILD_SQL)


def check_recovery(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        (
            "CREATE TABLE bars.orders (id INT PRIMARY KEY, price INT, total INT AS (price * 2)"
            " STORED);INSERT INTO bars.orders (id, price) VALUES (1, 10), (2, 20)"
        ),
    )
    primary = cluster.wait_for_copies()[0][0]
    if "--once" in sys.argv:
        cluster.run_sql(primary, REBUILD_SQL)
    else:
        start_thread(repeat_rebuild, cluster.connect_mysql(primary))
        time.sleep(0.5)
    signal_processes([primary["mysql_pid"]], signal.SIGKILL)
    time.sleep(1)
    require_primary(cluster, 30, "the kill")
    return "the shard recovered from the kill"


run_check(check_recovery)
