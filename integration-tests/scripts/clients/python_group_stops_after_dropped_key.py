"""A Python group that reads rows back stops permanently after DDL has dropped a table's key.

Promises: P5 (`read_rows` gives the event's own row after DDL removed its table or key), R12 (a
dropped key gives KEY_MISMATCH) and B3.

Trigger: a consumer is behind DDL that leaves the event's table name without a key: DROP PRIMARY
KEY, a unique key that becomes nullable, or a rename followed by a view with the old name.

--control renames the tables and creates no view.

Failure: /v1/read answers INVALID_REQUEST, `read_rows` raises it, and the group retries the
event without end, so the shard's later events are never handled. Java's readRow returns the
event's row.
"""

import logging
import sys
from contextlib import suppress
from typing import Any

from lib.harness import (
    CheckFailure,
    Cluster,
    assert_no_violations,
    run_check,
    start_thread,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
RENAME_SQL = "RENAME TABLE {0} TO {0}_v2"
KEYS_AND_DDL_BY_TABLE = {
    "bars.dropped_key": ("PRIMARY KEY", "ALTER TABLE {0} DROP PRIMARY KEY"),
    "bars.nullable_key": ("NOT NULL UNIQUE", "ALTER TABLE {0} MODIFY id INT NULL"),
    "bars.replaced_by_view": ("PRIMARY KEY", RENAME_SQL + "; CREATE VIEW {0} AS TABLE {0}_v2"),
}


def find_violation(client: Any, table: str) -> str | None:
    handled_tables: set[str] = set()
    errors: list[Exception] = []

    def handle_events(events: list[Any]) -> None:
        row_events = [event for event in events if event.key]
        try:
            client.read_rows(row_events)
        except Exception as error:
            errors.append(error)
            raise
        handled_tables.update(event.table for event in row_events)

    member = client.join_group(table, [table, "bars.markers"], handle_events, start="earliest")
    start_thread(member.run)
    with suppress(CheckFailure):
        wait_until(lambda: "bars.markers" in handled_tables, "the marker's event", 8)
    member.close()
    if "bars.markers" in handled_tables:
        return None
    return f"{table}: no later event was handled after {len(errors)} attempts: {errors[-1:]}"


def check_groups(cluster: Cluster) -> str:
    sys.path.insert(0, "client-python")
    import tidemark

    logging.disable()
    with cluster.connect_mysql(cluster.wait_for_nodes()[0]) as connection:
        for table, (key, ddl) in KEYS_AND_DDL_BY_TABLE.items():
            connection.execute_sql(f"CREATE TABLE {table} (id INT {key})")
            connection.execute_sql(f"INSERT {table} VALUES (1)")
            connection.execute_sql((RENAME_SQL if IS_CONTROL else ddl).format(table))
        cluster.write_marker(connection)
    cluster.wait_for_copies()
    with tidemark.Client(cluster.directory / "client.json") as client:
        results = [find_violation(client, table) for table in KEYS_AND_DDL_BY_TABLE]
    assert_no_violations(filter(None, results))
    return "each group handled the event after the DDL"


run_check(check_groups)
