"""A read-back returns another row after DDL renumbered the keys of an exchanged partition.

Promises: B3 and R12 (a replaced key gives KEY_MISMATCH).

Trigger: no fault. A partition is exchanged into a table, ALTER TABLE drops that table's key column
and adds it again as AUTO_INCREMENT, and the partition is exchanged back. No statement copies rows.
--control moves the rows with RENAME TABLE instead.

Failure: a read with an earlier token and the unpaid order's key returns the paid order.
"""

import sys

from lib.harness import Cluster, assert_true, run_check

RENUMBER_SQL = (
    "ALTER TABLE staging DROP PRIMARY KEY, DROP id;"
    "ALTER TABLE staging ADD id INT AUTO_INCREMENT PRIMARY KEY FIRST, AUTO_INCREMENT = 1"
)
EXCHANGE_SQL = "ALTER TABLE orders EXCHANGE PARTITION p0 WITH TABLE staging"
MIGRATION_SQL = (
    f"RENAME TABLE orders TO staging; {RENUMBER_SQL}; RENAME TABLE staging TO orders"
    if "--control" in sys.argv
    else "CREATE TABLE staging LIKE orders; ALTER TABLE staging REMOVE PARTITIONING;"
    f"{EXCHANGE_SQL}; {RENUMBER_SQL}; {EXCHANGE_SQL}"
)
PARTITION_CLAUSE = (
    ""
    if "--control" in sys.argv
    else "PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (100))"
)


def check_read(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        "CREATE TABLE bars.orders (id INT AUTO_INCREMENT PRIMARY KEY, status TEXT)"
        f" {PARTITION_CLAUSE}; INSERT bars.orders VALUES (2, 'unpaid'), (3, 'paid')",
    )
    nodes, token = cluster.wait_for_copies()
    cluster.run_sql(nodes[0], f"USE bars; {MIGRATION_SQL}")
    request = {"token": token, "table": "bars.orders", "keys": [{"id": 2}]}
    _, reply = cluster.connect_http(nodes[0]).request_json("/v1/read", request)
    figure = f"the read of the unpaid order returned {reply.get('rows') or reply['error']}"
    assert_true(reply.get("error", {}).get("code") == "KEY_MISMATCH", figure)
    return figure


run_check(check_read)
