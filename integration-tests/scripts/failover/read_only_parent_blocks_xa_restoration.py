"""W5, W9, W11: a prepared XA transaction beside a read-only database leaves no primary.

Trigger: a table has a foreign key to a table in a database with `READ ONLY = 1`. An XA transaction
inserts a child row and is prepared. A `switchover` follows. No fault is needed.

Failure: every promotion fails. PreparedXaTransactions.acquireMetadataLocks runs
`SELECT ... FOR UPDATE` on all connected tables, which MySQL refuses in a read-only database.

With --control, the parent's database is writable.
"""

import sys

from lib.harness import CheckFailure, Cluster, assert_true, run_check

PROMOTION_TIMEOUT_S = 30


def check_switchover(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        f"""CREATE DATABASE geography;
        CREATE TABLE geography.countries (id INT PRIMARY KEY);
        INSERT INTO geography.countries VALUES (1);
        CREATE TABLE bars.orders (id INT PRIMARY KEY, country_id INT,
          FOREIGN KEY (country_id) REFERENCES geography.countries (id));
        ALTER DATABASE geography READ ONLY = {int("--control" not in sys.argv)};
        XA START 'order'; INSERT INTO bars.orders VALUES (1, 1);
        XA END 'order'; XA PREPARE 'order'""",
    )
    cluster.wait_for_copies()
    cluster.spawn_launcher("switchover", "--shard", 0).wait()
    try:
        primary = cluster.wait_for_primary(PROMOTION_TIMEOUT_S)
    except CheckFailure:
        details = {node["id"]: node["detail"] for node in cluster.get_nodes()}
        raise CheckFailure(f"no primary after {PROMOTION_TIMEOUT_S} s: {details}") from None
    assert_true(cluster.run_sql(primary, "XA RECOVER"), "XA RECOVER lists no transaction")
    rows = cluster.run_sql(primary, "XA COMMIT 'order'; SELECT id FROM bars.orders")
    assert_true(rows == [(b"1",)], f"bars.orders has the rows {rows} after the commit")
    return "the new primary commits the prepared transaction"


run_check(check_switchover)
