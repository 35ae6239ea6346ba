"""W3, B3, B5, D6: crash recovery commits an XA transaction that its client never committed.

Trigger: a client commits 2 MB with XA COMMIT ONE PHASE, which writes a checkpoint, and reuses the
xid for a transaction of 400 MB. The primary's mysqld gets SIGKILL while that XA PREPARE writes the
binlog, after a redo log flush.

Failure: the recovery binlog has the earlier commit, and MySQL applies it to the later prepare.
The former primary serves a row and a delete that are in no log and on no other copy, without a
quarantine. RecoveryBinlog.mayReuseXid looks for the later XA END in the binlog, but InnoDB's
prepared state can reach the disk before that event.

With --control, the second transaction has another xid.
"""

import signal
import sys
import time
from contextlib import suppress

from lib.harness import (
    Cluster, assert_no_violations, run_check, signal_processes, start_thread, wait_until
)
from lib.mysql_client import Connection, MySqlError

SECOND_XID = "'worker-2'" if "--control" in sys.argv else "'worker-1'"


def run_until_kill(connection: Connection, sql: str) -> None:
    with suppress(OSError, MySqlError):
        connection.execute_sql(sql)


def check_recovery(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    connection = cluster.connect_mysql(primary)
    connection.execute_sql(
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, status TEXT);"
        "CREATE TABLE bars.documents (id INT AUTO_INCREMENT PRIMARY KEY, body LONGTEXT);"
        "XA START 'worker-1'; INSERT INTO bars.orders VALUES (1, 'CONFIRMED');"
        "INSERT INTO bars.documents (body) VALUES (REPEAT('x', 2000000));"
        "XA END 'worker-1'; XA COMMIT 'worker-1' ONE PHASE;"
        f"XA START {SECOND_XID}; DELETE FROM bars.orders WHERE id = 1;"
        "INSERT INTO bars.orders VALUES (2, 'UNCOMMITTED')"
    )
    for _ in range(400):
        connection.execute_sql("INSERT INTO bars.documents (body) VALUES (REPEAT('x', 1000000))")
    connection.execute_sql(f"XA END {SECOND_XID}")
    binlog = max(cluster.get_data_directory(primary).rglob("binlog.[0-9]*"))
    other_connection = cluster.connect_mysql(primary)
    writer = start_thread(run_until_kill, connection, f"XA PREPARE {SECOND_XID}")
    wait_until(lambda: binlog.stat().st_size > 1e6, "1 MB in the binlog", 30, 0.0005)
    # DDL flushes the redo log. Otherwise InnoDB does so once a second.
    start_thread(run_until_kill, other_connection, "CREATE TABLE bars.other (id INT PRIMARY KEY)")
    wait_until(lambda: binlog.stat().st_size > 340e6, "340 MB in the binlog", 30, 0.0005)
    signal_processes([primary["mysql_pid"]], signal.SIGKILL)
    writer.join()
    time.sleep(2)
    nodes, token = cluster.wait_for_copies()
    violations = []
    for node in nodes:
        rows = cluster.run_sql(node, "SELECT * FROM bars.orders")
        reply = cluster.request_with_retries(
            node, "/v1/read", token=token, table="bars.orders", keys=[{"id": 1}, {"id": 2}]
        )
        print(node["id"], node["role"], node.get("quarantined_tables"), rows, reply)
        if rows != [(b"1", b"CONFIRMED")]:
            violations.append(f"{node['id']} has {rows}, and its token read returned {reply}")
    assert_no_violations(violations)
    return "all copies have only the committed row"


run_check(check_recovery)
