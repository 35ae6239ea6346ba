"""B3, R12: after EXCHANGE PARTITION, a read returns another row, or refuses an unchanged key.

No case needs a fault. Each reads the unpaid order with its key and a token from before the
exchange. Arguments select cases.

rollback: a renumbered copy is exchanged in, the token is issued, and a second exchange reverts
the migration. The read returns the paid order. --control uses RENAME TABLE.

partitioned_copy: the renumbered copy is the partitioned table, and the table that is read is not.
The read returns the paid order after their first exchange, because TableMoveTracker.addStatement
ignores TABLE_EXCHANGED. --control partitions the other table.

enum: the exchanged rows' key changes from ENUM to INT, and the empty table's from ENUM to VARCHAR
to INT. The read returns the paid order. --control converts both tables directly.

reused_name: an unrelated table with a binary key is dropped, and a staging table gets its name.
The read fails with KEY_MISMATCH, which is not retryable, although no key changed.
--control gives the dropped table another name.
"""

import sys

from lib.harness import Cluster, assert_no_violations, run_check

IS_CONTROL = "--control" in sys.argv
CREATE_SQL = (
    "CREATE TABLE orders (id %s PRIMARY KEY, status TEXT, new_id INT NOT NULL);"
    "INSERT orders VALUES ('2', 'unpaid', 1), ('3', 'paid', 2)"
)
CREATE_STAGING_SQL = "CREATE TABLE staging LIKE orders"
PARTITION_SQL = "ALTER TABLE %s PARTITION BY KEY (id) PARTITIONS 1"
EXCHANGE_SQL = "ALTER TABLE orders EXCHANGE PARTITION p0 WITH TABLE staging"
RENAME_SQL = "RENAME TABLE orders TO former, staging TO orders, former TO staging"
SWAP_SQL = RENAME_SQL if IS_CONTROL else EXCHANGE_SQL
RENUMBER_COPY_SQL = (
    f"{CREATE_STAGING_SQL}; INSERT staging SELECT * FROM orders;"
    "ALTER TABLE staging DROP id, CHANGE new_id id INT PRIMARY KEY FIRST, ADD new_id INT NOT NULL"
)
DROPPED_TABLE = "unrelated" if IS_CONTROL else "staging"
# Each case has the statements before the token, those after it, and the expected result.
CASES = {
    "rollback": (
        [
            CREATE_SQL % "INT",
            "UPDATE orders SET status = IF(new_id = 2, 'unpaid', 'paid')",
            RENUMBER_COPY_SQL,
            PARTITION_SQL % "orders",
            SWAP_SQL,
        ],
        [SWAP_SQL],
        "KEY_MISMATCH",
    ),
    "partitioned_copy": (
        [
            CREATE_SQL % "INT",
            RENUMBER_COPY_SQL,
            PARTITION_SQL % ("orders" if IS_CONTROL else "staging"),
        ],
        [
            EXCHANGE_SQL
            if IS_CONTROL
            else "ALTER TABLE staging EXCHANGE PARTITION p0 WITH TABLE orders"
        ],
        "KEY_MISMATCH",
    ),
    "enum": (
        [CREATE_SQL % "ENUM('2', '3')", CREATE_STAGING_SQL, PARTITION_SQL % "orders"],
        [
            EXCHANGE_SQL,
            "ALTER TABLE staging MODIFY id INT NOT NULL",
            *([] if IS_CONTROL else ["ALTER TABLE orders MODIFY id VARCHAR(9) NOT NULL"]),
            "ALTER TABLE orders MODIFY id INT NOT NULL",
            EXCHANGE_SQL,
        ],
        "KEY_MISMATCH",
    ),
    "reused_name": (
        [
            CREATE_SQL % "INT",
            "ALTER TABLE orders PARTITION BY RANGE (id)"
            " (PARTITION p0 VALUES LESS THAN (2), PARTITION p1 VALUES LESS THAN MAXVALUE)",
            f"CREATE TABLE {DROPPED_TABLE} (id BINARY(16) PRIMARY KEY)",
        ],
        [
            f"DROP TABLE {DROPPED_TABLE}",
            CREATE_STAGING_SQL,
            "ALTER TABLE staging REMOVE PARTITIONING",
            EXCHANGE_SQL,
        ],
        "unpaid",
    ),
}


def check_reads(cluster: Cluster) -> str:
    primary, violations = cluster.wait_for_nodes()[0], []
    for name in [name for name in sys.argv[1:] if name != "--control"] or CASES:
        setup, migration, expected = CASES[name]
        database = f"case_{name}"
        cluster.run_sql(primary, f"CREATE DATABASE {database}; USE {database}; {';'.join(setup)}")
        nodes, token = cluster.wait_for_copies()
        cluster.run_sql(primary, f"USE {database}; {';'.join(migration)}")
        cluster.wait_for_copies()
        request = {"token": token, "table": f"{database}.orders", "keys": [{"id": 2}]}
        for node in nodes:
            status, reply = cluster.connect_http(node).request_json("/v1/read", request)
            result = reply["rows"][0]["status"] if status == 200 else reply["error"]["code"]
            if result != expected:
                violations.append(f"{name}: {node['id']} returned {result}, expected {expected}")
    assert_no_violations(violations)
    return "all copies returned the expected results"


run_check(check_reads)
