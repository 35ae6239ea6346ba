"""Writes each table of table_shapes.py through each path, and checks B1, B3, W11, D2, D5 and Q1.

Usage: run_shape_matrix.py [--paths plain,xa,repair] [--shapes REGEX] [--mysql-option NAME=VALUE].
`xa` commits a prepared transaction after a switchover, and `repair` makes MySQL omit the rows from
its binlog. Afterwards the copies, their events, snapshots and reads must agree, without a clone, a
lasting quarantine or a failover. `--paths plain` is the control.
"""

import argparse
import json
import re
from collections import Counter

from cluster_control import ClusterControl
from lib.harness import CheckFailure, Cluster, assert_no_violations, assert_true, run_check
from lib.harness import wait_until
from lib.mysql_client import MySqlError
from lib.streams import read_lines
from table_shapes import SHAPES, Shape

SESSION_SQL = "SET sql_mode = 'ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO'"
# A trigger makes MySQL defer the table's rows, and the handled error then discards them.
OMISSION_SCHEMA_SQL = """
    CREATE TABLE counter (id INT PRIMARY KEY, n INT); INSERT INTO counter VALUES (1, 0);
    CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES counter (id));
    CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;
      INSERT INTO counter VALUES (1, 0); END"""


def format_insert(shape: Shape, index: int) -> str:
    return (
        f"INSERT INTO `{shape.table}` ({shape.columns}, n) VALUES ({shape.values[index]}, {index})"
    )


def create_table(cluster: Cluster, primary: dict, database: str, shape: Shape) -> None:
    statements = [
        f"{SESSION_SQL}; CREATE DATABASE {database}; USE {database}",
        f"CREATE TABLE `{shape.table}` ({shape.definition}, n INT) {shape.options}",
        format_insert(shape, 0),
        format_insert(shape, 1),
    ]
    if database.startswith("repair"):
        statements.append(OMISSION_SCHEMA_SQL)
        statements.extend(
            f"CREATE TRIGGER on_{action} AFTER {action} ON `{shape.table}` FOR EACH ROW"
            " SET @child_count = (SELECT COUNT(*) FROM child)"
            for action in ("INSERT", "UPDATE", "DELETE")
        )
    cluster.run_sql(primary, "; ".join(statements))


def format_writes(path: str, database: str, shape: Shape) -> str:
    writes = [
        f"UPDATE `{shape.table}` SET n = 7 WHERE n = 0",
        f"DELETE FROM `{shape.table}` WHERE n = 1",
        format_insert(shape, 2),
    ]
    if path == "xa":
        writes = [f"XA START '{database}'", *writes]
        writes += [f"XA END '{database}'", f"XA PREPARE '{database}'"]
    elif path == "repair":
        writes = [
            f"SET autocommit = 0; LOCK TABLES `{shape.table}` WRITE, counter WRITE; {sql};"
            " CALL insert_duplicate(); UPDATE counter SET n = n + 1; COMMIT; UNLOCK TABLES"
            for sql in writes
        ]
    return "; ".join([SESSION_SQL, f"USE {database}", *writes])


def check_table(cluster: Cluster, nodes: list, token: str, events: list, database: str,
                shape: Shape) -> None:
    copies = [
        Counter(cluster.run_sql(node, f"SELECT * FROM {database}.`{shape.table}`"))
        for node in nodes
    ]
    assert_true(copies[0] == copies[1] == copies[2], "SELECT differs between the copies")
    assert_true(sorted(row[-1] for row in copies[0]) == [b"2", b"7"], "a write is missing")
    mirror, keys = Counter(), []
    for event in events:
        source = event["source"]
        if (source["db"], source["table"]) == (database, shape.table) and len(event["op"]) == 1:
            mirror[json.dumps(event["before"])] -= 1
            mirror[json.dumps(event["after"])] += 1
            keys += [event["key"]] if event["key"] else []
    del mirror["null"]
    for node in nodes:
        lines = read_lines(cluster, node, f"shard=0&from=snapshot&table={database}.*")
        assert_true("error" not in lines[-1], f"the snapshot failed: {lines[-1]}")
        lines = [
            line for line in lines if line["op"] == "r" and line["source"]["table"] == shape.table
        ]
        rows = Counter(json.dumps(line["after"]) for line in lines)
        assert_true(rows == mirror, f"snapshot {str(rows)[:300]}, events {str(mirror)[:400]}")
        for key in keys:
            reply = cluster.request_with_retries(
                node, "/v1/read", token=token, table=f"{database}.{shape.table}", keys=[key]
            )
            expected_rows = [line["after"] for line in lines if line["key"] == key] or [None]
            assert_true(reply["rows"] == expected_rows, f"{key} gives {str(reply)[:300]}")


