"""A snapshot that resumes after a fork omits a whole table whose DROP TABLE the fork lost.

Promises: S1 (the copy equals the shard), S4 and E5.

Trigger: while a snapshot is inside bars.audit, a row is inserted and bars.bills is dropped. The
consumer stops at the insert's event. The shard loses two disks, and with them only the DROP TABLE.
The table after bars.bills has no primary key; with --keyless, bars.bills has none instead.
--control omits the DROP TABLE.

Failure: the snapshot completes without the rows of bars.bills, and without a ddl event. The cursor
of the insert has the next chunk's start state, in which SnapshotScanner.selectNextTable has passed
the dropped table. Only a keyed chunk extends minEndPosition, and rescanKeyedTables repeats only
keyed tables.
"""

import sys

from lib.harness import Cluster, assert_true, run_check
from lib.streams import read_lines

BILLS_KEY, CLICKS_KEY = ("", "PRIMARY KEY") if "--keyless" in sys.argv else ("PRIMARY KEY", "")


def check_snapshot(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        "USE bars; CREATE TABLE audit (id INT); INSERT audit VALUES (1), (2), (3);"
        f"CREATE TABLE bills (id INT {BILLS_KEY}); INSERT bills VALUES (1), (2), (3);"
        f"CREATE TABLE clicks (id INT {CLICKS_KEY}); INSERT clicks VALUES (1), (2), (3)",
    )
    primary, replica, survivor = cluster.wait_for_copies()[0]
    lines = read_lines(cluster, replica, "from=snapshot", lambda line: line["op"] == "r")
    cluster.run_sql(primary, "INSERT bars.markers VALUES (1)")
    cluster.wait_for_copies()
    cluster.kill_node(survivor)
    if "--control" not in sys.argv:
        cluster.run_sql(primary, "DROP TABLE bars.bills")
    cluster.run_sql(primary, "INSERT bars.markers VALUES (2)")
    query = f"from={lines[-1]['cursor']}"
    lines += read_lines(cluster, primary, query, lambda line: line["op"] == "c")
    cluster.destroy_nodes(primary, replica)
    cluster.run_command("start")
    primary = cluster.wait_for_nodes()[0]
    lines += read_lines(cluster, primary, f"from={lines[-1]['cursor']}")
    if error := lines[-1].get("error"):
        assert_true(error["code"] == "INVALID_TOKEN", f"the snapshot failed with {error}")
        return "the cursor was refused"
    event_count = sum(line.get("source", {}).get("table") == "bills" for line in lines)
    row_count = len(cluster.run_sql(primary, "SELECT id FROM bars.bills"))
    figure = f"the completed snapshot has {event_count} events for {row_count} rows of bars.bills"
    assert_true(event_count == row_count, figure)
    return figure


run_check(check_snapshot)
