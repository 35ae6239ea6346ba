"""W5, B1: one kill leaves no primary if the binlog rotated while an XA COMMIT awaited its quorum.

Trigger: the Raft links stall for a few seconds. An XA COMMIT waits, the node rotates the binlog,
and an INSERT that quarantines its table follows. The primary's mysqld gets SIGKILL, and the links
deliver both transactions.

Failure: the recovery reads only the new file, whose first transaction is not the next one in the
log, and so rolls the INSERT back. All three copies quarantine its table, and the shard takes no
writes until `force-promote --accept-data-loss`.

With --control, the retention is too long to cause a rotation.
"""

import signal
import sys
import time
from contextlib import suppress

from cluster_control import ClusterControl
from lib.harness import Cluster, run_check, signal_processes, start_thread
from lib.mysql_client import MySqlError
from shard_state import require_primary

RETENTION_AGE = "1h" if "--control" in sys.argv else "16s"
SETTINGS = {"consensus": {"election_timeout": "10s", "retention_age": RETENTION_AGE}}
PREPARE_SQL = """
    USE bars; CREATE TABLE notes (id INT PRIMARY KEY);
    CREATE TABLE shares (id INT PRIMARY KEY, share DECIMAL(30, 20) AS (id / 3) STORED, KEY (share));
    XA START 'a'; INSERT INTO notes VALUES (1); XA END 'a'; XA PREPARE 'a'"""
INEXACT_SQL = "SET div_precision_increment = 20; INSERT INTO bars.shares (id) VALUES (1)"


def check_recovery(cluster: Cluster) -> str:
    with ClusterControl(cluster, SETTINGS) as control:
        primary_id = control.wait_for_shard()[0]
        primary = control.nodes[primary_id]

        def write_until_kill(sql: str) -> None:
            with suppress(OSError, MySqlError):
                cluster.run_sql(primary, sql)

        mysql_pids = control.get_mysql_pids(primary_id)
        index_file = control.get_data_directory(primary_id) / "mysql/binlog.index"
        cluster.run_sql(primary, PREPARE_SQL)
        control.set_blocked(True, primary_id)
        start_thread(write_until_kill, "XA COMMIT 'a'")
        first_name = index_file.read_text().split()[-1]
        time.sleep(5.5)
        start_thread(write_until_kill, INEXACT_SQL)
        time.sleep(1)
        print(f"The active binlog was {first_name}, and is {index_file.read_text().split()[-1]}")
        signal_processes(mysql_pids, signal.SIGSTOP)
        control.set_blocked(False, primary_id)
        time.sleep(1)
        signal_processes(mysql_pids, signal.SIGKILL)
        time.sleep(3)
        new_primary = require_primary(cluster, 60, "the kill")[0]
        rows = cluster.run_sql(new_primary, "SELECT * FROM bars.shares")
    return f"the shard recovered from the kill, with the rows {rows}"


run_check(check_recovery)
