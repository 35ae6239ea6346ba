"""Runs migrations between inserts and their read-backs, which use each event's key and token."""

import sys
from typing import NamedTuple

from lib.harness import Cluster, assert_no_violations

IS_CONTROL = "--control" in sys.argv


class Case(NamedTuple):
    """One table. Its column `label` identifies a row, and the row 'deleted' is deleted first."""

    columns: str
    rows: str
    migration: str
    control_migration: str


def build_swap(alteration: str, select_list: str = "*") -> str:
    """Return the statements with which online schema change tools apply alteration."""
    return (
        f"CREATE TABLE {{table}}_new LIKE {{table}}; ALTER TABLE {{table}}_new {alteration};"
        f"INSERT IGNORE INTO {{table}}_new SELECT {select_list} FROM {{table}};"
        "RENAME TABLE {table} TO {table}_old, {table}_new TO {table}; DROP TABLE {table}_old"
    )


def check_cases(cases: dict[str, Case], allows_mismatch: bool, cluster: Cluster) -> str:
    """Run each case in the database that has its name, and check the reads on all copies."""
    primary = cluster.wait_for_nodes()[0]
    for name, case in cases.items():
        cluster.run_sql(primary, f"CREATE DATABASE {name}; CREATE TABLE {name}.t ({case.columns})")
    _, token = cluster.wait_for_copies()
    with cluster.connect_mysql(primary) as connection:
        for name, case in cases.items():
            connection.execute_sql(
                f"INSERT {name}.t VALUES {case.rows}; DELETE FROM {name}.t WHERE label = 'deleted'"
            )
        events, _ = cluster.collect_events(primary, token, cluster.write_marker(connection))
    for name, case in cases.items():
        migration = case.control_migration if IS_CONTROL else case.migration
        cluster.run_sql(primary, migration.format(table=f"{name}.t"))
    nodes, _ = cluster.wait_for_copies()
    inserts, violations = [event for event in events if event["op"] == "c"], []
    for event in inserts:
        table, label = event["source"]["db"] + ".t", event["after"]["label"]
        is_stored = bool(cluster.run_sql(primary, f"SELECT 1 FROM {table} WHERE label = '{label}'"))
        expected = [label if is_stored else None] + ["KEY_MISMATCH"] * allows_mismatch
        request = {"token": event["token"], "table": table, "keys": [event["key"]]}
        replies = [cluster.connect_http(node).request_json("/v1/read", request) for node in nodes]
        results = [
            (reply["rows"][0] or {}).get("label") if status == 200 else reply["error"]["code"]
            for status, reply in replies
        ]
        if any(result not in expected for result in results):
            violations.append(f"{table} {event['key']}: got {results}, expected one of {expected}")
    assert_no_violations(violations)
    return f"all copies answered {len(inserts)} read-backs correctly"
