"""E6, W5: a planned `cluster stop` under load leaves the shard without a primary for good.

Trigger, no fault: writers repeat a self-join UPDATE under LOCK TABLES, which quarantines its
table, while the operator runs `cluster stop` and `cluster start`, up to 3 times.

Failure: all three copies quarantine the table, and no table takes writes until `force-promote`.

With --control, the writers run a single-table UPDATE.
"""

import signal
import sys
import time
from contextlib import suppress

from lib.harness import has_exited, run_check, signal_processes, start_thread, wait_until
from lib.mysql_client import MySqlError
from shard_state import describe_nodes, require_primary

ATTEMPT_COUNT = 3
UPDATE_SQL = (
    "UPDATE bars.stock SET amount = amount + 1 WHERE id = {0}"
    if "--control" in sys.argv
    else (
        "LOCK TABLES bars.stock a WRITE, bars.stock b WRITE;"
        "UPDATE bars.stock a JOIN bars.stock b ON a.id = {0} AND b.id = {0} + 100 "
        "SET a.amount = a.amount - 1, b.amount = b.amount + 1; UNLOCK TABLES"
    )
)


def move_stock(connection, row_id):
    with suppress(OSError, MySqlError), connection:
        while True:
            connection.execute_sql(UPDATE_SQL.format(row_id))
            time.sleep(0.005)


def check_restart(cluster):
    primary = cluster.wait_for_nodes()[0]
    cluster.run_sql(
        primary,
        (
            "CREATE TABLE bars.stock (id INT PRIMARY KEY, amount INT);"
            "INSERT INTO bars.stock VALUES (1, 0), (2, 0), (101, 0), (102, 0)"
        ),
    )
    for attempt in range(1, ATTEMPT_COUNT + 1):
        for row_id in 1, 2:
            start_thread(move_stock, cluster.connect_mysql(primary), row_id)
        time.sleep(2)
        is_quarantined = any(node.get("quarantined_tables") for node in cluster.get_nodes())
        assert is_quarantined != ("--control" in sys.argv), describe_nodes(cluster)
        start_time = time.monotonic()
        if "--sigterm" in sys.argv:
            signal_processes([primary["pid"]], signal.SIGTERM)
            wait_until(lambda: has_exited(primary["pid"]), "exit of the primary's node", 120)
        else:
            cluster.run_command("stop")
        print(f"stopped in {time.monotonic() - start_time:.1f} s")
        start_command = cluster.spawn_command("start")
        time.sleep(3)
        primary = require_primary(cluster, 45, f"restart {attempt}")[0]
        start_command.wait()
    return f"the shard recovered from {ATTEMPT_COUNT} restarts"


run_check(check_restart)
