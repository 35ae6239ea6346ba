"""B1, B3, W11: a switchover loses a confirmed row if a prepared XA transaction was quarantined.

Trigger: a prepared XA transaction is the cause of a quarantine. The quarantine ends by itself,
and `switchover` succeeds. `XA COMMIT` on the new primary succeeds. There is no fault. The cause
is:

- by default, that the session's previous transaction ended with a savepoint under LOCK TABLES,
so

  that the first statement of the XA transaction, which exceeds 256 KiB, has no table map; -
with --unchecked-insert, a committed insert with foreign_key_checks=0 while the XA transaction's

  cascading delete is prepared.

Failure: a confirmed row is missing on all three copies, and `check` passes. The comparison sees
no uncommitted rows, so it lifts the marks while the transaction is still prepared. The new
primary then prepares it again from the log, with another result, and the former primary
discards its own.

With --control, `XA COMMIT` precedes the switchover.
"""

import sys
import time

from lib.harness import Cluster, assert_true, run_check

SCHEMA_SQL = (
    "USE bars; CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (2);"
    "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, note LONGTEXT,"
    " FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);"
)
SAVEPOINT_SQL = (
    "SET autocommit = 0; LOCK TABLES items WRITE; INSERT INTO items VALUES (1, 1, '');"
    "SAVEPOINT s; COMMIT; UNLOCK TABLES; SET autocommit = 1;"
    "XA START 'x'; INSERT INTO items VALUES (7, 1, REPEAT('x', 600000));"
    "INSERT INTO items VALUES (8, 1, ''); XA END 'x'; XA PREPARE 'x'"
)
UNCHECKED_INSERT_SQL = (
    "SET transaction_isolation = 'READ-COMMITTED';"
    "XA START 'x'; DELETE FROM orders WHERE id = 1; XA END 'x'; XA PREPARE 'x';"
    "SET foreign_key_checks = 0; INSERT INTO items VALUES (7, 1, '')"
)


def check_row(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    cause_sql = UNCHECKED_INSERT_SQL if "--unchecked-insert" in sys.argv else SAVEPOINT_SQL
    cluster.run_sql(primary, SCHEMA_SQL + cause_sql)
    if "--control" in sys.argv:
        cluster.run_sql(primary, "XA COMMIT 'x'")
    time.sleep(2)
    if cluster.spawn_launcher("switchover", "--shard", 0).wait() != 0:
        print("the switchover was refused")
    if "--control" not in sys.argv:
        cluster.run_sql(cluster.wait_for_nodes()[0], "XA COMMIT 'x'")
    nodes, token = cluster.wait_for_copies()
    missing_ids = [
        node["id"]
        for node in nodes
        if cluster.request_with_retries(
            node, "/v1/read", token=token, table="bars.items", keys=[{"id": 7}]
        )["rows"]
        == [None]
    ]
    exit_status = cluster.spawn_launcher("check").wait()
    assert_true(
        not missing_ids,
        f"the confirmed item 7 is missing on {missing_ids}; `check` exited with {exit_status}",
    )
    return "all copies have the confirmed row"


run_check(check_row)
