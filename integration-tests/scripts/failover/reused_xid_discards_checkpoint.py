"""W5, B1: one kill leaves no primary if a client has reused the xid of a one-phase XA commit.

Trigger: an XA COMMIT ONE PHASE quarantines its table, because its session has changed
div_precision_increment. The client commits an ordinary transaction under the same xid, and the
primary's mysqld gets SIGKILL before InnoDB's next flush. The script makes up to 3 attempts.

Failure: RecoveryBinlog.buildFile sees the reuse and omits all transactions of the checkpoint. The
confirmed commit is rolled back on the only exact copy, and all three copies quarantine its table.
The shard takes no writes until `force-promote --accept-data-loss`.

With --control, the second transaction has another xid.
"""

import signal
import sys
import time

from lib.harness import Cluster, run_check, signal_processes
from shard_state import require_primary

ATTEMPT_COUNT = 3
SECOND_XID = "worker-2" if "--control" in sys.argv else "worker-1"
XA_SQL = (
    "XA START '{0}'; INSERT INTO bars.{1} (id) VALUES ({2}); XA END '{0}';"
    "XA COMMIT '{0}' ONE PHASE"
)


def check_recovery(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        "CREATE TABLE bars.shares (id INT PRIMARY KEY,"
        " share DECIMAL(30, 20) AS (id / 3) STORED, KEY (share))",
    )
    for attempt in range(1, ATTEMPT_COUNT + 1):
        primary = cluster.wait_for_copies()[0][0]
        with cluster.connect_mysql(primary) as connection:
            connection.execute_sql("SET div_precision_increment = 20")
            connection.execute_sql(XA_SQL.format("worker-1", "shares", attempt))
            connection.execute_sql(XA_SQL.format(SECOND_XID, "markers", attempt))
            signal_processes([primary["mysql_pid"]], signal.SIGKILL)
        time.sleep(1)
        require_primary(cluster, 25, f"kill {attempt}")
    return f"the shard recovered from {ATTEMPT_COUNT} kills"


run_check(check_recovery)