def run_path(cluster: Cluster, control: ClusterControl, path: str) -> list[str]:
    nodes, start_token = cluster.wait_for_copies()
    shapes, violations = {}, []
    for name in filter(re.compile(options.shapes).search, SHAPES):
        database = f"{path}_{name}"
        try:
            create_table(cluster, nodes[0], database, SHAPES[name])
            cluster.run_sql(nodes[0], format_writes(path, database, SHAPES[name]))
            shapes[database] = SHAPES[name]
        except MySqlError as error:
            print(f"MySQL refuses {database}: {error}")
    if path == "xa":
        cluster.run_launcher("switchover", "--shard", 0)
        nodes = [control.nodes[node_id] for node_id in control.wait_for_shard(0, 30)]
        cluster.run_sql(nodes[0], "; ".join(f"XA COMMIT '{database}'" for database in shapes))
    with cluster.connect_mysql(nodes[0]) as connection:
        marker_id = cluster.write_marker(connection)
    marker_sql = f"SELECT 1 FROM bars.markers WHERE id = {marker_id}"
    wait_until(lambda: all(cluster.run_sql(node, marker_sql) for node in nodes), "the appliers")

    def list_quarantined_tables() -> list[str]:
        statuses = map(control.get_status, control.nodes)
        return sorted({name for status in statuses for name in status["quarantined_tables"]})

    try:
        wait_until(lambda: not list_quarantined_tables(), "the repairs", options.timeout_s, 0.5)
    except CheckFailure as failure:
        raise CheckFailure(f"{failure} of {list_quarantined_tables()}") from None
    final_nodes, token = cluster.wait_for_copies()
    assert_true(final_nodes[0]["id"] == nodes[0]["id"], f"path {path} caused a failover")
    with cluster.connect_mysql(nodes[0]) as connection:
        events, _ = cluster.collect_events(nodes[1], start_token, cluster.write_marker(connection))
    for database, shape in shapes.items():
        try:
            check_table(cluster, nodes, token, events, database, shape)
        except (CheckFailure, MySqlError) as failure:
            violations.append(f"{database}: {failure}")
    print(f"{path}: {len(shapes)} tables", *violations, sep="\n  ")
    return violations


def check_shapes(cluster: Cluster) -> str:
    mysql_options = dict(option.split("=", 1) for option in options.mysql_option)
    with ClusterControl(cluster, None, mysql_options) as control:
        cluster.wait_for_nodes = lambda shard: [
            control.nodes[node_id] for node_id in control.wait_for_shard(shard)
        ]
        try:
            violations = sum((run_path(cluster, control, path) for path in options.paths), [])
            if cluster.spawn_launcher("check").wait() != 0:
                violations.append("`check` failed")
        finally:
            logs = "".join(path.read_text() for path in cluster.directory.glob("logs/*.log"))
            pattern = r"(?:WARN|ERROR) (?!.*(?:Repaired|Quarantined|PeerLink)).{0,400}"
            warnings = re.findall(pattern, logs)
            print(*list(dict.fromkeys(warnings))[-40:], sep="\n")
        assert_no_violations(violations)
    return "no violation"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--paths", type=lambda text: text.split(","), default="plain,xa,repair")
parser.add_argument("--shapes", default="", help="a regular expression for their names")
parser.add_argument("--timeout-s", type=int, default=120, help="for all repairs together")
parser.add_argument("--mysql-option", action="append", default=[], metavar="NAME=VALUE")
options = parser.parse_args()
run_check(check_shapes)
