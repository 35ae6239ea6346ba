"""U13: after the reload of a dump, a kill of the primary causes a full clone of intact data.

Trigger: `ALTER TABLE ... DISABLE KEYS` and `ENABLE KEYS`, which mysqldump writes for each table
by default, and a later commit. The primary's mysqld gets SIGKILL at any time before its next
binlog rotation.

Failure: the node discards its data and clones a peer. These statements have a DDL XID in the
binlog but commit nothing in InnoDB, so the rewind loses their GTIDs.
BinlogRewinder.hasInnodbCommit takes the XID for a commit, and restoreLostGtids requires a
rebuild.

With --control, the dump lacks the two statements.
"""

import signal
import sys
import time

from lib.harness import Cluster, assert_true, run_check, signal_processes

DUMP_STATEMENTS = [
    "CREATE TABLE bars.orders (id INT PRIMARY KEY)",
    "LOCK TABLES bars.orders WRITE",
    "/*!40000 ALTER TABLE bars.orders DISABLE KEYS */",
    "INSERT INTO bars.orders VALUES (1), (2)",
    "/*!40000 ALTER TABLE bars.orders ENABLE KEYS */",
    "UNLOCK TABLES",
]


def check_restart(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    with cluster.connect_mysql(primary) as connection:
        for statement in DUMP_STATEMENTS:
            if "KEYS" not in statement or "--control" not in sys.argv:
                connection.execute_sql(statement)
    time.sleep(3)  # InnoDB flushes its log once a second.
    signal_processes([primary["mysql_pid"]], signal.SIGKILL)
    time.sleep(1)
    cluster.wait_for_nodes()
    lines = (cluster.directory / "logs" / f"{primary['id']}.log").read_text().splitlines()
    clone_lines = [line for line in lines if "cloning " in line]
    assert_true(not clone_lines, f"{primary['id']} cloned a peer: {clone_lines[:1]}")
    return "the former primary kept its data"


run_check(check_restart)
