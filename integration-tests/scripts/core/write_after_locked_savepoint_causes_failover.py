"""E10, D11: a write after a savepoint under LOCK TABLES kills the primary's MySQL.

Trigger: under LOCK TABLES, a session inserts into a table with a foreign key, sets a savepoint,
commits and unlocks. It then inserts one row into a table that this primary has not written yet.
No statement fails, and there is no fault.

Failure: the writer is disconnected and the shard fails over, with "BinlogCapture failed: the
transaction has no rows". MySQL logs the second transaction without BEGIN and without a table map.
TransactionAnnotator.describeRows asks for the writer's locked tables, and
CapturedTransaction.getConnectionId requires that BEGIN.

With --control, there is no savepoint.
"""

import sys
import time

from lib.harness import CheckFailure, Cluster, run_check

SAVEPOINT_SQL = "DO 0" if "--control" in sys.argv else "SAVEPOINT s"


def check_write(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    with cluster.connect_mysql(primary) as connection:
        connection.execute_sql(
            "USE bars; CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1);"
            "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id));"
            "SET autocommit = 0; LOCK TABLES items WRITE; INSERT INTO items VALUES (1);"
            f"{SAVEPOINT_SQL}; COMMIT; UNLOCK TABLES; SET autocommit = 1"
        )
        try:
            cluster.write_marker(connection)
        except OSError as error:
            time.sleep(2)
            lines = (cluster.directory / "logs" / f"{primary['id']}.log").read_text().splitlines()
            reasons = [line for line in lines if "MySQL is stopped: " in line]
            raise CheckFailure(f"the INSERT failed with {error!r}: {reasons[-1:]}") from None
    return "the INSERT was confirmed"


run_check(check_write)
