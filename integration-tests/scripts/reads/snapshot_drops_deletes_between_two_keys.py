"""A snapshot omits the deletes between DROP PRIMARY KEY and ADD PRIMARY KEY, and ends normally.

Promises: S1 (the copy equals the shard), S4, S7 (a table that loses its key is refused) and E2.

Trigger: while a snapshot is disconnected, a migration replaces a table's key in two statements,
and the application deletes a row between them. The subscriber already has that row: from an `r`
event if the scan is inside the table, or from a `c` event if it has not reached the table.

--control deletes the row after the second statement.

Failure: no `d` event arrives and no error, so the subscriber keeps the deleted row permanently.
"""

import json
import sys
from collections.abc import Iterator
from contextlib import closing
from typing import Any

from lib.harness import Cluster, assert_no_violations, run_check

IS_CONTROL = "--control" in sys.argv
DELETED_IDS_BY_TABLE = {"orders": 1, "payments": 500}


def stream_lines(cluster: Cluster, start: str) -> Iterator[dict[str, Any]]:
    with closing(cluster.connect_http(cluster.wait_for_copies()[0][1])) as client:
        yield from map(json.loads, client.send_request(f"/v1/events?from={start}"))


def check_snapshot(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    values = ",".join(f"({row_id}, 1)" for row_id in range(1, 101))
    for table in DELETED_IDS_BY_TABLE:
        cluster.run_sql(primary, f"CREATE TABLE bars.{table} (id INT PRIMARY KEY, tenant INT)")
        cluster.run_sql(primary, f"INSERT bars.{table} VALUES {values}")
    lines = [next(line for line in stream_lines(cluster, "snapshot") if line["op"] == "r")]
    cluster.run_sql(primary, "INSERT bars.payments VALUES (500, 1)")
    for table, row_id in DELETED_IDS_BY_TABLE.items():
        statements = [
            f"ALTER TABLE bars.{table} DROP PRIMARY KEY",
            f"ALTER TABLE bars.{table} ADD PRIMARY KEY (id, tenant)",
        ]
        statements.insert(2 if IS_CONTROL else 1, f"DELETE FROM bars.{table} WHERE id = {row_id}")
        cluster.run_sql(primary, ";".join(statements))
    with cluster.connect_mysql(primary) as connection:
        for line in stream_lines(cluster, lines[0]["cursor"]):
            if line.get("error", {}).get("code") == "INVALID_REQUEST":
                return f"the snapshot was refused: {line['error']['message']}"
            if "cursor" not in line:
                if line["source"].get("table") == "markers":
                    break
                cluster.write_marker(connection)
            lines.append(line)
    violations = []
    for table in DELETED_IDS_BY_TABLE:
        rows = {
            (line["after"] or line["before"])["id"]: line["after"]
            for line in lines
            if line["op"] in ("r", "c", "d") and line["source"]["table"] == table
        }
        actual_ids = {row_id for row_id, row in rows.items() if row}
        expected_ids = {int(row[0]) for row in cluster.run_sql(primary, f"TABLE bars.{table}")}
        if actual_ids != expected_ids:
            violations.append(
                f"the copy of {table} has the deleted ids {sorted(actual_ids - expected_ids)} "
                f"and lacks {sorted(expected_ids - actual_ids)}"
            )
    assert_no_violations(violations)
    return "the copy equals both tables"


run_check(check_snapshot)
