"""U13, W5, B1: one kill during a RENAME TABLE into another database replaces intact data.

Trigger: the primary's node is killed while `RENAME TABLE bars.old TO archive.moved` waits for its
acknowledgment. With --quarantine, the replicas have quarantined another table at that time.

Failure: the node clones a peer. With --quarantine, it was the only copy without marks, so the shard
has no primary until `force-promote`, and the confirmed row is only in `mysql-preserved`. InnoDB
logs MY-012351 for the moved file before its DDL recovery moves it back, and
MysqlLauncher.startOnData takes that warning for a damaged tablespace.

With --control, the table is renamed within its database.
"""

import sys
import time
from contextlib import suppress

from lib.harness import Cluster, assert_true, run_check, start_thread, wait_until
from lib.mysql_client import Connection
from shard_state import require_primary

TARGET_DATABASE = "bars" if "--control" in sys.argv else "archive"
SCHEMA_SQL = """
    CREATE DATABASE archive; USE bars; CREATE TABLE old (id INT PRIMARY KEY);
    CREATE TABLE orders (id INT PRIMARY KEY, status TEXT);
    CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id));
    CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;
      INSERT INTO orders VALUES (1, ''); END;
    INSERT INTO orders VALUES (1, 'NEW')"""
# MySQL omits the UPDATE from its binlog, and the table lock blocks the repair.
UNLOGGED_UPDATE_SQL = """
    SET autocommit = 0; LOCK TABLES orders WRITE; UPDATE orders SET status = 'PAID';
    CALL insert_duplicate(); INSERT INTO orders VALUES (2, 'NEW'); COMMIT"""


def rename_table(connection: Connection) -> None:
    with suppress(OSError):
        connection.execute_sql(f"RENAME TABLE bars.old TO {TARGET_DATABASE}.moved")


def check_recovery(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    writer, migrator = cluster.connect_mysql(primary), cluster.connect_mysql(primary)
    writer.execute_sql(SCHEMA_SQL)
    if "--quarantine" in sys.argv:
        writer.execute_sql(UNLOGGED_UPDATE_SQL)
    time.sleep(1)
    cluster.pause_processes(primary["pid"])
    start_thread(rename_table, migrator)
    moved_file = cluster.get_data_directory(primary) / "mysql" / TARGET_DATABASE / "moved.ibd"
    wait_until(moved_file.exists, f"the file {moved_file}")
    time.sleep(0.2)
    cluster.kill_node(primary)
    cluster.spawn_command("start")
    time.sleep(3)
    require_primary(cluster, 120, "the kill")
    log_lines = (cluster.directory / "logs" / f"{primary['id']}.log").read_text().splitlines()
    clone_lines = [line for line in log_lines if ": cloning " in line]
    assert_true(not clone_lines, f"the kill caused a clone: {clone_lines}")
    return "the former primary recovered without a clone"


run_check(check_recovery)
