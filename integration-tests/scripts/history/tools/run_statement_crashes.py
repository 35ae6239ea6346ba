"""Kills the primary's mysqld at uncommon statements, and checks B1, W3, W5, D1 and U13.

Usage: run_statement_crashes.py [--moment last|confirmed|waiting] [--statements REGEX]. The kill
follows all statements, follows each confirmation, or comes while each statement waits for its
quorum. The shard must recover without a clone, and `check` must pass. --control omits the kill.
"""

import argparse
import re
import signal
import time
from contextlib import suppress

from cluster_control import ClusterControl
from lib.harness import Cluster, assert_no_violations, run_check, signal_processes, start_thread
from lib.mysql_client import MySqlError

SCHEMA_SQL = """
    USE bars; CREATE TABLE a (id INT PRIMARY KEY AUTO_INCREMENT, v INT, s TEXT, KEY (v));
    CREATE TABLE b LIKE a; CREATE TABLE p LIKE a; CREATE TABLE h LIKE a; CREATE TABLE f LIKE a;
    ALTER TABLE p PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10),
      PARTITION p1 VALUES LESS THAN (20), PARTITION p2 VALUES LESS THAN (30));
    ALTER TABLE h PARTITION BY HASH (id) PARTITIONS 4;
    INSERT INTO a VALUES (1, 1, 'a'); INSERT INTO b VALUES (2, 2, 'b');
    INSERT INTO p VALUES (3, 3, 'p'), (13, 3, 'p'), (23, 3, 'p'); INSERT INTO h SELECT * FROM p;
    INSERT INTO f SELECT * FROM p; CREATE VIEW w AS SELECT * FROM a; CREATE PROCEDURE r() DO 1;
    CREATE TRIGGER g BEFORE INSERT ON h FOR EACH ROW DO 1;
    CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1;
    CREATE DATABASE other; CREATE TABLE other.a LIKE a; CREATE VIEW x AS SELECT * FROM other.a"""
STATEMENTS = [
    "ALTER TABLE p EXCHANGE PARTITION p0 WITH TABLE a",
    "RENAME TABLE a TO c, b TO a, c TO b",
    "ALTER TABLE p TRUNCATE PARTITION p1",
    "ALTER TABLE p DROP PARTITION p2",
    "ALTER TABLE h COALESCE PARTITION 1",
    "ALTER TABLE h ADD PARTITION PARTITIONS 2",
    "ALTER TABLE p REBUILD PARTITION p0",
    "ALTER TABLE p OPTIMIZE PARTITION p0",
    "ALTER TABLE p ANALYZE PARTITION p0",
    "ALTER TABLE p REPAIR PARTITION p0",
    "ALTER TABLE p REMOVE PARTITIONING",
    "ALTER TABLE f ADD FULLTEXT (s)",
    "UPDATE f SET v = v + 1, s = CONCAT(s, ' word')",
    "INSERT INTO f (v, s) VALUES (1, 'other words')",
    "XA START 'x'; INSERT INTO f (v, s) VALUES (1, 'words'); XA END 'x'; XA PREPARE 'x'",
    "XA COMMIT 'x'",
    "XA START 'y'; INSERT INTO f (v, s) VALUES (1, 'words'); XA END 'y'; XA COMMIT 'y' ONE PHASE",
    "CREATE TABLE n (FULLTEXT (s)) SELECT * FROM f",
    "CREATE TABLE m SELECT * FROM f WHERE FALSE",
    "TRUNCATE n",
    "DROP DATABASE other",
    "CREATE DATABASE other",
    "ALTER DATABASE other READ ONLY = 1",
    "ALTER DATABASE bars CHARACTER SET utf8mb4",
    "ANALYZE TABLE a UPDATE HISTOGRAM ON v",
    "ANALYZE TABLE a DROP HISTOGRAM ON v",
    "ANALYZE TABLE b DROP HISTOGRAM ON v",
    "ALTER TABLE a",
    "ALTER TABLE a RENAME TO a",
    "ALTER TABLE a ENABLE KEYS",
    "ALTER TABLE a AUTO_INCREMENT = 100",
    "ALTER TABLE a ADD KEY (v, id)",
    "ALTER TABLE b RENAME TO other_name",
    "CREATE OR REPLACE VIEW w AS SELECT id FROM a",
    "ALTER PROCEDURE r",
    "ALTER EVENT e ENABLE",
    "CREATE TABLE IF NOT EXISTS a (id INT)",
    "CREATE TABLE IF NOT EXISTS a LIKE h",
    "CREATE DATABASE IF NOT EXISTS bars",
    "CREATE PROCEDURE IF NOT EXISTS r() DO 2",
    "CREATE TRIGGER IF NOT EXISTS g BEFORE INSERT ON h FOR EACH ROW DO 2",
    "CREATE EVENT IF NOT EXISTS e ON SCHEDULE EVERY 2 DAY DO DO 2",
    "CREATE EVENT expired ON SCHEDULE AT '2001-01-01' DO DO 2",
    *(
        f"DROP {kind} IF EXISTS missing"
        for kind in ("VIEW", "TRIGGER", "EVENT", "FUNCTION", "PROCEDURE", "DATABASE")
    ),
    "ALTER USER CURRENT_USER() DEFAULT ROLE NONE",
]


