"""Q6: after `force-promote`, an automatic repair overwrites the former primary's exact rows.

Trigger: DDL gives the replicas other values, and row locks delay the repair. Seconds later the
primary's node is killed while a quarantining UPDATE of other rows awaits its acknowledgment.
The operator runs `force-promote` on a replica, and the former primary returns with its disk.

Failure: its acknowledged values are overwritten without `repair`, although docs/quarantine.md
says that they stay undecided.

With --control, there is no such UPDATE.
"""

import sys
import time
from contextlib import suppress

from lib.harness import assert_true, run_check, start_thread
from lib.mysql_client import MySqlError
from shard_state import describe_nodes

QUERY = "SELECT share FROM bars.orders WHERE id = 1"


def move_amounts(connection):
    with suppress(OSError, MySqlError):
        connection.execute_sql("SET div_precision_increment = 20")
        while True:
            connection.execute_sql(
                "UPDATE bars.orders a JOIN bars.orders b ON a.id = 3 AND b.id = 6 "
                "SET a.amount = a.amount - 1, b.amount = b.amount + 1"
            )


def check_former_primary(cluster):
    primary, replica, _ = cluster.wait_for_nodes()
    connection, writer = cluster.connect_mysql(primary), cluster.connect_mysql(primary)
    connection.execute_sql(
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, amount INT,"
        " third DECIMAL(30, 20) AS (amount / 3) STORED, KEY (third));"
        "INSERT INTO bars.orders (id, amount) VALUES (1, 0), (3, 0), (6, 0);"
        "SET div_precision_increment = 20;"
        "ALTER TABLE bars.orders ADD COLUMN share DECIMAL(30, 20) DEFAULT (id / 3);"
        "BEGIN; SELECT id FROM bars.orders WHERE id = 1 FOR UPDATE"
    )
    expected_rows = connection.execute_sql(QUERY)
    time.sleep(3)
    if "--control" not in sys.argv:
        start_thread(move_amounts, writer)
    time.sleep(0.3)
    cluster.kill_node(primary)
    time.sleep(2)
    cluster.run_launcher("force-promote", "--node-id", replica["id"], "--accept-data-loss")
    assert_true(cluster.run_sql(replica, QUERY) != expected_rows, "the repair was not delayed")
    cluster.run_command("start")
    cluster.wait_for_nodes()
    time.sleep(12)
    rows = cluster.run_sql(primary, QUERY)
    assert_true(
        rows == expected_rows,
        f"{primary['id']} had {expected_rows} and now has {rows}: " + describe_nodes(cluster),
    )
    return f"the former primary keeps its row: {describe_nodes(cluster)}"


run_check(check_former_primary)
