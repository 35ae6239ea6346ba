"""U1, U2, W11: `rolling-restart` kills a primary that waits for a prepared XA transaction.

Trigger: a cascading XA transaction is prepared, and another session writes the child table with
foreign_key_checks=0. `rolling-restart` runs before the transaction is resolved. No fault is needed.

Failure: the shard has no primary until `force-promote --accept-data-loss`. `switchover` refuses
this state, but RollingRestartCommand.waitForRepairs checks only marks. The primary gets SIGTERM
and waits for the transaction, and ProcessTrees.stopTrees kills it after 45 s, although
role.handover_timeout is 5 minutes. Each copy then quarantines the tables.

With --control, the other session's write is checked.
"""

import sys

from lib.harness import CheckFailure, Cluster, assert_true, run_check

FOREIGN_KEY_CHECKS = int("--control" in sys.argv)


def check_restart(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    cluster.run_sql(
        primary,
        """USE bars;
        CREATE TABLE orders (id INT PRIMARY KEY);
        CREATE TABLE items (id INT PRIMARY KEY, order_id INT,
          FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
        INSERT INTO orders VALUES (1), (2), (3);
        INSERT INTO items VALUES (1, 1), (2, 2);
        XA START 'refund'; DELETE FROM orders WHERE id = 1; XA END 'refund'; XA PREPARE 'refund'""",
    )
    cluster.run_sql(
        primary,
        f"SET foreign_key_checks = {FOREIGN_KEY_CHECKS}; INSERT INTO bars.items VALUES (3, 3)",
    )
    exit_status = cluster.spawn_launcher("rolling-restart", "--timeout", "30s").wait()
    try:
        primary = cluster.wait_for_primary(30)
    except CheckFailure:
        details = {node["id"]: node["detail"] for node in cluster.get_nodes()}
        raise CheckFailure(f"rolling-restart left the shard without a primary: {details}") from None
    rows = cluster.run_sql(primary, "XA COMMIT 'refund'; SELECT id FROM bars.items ORDER BY id")
    assert_true(rows == [(b"2",), (b"3",)], f"the primary has the items {rows}")
    return f"rolling-restart exited with {exit_status}, and the transaction committed"


run_check(check_restart)
