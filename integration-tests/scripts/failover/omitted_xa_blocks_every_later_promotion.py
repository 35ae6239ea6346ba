"""W5, W9, W11, B1: an XA transaction that `force-promote` dropped returns at the next promotion.

Trigger: two prepared XA transactions have changed one keyless table at a failover, so the operator
runs `force-promote`, which drops the second one (a known issue). `XA ROLLBACK` reports it as
unknown. The application writes its order again, and the shard is healthy and passes `check`. The
operator later runs a plain switchover.

Failure: the log still has the prepare, because XaRestorer.startTransaction only skips it.

- By default, the application has also changed the keyless row. No node can prepare the transaction
  again, so the switchover leaves the shard without a primary, as does every later one.
- With --commit, it has not. The new primary lists the transaction in `XA RECOVER` again, and its
  `XA COMMIT` overwrites the later, confirmed write of a column that the transaction never changed.

With --control, the keyless table has a primary key, so no transaction is dropped.
"""

import signal
import sys
import time
from contextlib import suppress

from lib.harness import Cluster, assert_true, run_check, signal_processes, wait_until
from lib.mysql_client import MySqlError
from shard_state import require_primary

IS_CONTROL = "--control" in sys.argv
SETUP_SQL = f"""
    USE bars; CREATE TABLE orders (id INT PRIMARY KEY, status TEXT, is_reserved INT);
    CREATE TABLE stock (item INT {"PRIMARY KEY" if IS_CONTROL else ""}, depot INT, quantity INT,
      KEY (depot), KEY (item));
    INSERT INTO orders VALUES (1, 'NEW', 0), (4, 'NEW', 0);
    INSERT INTO stock VALUES (1, 0, 9), (2, 0, 9), (3, 0, 9), (4, 0, 9), (5, 0, 9)"""
PREPARE_SQL = """
    XA START 'x{0}'; UPDATE bars.stock SET quantity = quantity - 1 WHERE item = {0};
    UPDATE bars.orders SET is_reserved = 1 WHERE id = {0}; XA END 'x{0}'; XA PREPARE 'x{0}'"""


def check_switchover(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    for sql in SETUP_SQL, PREPARE_SQL.format(1), PREPARE_SQL.format(4):
        cluster.run_sql(primary, sql)
    signal_processes([primary["mysql_pid"]], signal.SIGKILL)
    time.sleep(2)
    if not IS_CONTROL:
        wait_until(
            lambda: all(node.get("quarantined_tables") for node in cluster.get_nodes()),
            "a quarantine on all nodes",
            interval_s=1,
        )
        cluster.run_launcher("force-promote", "--node-id", replica["id"], "--accept-data-loss")
    primary = cluster.wait_for_nodes()[0]
    for xid in "x1", "x4":
        with suppress(MySqlError):
            cluster.run_sql(primary, f"XA ROLLBACK '{xid}'")
    assert not cluster.run_sql(primary, "XA RECOVER")
    cluster.run_sql(primary, "UPDATE bars.orders SET status = 'PAID' WHERE id = 4")
    if "--commit" not in sys.argv:
        cluster.run_sql(primary, "UPDATE bars.stock SET quantity = 5 WHERE item = 4")
    cluster.wait_for_copies()
    cluster.run_launcher("check")
    cluster.spawn_launcher("switchover", "--shard", 0).wait()
    primary = require_primary(cluster, 60, "a switchover of the healthy shard")[0]
    for *_, xid_bytes in cluster.run_sql(primary, "XA RECOVER"):
        cluster.run_sql(primary, f"XA COMMIT '{xid_bytes.decode()}'")
    rows = cluster.run_sql(primary, "SELECT status FROM bars.orders WHERE id = 4")
    assert_true(rows == [(b"PAID",)], f"the confirmed status is PAID, but the order has {rows}")
    return "the switchover restored no dropped transaction"


run_check(check_switchover)
