"""Resumes snapshots at random lines, on random copies, after random DML and DDL.

Promises: S1, S2 and S4 to S7. Usage: run_snapshot_resume_fuzz.py FIRST_SEED DURATION_S
[--control]

Trigger: renames, swaps, truncates, key changes and added tables between two requests of one
snapshot. --control runs only DML.

Failure: the copy that the lines build differs from SELECT at the end, a token decreases, or a
snapshot without keyless tables is refused.
"""

import itertools
import json
import random
import re
import sys
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress
from typing import Any

from lib.harness import CheckFailure, Cluster, assert_no_violations, assert_true, run_check
from lib.mysql_client import Connection, MySqlError

IS_CONTROL = "--control" in sys.argv
TABLES = [f"fuzz.{name}" for name in "abcdefg"]


class Trial:
    """One snapshot, and the copy that its lines build."""

    def __init__(self, cluster: Cluster, connection: Connection, seed: int) -> None:
        self.cluster, self.connection, self.random = cluster, connection, random.Random(seed)
        self.has_keyless_tables = seed % 2 == 0
        self.selected_tables = set(self.random.sample(TABLES, self.random.choice([4, 5, 7, 7])))
        self.rows_by_table: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.row_ids = iter(self.random.sample(range(100_000), 50_000))
        self.trace: list[str] = []
        self.position, self.last_token, self.last_ddl_gtid = "snapshot", "", ""

    def execute_sql(self, sql: str) -> None:
        with suppress(MySqlError):
            self.connection.execute_sql(sql)
            self.trace.append(sql[:90])

    def insert_rows(self, table: str, row_count: int) -> None:
        values = ",".join(f"({next(self.row_ids)},{index % 9})" for index in range(row_count))
        self.execute_sql(f"INSERT {table} (id, v) VALUES {values}")

    def create_table(self, table: str) -> None:
        key = "" if self.has_keyless_tables and self.random.random() < 0.4 else "PRIMARY KEY"
        self.execute_sql(f"CREATE TABLE {table} (id INT NOT NULL {key}, v INT NOT NULL)")
        self.insert_rows(table, self.random.choice([1, 5, 16, 40]))

    def change_tables(self) -> None:
        table, other = self.random.sample(TABLES, 2)
        condition = f"WHERE id % 7 = {self.random.randrange(7)}"
        statements = [f"UPDATE {table} SET v=9-v {condition}", f"DELETE FROM {table} {condition}"]
        if not IS_CONTROL and self.random.random() < 0.4:
            key = self.random.choice(["id", "id DESC", "v, id", "id, v"])
            statements = [
                f"RENAME TABLE {table} TO {other}",
                f"ALTER TABLE {table} RENAME TO {other}",
                f"RENAME TABLE {table} TO fuzz.t, {other} TO {table}, fuzz.t TO {other}",
                f"TRUNCATE {table}",
                f"DROP TABLE {table}",
                f"CREATE TABLE {table} (PRIMARY KEY (id)) SELECT * FROM {other}",
                f"ALTER TABLE {table} DROP PRIMARY KEY, ADD PRIMARY KEY ({key})",
                f"ALTER TABLE {table} ADD PRIMARY KEY ({key})",
                f"ALTER TABLE {table} DROP PRIMARY KEY, ADD UNIQUE ({key})",
                f"ALTER TABLE {table} MODIFY v INT NOT NULL FIRST",
            ]
            if self.random.random() < 0.2:
                self.create_table(other)
        self.execute_sql(self.random.choice(statements))
        if self.random.random() < 0.5:
            self.insert_rows(table, 2)

    def apply_line(self, line: dict[str, Any]) -> None:
        assert_true(line["token"][:54] >= self.last_token, f"the token decreased at {line}")
        self.last_token = line["token"][:54]
        table = f"fuzz.{line['source'].get('table')}"
        if line["op"] == "t" or line.get("ddl", "").startswith("DROP"):
            self.rows_by_table.pop(table, None)
        elif line["op"] == "ddl" and line["source"]["gtid"] != self.last_ddl_gtid:
            self.last_ddl_gtid = line["source"]["gtid"]
            for source, target in re.findall(r"(fuzz\.\w) (?:RENAME )?TO (fuzz\.\w)", line["ddl"]):
                self.rows_by_table[target] = self.rows_by_table.pop(source, [])
            for name in self.rows_by_table.keys() - self.selected_tables:
                del self.rows_by_table[name]
        elif line["op"] in ("r", "c", "u", "d"):
            rows = self.rows_by_table[table]
            if line["key"]:
                rows[:] = [row for row in rows if row[0] != line["key"]["id"]]
            elif line["before"]:
                old_row = line["before"]["id"], line["before"]["v"]
                if old_row in rows:
                    rows.remove(old_row)
            if line["after"]:
                rows.append((line["after"]["id"], line["after"]["v"]))

    def read_lines(self, node: dict[str, Any]) -> str | None:
        """Apply some lines, and return the outcome if the snapshot has ended."""
        tables = "".join(f"&table={table}" for table in sorted(self.selected_tables))
        path = f"/v1/events?require_tables=false&from={self.position}{tables}"
        self.trace.append(f"resume on {node['id']} {tables}:")
        with closing(self.cluster.connect_http(node)) as client:
            line_count = self.random.choice([1, 2, 3, 5, 10, 17, 40])
            for line in map(json.loads, itertools.islice(client.send_request(path), line_count)):
                if error := line.get("error"):
                    if error["retryable"]:
                        return None
                    is_expected = self.has_keyless_tables and "no primary key" in error["message"]
                    assert_true(is_expected, str(error))
                    return "refused"
                self.trace[-1] += f" {line['op']}:{line['source'].get('table')}"
                self.apply_line(line)
                if "cursor" not in line:
                    self.position = line["token"]
                    return "complete"
                self.position = line[self.random.choice(["token", "cursor"])]
        return None

    def run_snapshot(self, nodes: list[dict[str, Any]]) -> str:
        self.execute_sql("DROP DATABASE IF EXISTS fuzz; CREATE DATABASE fuzz")
        for table in self.random.sample(TABLES, 5):
            self.create_table(table)
        outcome = None
        while not outcome:
            for _ in range(self.random.choice([0, 0, 1, 2, 4])):
                self.change_tables()
            if not IS_CONTROL and self.random.random() < 0.1:
                self.selected_tables.add(self.random.choice(TABLES))
            # A rename after the snapshot's end sends no rows, so the copy must have applied it.
            marker_id, node = self.cluster.write_marker(self.connection), self.random.choice(nodes)
            with self.cluster.connect_mysql(node) as copy:
                while not copy.execute_sql(f"SELECT 1 FROM bars.markers WHERE id = {marker_id}"):
                    time.sleep(0.005)
            time.sleep(0.02)
            outcome = self.read_lines(node)
        if outcome == "complete":
            marker_id = self.cluster.write_marker(self.connection)
            for line in self.cluster.collect_events(node, self.position, marker_id)[0]:
                if f"fuzz.{line['source']['table']}" in self.selected_tables:
                    self.trace.append(f"after the end: {line['op']} {line.get('ddl')}")
                    self.apply_line(line)
            self.compare_tables()
        return outcome

    def compare_tables(self) -> None:
        for table in self.selected_tables:
            expected: Counter[tuple[int, ...]] = Counter()
            with suppress(MySqlError):
                rows = self.connection.execute_sql(f"SELECT id, v FROM {table}")
                expected.update(tuple(map(int, row)) for row in rows)
            actual = Counter(self.rows_by_table[table])
            assert_true(
                actual == expected,
                f"{table} lacks {len(expected - actual)} rows, has {len(actual - expected)} extra",
            )


def check_snapshots(cluster: Cluster) -> str:
    nodes = cluster.wait_for_nodes()
    seed, deadline = int(sys.argv[1]), time.monotonic() + float(sys.argv[2])
    outcomes: Counter[str] = Counter()
    violations = []
    with cluster.connect_mysql(nodes[0]) as connection:
        while time.monotonic() < deadline:
            trial = Trial(cluster, connection, seed)
            try:
                outcomes[trial.run_snapshot(nodes)] += 1
            except CheckFailure as failure:
                violations.append(f"seed {seed}: {failure}")
                print(violations[-1], *trial.trace, sep="\n  ")
            seed += 1
    print(dict(outcomes))
    assert_no_violations(violations)
    return f"{outcomes['complete']} copies equal SELECT"


run_check(check_snapshots)
