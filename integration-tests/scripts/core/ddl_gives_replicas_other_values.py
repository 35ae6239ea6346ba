"""B1, B3, D2, D10, D12: replicas answer token reads with values that the primary never had.

Usage: ddl_gives_replicas_other_values.py [CASE ...]. No case has a fault.

- copied_rows: CREATE TABLE ... SELECT fills a stored column that depends on the time zone. MySQL
  logs the statement before it uses the zone, and TransactionAnnotator.describeDdl adds none.
- time_to_date, time_default: ALTER TABLE adds the current date to a TIME, in a session whose date
  is not that of UTC. MySQL logs no time_zone for it, nor does TransactionAnnotator.describeDdl.
- time_index: an insert does that for an indexed stored column. See
  SessionDependencies.dependsOnTimeZone.
- padding, rounding: a session sets old_alter_table, and converts a column that the applier changes
  in place. WriterInspector.assessDdl compares that variable only for a table with expressions.
- numbering: ALTER TABLE widens an AUTO_INCREMENT column that holds NULL, after a rolled-back
  insert. WriterInspector.assessDdl assumes that such a column gets no new numbers.
- prepared: the character set changes between PREPARE and EXECUTE of ALTER TABLE. MySQL logs the
  later one.

Failure: no table is quarantined, and a switchover makes the replicas' values the primary's.

Control (--control): each case omits its SET or UPDATE statement.
"""

import sys
import time

from lib.harness import Cluster, assert_no_violations, run_check

TIME_ZONE_SQL = f"SET time_zone = '{'+13:00' if time.gmtime().tm_hour >= 11 else '-12:00'}'"
# The definition of the column `v`, the setup, the trigger and the statement of each case.
CASES = {
    "copied_rows": (
        "TIMESTAMP",
        "INSERT INTO t VALUES (1, '2020-01-01 20:00'); RENAME TABLE t TO s",
        "SET time_zone = '+08:00'",
        "CREATE TABLE t (PRIMARY KEY (id), w DATE AS (DATE(v)) STORED) SELECT * FROM s",
    ),
    "time_to_date": (
        "TIME", "INSERT INTO t VALUES (1, '10:00')", TIME_ZONE_SQL, "ALTER TABLE t MODIFY v DATE"
    ),
    "time_default": (
        "TIME",
        "INSERT INTO t VALUES (1, '10:00')",
        TIME_ZONE_SQL,
        "ALTER TABLE t ADD w CHAR(19) DEFAULT (TIMESTAMP(v))",
    ),
    "time_index": (
        "TIME",
        "ALTER TABLE t ADD w DATE AS (v) STORED, ADD KEY (w)",
        TIME_ZONE_SQL,
        "INSERT INTO t (id, v) VALUES (1, '10:00')",
    ),
    "padding": (
        "CHAR(4) CHARACTER SET latin1",
        "INSERT INTO t VALUES (1, 'a')",
        "SET old_alter_table = ON",
        "ALTER TABLE t MODIFY v BINARY(4)",
    ),
    "rounding": (
        "DOUBLE(9, 3)",
        "INSERT INTO t VALUES (1, 1.234)",
        "SET old_alter_table = ON",
        "ALTER TABLE t MODIFY v DOUBLE(9, 1)",
    ),
    "numbering": (
        "INT AUTO_INCREMENT NULL UNIQUE",
        "INSERT INTO t VALUES (1, 1); BEGIN; INSERT INTO t VALUES (2, 2); ROLLBACK",
        "UPDATE t SET v = NULL",
        "ALTER TABLE t MODIFY v BIGINT AUTO_INCREMENT",
    ),
    "prepared": (
        "INT",
        "INSERT INTO t VALUES (1, 1); PREPARE s FROM 'ALTER TABLE t ADD w CHAR(9) DEFAULT \"é\"'",
        "SET NAMES latin1",
        "EXECUTE s",
    ),
}


def check_reads(cluster: Cluster) -> str:
    names = [name for name in CASES if name in sys.argv] or list(CASES)
    primary, violations = cluster.wait_for_nodes()[0], []
    for name in names:
        definition, setup_sql, trigger_sql, sql = CASES[name]
        cluster.run_sql(
            primary,
            f"""
            CREATE DATABASE {name}; USE {name}; CREATE TABLE t (id INT PRIMARY KEY, v {definition});
            {setup_sql}; {'DO 0' if '--control' in sys.argv else trigger_sql}; {sql}""",
        )
        cluster.run_sql(primary, f"ALTER TABLE {name}.t COMMENT 'evicts the cached rows'")
    nodes, token = cluster.wait_for_copies()

    def read_rows(node: dict) -> dict[str, list]:
        return {
            name: cluster.request_with_retries(
                node, "/v1/read", token=token, table=f"{name}.t", keys=[{"id": 1}]
            )["rows"]
            for name in names
        }

    expected_rows, replica_rows = read_rows(nodes[0]), read_rows(nodes[1])
    cluster.spawn_launcher("switchover", "--shard", 0).wait()
    final_rows = read_rows(cluster.wait_for_primary(30))
    for name in names:
        if not expected_rows[name] == replica_rows[name] == final_rows[name]:
            violations.append(
                f"{name}: the primary answered {expected_rows[name]}, a replica"
                f" {replica_rows[name]}, and the primary after a switchover {final_rows[name]}"
            )
    assert_no_violations(violations)
    return "all copies answer with the primary's rows"


run_check(check_reads)
