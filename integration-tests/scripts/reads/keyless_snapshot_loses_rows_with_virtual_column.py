"""A resumed snapshot of a keyless table with a virtual column omits and repeats unchanged rows.

Promises: S6 (each row of a keyless table is delivered exactly once, also across resumes), S4, S1.

Trigger: a keyless table has `day DATE AS (DATE(created_at))` over a TIMESTAMP, and its writer's
time_zone is not UTC. A snapshot disconnects inside the table, the writer deletes old rows, and the
snapshot resumes. --insert inserts a row instead. --control uses the time zone +00:00.

Failure: without an error, rows that no statement changed are never delivered, or are delivered
twice. With --insert, every resume fails with INTERNAL. KeylessTableScanner.undoChange adds the
log's row images to a RowMultiset that is ordered by a hash of all columns. The virtual column
differs between the log and SELECT, so skipRows skips other rows than those that were delivered.
"""

import sys
from collections import Counter

from lib.harness import Cluster, assert_no_violations, run_check
from lib.streams import read_lines

TIME_ZONE = "+00:00" if "--control" in sys.argv else "+05:00"
ROW_COUNT = 1000
DELETED_ROW_COUNT = 300
CHANGE_SQL = (
    "INSERT bars.audit (id, created_at) VALUES (5000, '2026-02-01 02:00:00')"
    if "--insert" in sys.argv
    else f"DELETE FROM bars.audit WHERE id < {DELETED_ROW_COUNT}"
)


def check_snapshot(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    values = ",".join(
        f"({row_id}, '2026-01-01' + INTERVAL {row_id} HOUR)" for row_id in range(ROW_COUNT)
    )
    cluster.run_sql(
        primary,
        f"SET time_zone = '{TIME_ZONE}'; CREATE TABLE bars.audit"
        " (id INT, created_at TIMESTAMP, day DATE AS (DATE(created_at)));"
        f"INSERT bars.audit (id, created_at) VALUES {values}",
    )
    cluster.wait_for_copies()
    lines = read_lines(cluster, replica, "table=bars.audit&from=snapshot")
    rows = [line for line in lines if line["op"] == "r"]
    cluster.run_sql(primary, f"SET time_zone = '{TIME_ZONE}'; {CHANGE_SQL}")
    cluster.wait_for_copies()
    violations = []
    for row_count in range(100, ROW_COUNT, 200):
        token = rows[row_count - 1]["token"]
        resumed = read_lines(cluster, replica, f"table=bars.audit&from={token}")
        if error := resumed[-1].get("error"):
            violations.append(f"the resume after {row_count} rows failed with {error}")
            continue
        counts = Counter(
            line["after"]["id"] for line in rows[:row_count] + resumed if line["op"] == "r"
        )
        unchanged_ids = range(DELETED_ROW_COUNT, ROW_COUNT)
        missing_ids = [row_id for row_id in unchanged_ids if counts[row_id] == 0]
        repeated_ids = [row_id for row_id in unchanged_ids if counts[row_id] > 1]
        if missing_ids or repeated_ids:
            violations.append(
                f"the resume after {row_count} rows omitted the unchanged rows {missing_ids}"
                f" and repeated {repeated_ids}"
            )
    assert_no_violations(violations)
    return "each resume delivered every row once"


run_check(check_snapshot)