def run_statement(cluster: Cluster, primary: dict, sql: str) -> None:
    try:
        cluster.run_sql(primary, f"USE bars; {sql}")
    except MySqlError as error:
        print(f"MySQL refuses {sql}: {error}")


def start_statement(control: ClusterControl, primary: dict, sql: str) -> None:
    """Return once sql waits for its quorum. Its log entry stays in the blocked proxies."""

    def execute_statement() -> None:
        with suppress(OSError):
            run_statement(control.cluster, primary, sql)

    with control.cluster.connect_mysql(primary) as connection:
        control.set_blocked(True, primary["id"])
        thread, deadline = start_thread(execute_statement), time.monotonic() + 0.6
        while thread.is_alive() and time.monotonic() < deadline:
            if "semi-sync ACK" in str(connection.execute_sql("SHOW PROCESSLIST")):
                break
    time.sleep(0.2)


def check_crashes(cluster: Cluster) -> str:
    statements = list(filter(re.compile(options.statements).search, STATEMENTS))
    groups = [statements] if options.moment == "last" else [[sql] for sql in statements]
    violations, known_lines = [], set()

    def read_new_lines() -> list[str]:
        logs = "".join(path.read_text() for path in cluster.directory.glob("logs/*.log"))
        lines = sorted(set(logs.splitlines()) - known_lines)
        known_lines.update(lines)
        return lines

    with ClusterControl(cluster) as control:
        cluster.run_sql(control.nodes[control.wait_for_shard()[0]], SCHEMA_SQL)
        read_new_lines()
        for group in groups:
            print(time.strftime("%T"), group[-1])
            primary = control.nodes[control.wait_for_shard()[0]]
            if options.moment == "waiting":
                start_statement(control, primary, group[0])
            else:
                for sql in group:
                    run_statement(cluster, primary, sql)
            if options.moment == "last":
                run_statement(cluster, primary, "CREATE TABLE last_commit (id INT)")
                time.sleep(2)
            if not options.control:
                signal_processes(control.get_mysql_pids(primary["id"]), signal.SIGKILL)
            control.set_blocked(False)
            time.sleep(1)
            control.wait_for_shard(0, 45)
            lines = read_new_lines()
            if any(re.search("cloning|Quarantined", line) for line in lines):
                print(*(line for line in lines if re.search("WARN (?!Peer)|ERROR", line)), sep="\n")
            if any("cloning" in line for line in lines):
                violations.append(f"a node cloned after {group[-1]}")
        if cluster.spawn_launcher("check").wait() != 0:
            violations.append("`check` failed")
    assert_no_violations(violations)
    return f"no violation in {len(statements)} statements"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--moment", choices=["last", "confirmed", "waiting"], default="last")
parser.add_argument("--statements", default="", help="a regular expression for their text")
parser.add_argument("--control", action="store_true", help="kill no process")
options = parser.parse_args()
run_check(check_crashes)
