"""D1, W11: DDL on a child table crashes a primary that has prepared a cascading XA delete again.

Trigger, no fault: a prepared XA transaction has deleted a parent row, with a cascade. The operator
runs a switchover, and a migration then adds a column to the child table.

Failure: mysqld aborts with an InnoDB assertion, and the shard fails over. The BINLOG statements of
PreparedXaTransactions.prepareTransaction take no metadata lock on the child table, so the DDL does
not wait for the transaction. Nor does TRUNCATE, which succeeds.

With --control, there is no switchover, and the DDL ends with a lock wait timeout.
"""

import sys

from lib.harness import CheckFailure, Cluster, assert_true, run_check
from lib.mysql_client import MySqlError

LOCK_WAIT_TIMEOUT_ERROR = 1205
PREPARE_SQL = """
    USE bars; CREATE TABLE orders (id INT PRIMARY KEY);
    CREATE TABLE items (id INT PRIMARY KEY, order_id INT,
      FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
    INSERT INTO orders VALUES (1); INSERT INTO items VALUES (1, 1);
    XA START 'x'; DELETE FROM orders WHERE id = 1; XA END 'x'; XA PREPARE 'x'"""


def check_ddl(cluster: Cluster) -> str:
    cluster.run_sql(cluster.wait_for_nodes()[0], PREPARE_SQL)
    if "--control" not in sys.argv:
        cluster.run_launcher("switchover", "--shard", 0)
    primary = cluster.wait_for_nodes()[0]
    try:
        cluster.run_sql(primary, "SET lock_wait_timeout = 1; ALTER TABLE bars.items ADD note INT")
    except MySqlError as error:
        assert_true(error.code == LOCK_WAIT_TIMEOUT_ERROR, f"the DDL failed with {error}")
        return "the DDL waited for the prepared transaction"
    except OSError as error:
        log = (cluster.get_data_directory(primary) / "mysql.log").read_text(errors="replace")
        lines = [line for line in log.splitlines() if "Assertion failure" in line]
        raise CheckFailure(f"{error}: {lines}") from None
    raise CheckFailure("the DDL did not wait for the prepared transaction")


run_check(check_ddl)
