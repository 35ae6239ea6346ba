"""An oversized row ends the snapshots of other tables.

Promise: L4 (a subscription that includes the table ends before the row, while all else continues).

Trigger: no fault. A snapshot disconnects inside a keyless table, an unsubscribed table gets a row
above a seventh of the heap, and the snapshot resumes. --control writes a row below that limit.

Failure: each resume fails with INTERNAL on every copy. LogWindows.forEachChange decodes
the rows of all tables in its window. A keyed table's scan uses the same method for each chunk.
"""

import os
import sys

from lib.harness import Cluster, assert_no_violations, run_check
from lib.streams import read_lines

ROW_MIB = 4 if "--control" in sys.argv else 40


def check_snapshot(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    cluster.run_sql(
        primary,
        "CREATE TABLE bars.audit (id INT); INSERT bars.audit VALUES (1), (2);"
        "CREATE TABLE bars.scans (id INT PRIMARY KEY, image LONGBLOB)",
    )
    query = "table=bars.audit&from=snapshot"
    token = read_lines(cluster, primary, query, lambda line: line["op"] == "r")[-1]["token"]
    cluster.run_sql(primary, f"INSERT bars.scans VALUES (1, REPEAT('x', {ROW_MIB} << 20))")
    violations = []
    for node in cluster.wait_for_copies()[0]:
        last_line = read_lines(cluster, node, f"table=bars.audit&from={token}")[-1]
        if "error" in last_line:
            violations.append(f"{node['id']} ended the snapshot of bars.audit with {last_line}")
    assert_no_violations(violations)
    return "the snapshot completed on each copy"


os.environ["TIDEMARK_NODE_JAVA_OPTS"] = "-Xmx256m"
run_check(check_snapshot)
