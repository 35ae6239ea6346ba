"""W3, W5: a crash just after a binlog rotation leaves the shard without a primary.

Trigger: while an XA COMMIT waits for its quorum, the node rotates its binlog.
The next file starts with DDL that quarantines its table. The primary's mysqld is killed when both
are on their way to the replicas. Two settings make rotations frequent and the stall long.

Failure: the checkpoint names only the new file, whose first transaction is not the next one after
the committed GTIDs. Recovery therefore commits nothing, the former primary applies the DDL from the
log, and all three copies quarantine the table.

Control (--control): consensus.retention_age has its default, so the binlog does not rotate.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_control import ClusterControl
from lib.harness import Cluster, run_check, signal_processes

RECOVERY_TIMEOUT_S = 30  # The leader waits for an exact copy without a timeout.


def check_recovery(cluster: Cluster) -> str:
    retention_age = "7d" if "--control" in sys.argv else "3s"
    settings = {"consensus": {"election_timeout": "5s", "retention_age": retention_age}}
    with ClusterControl(cluster, settings) as control, ThreadPoolExecutor() as executor:
        primary = control.nodes[control.wait_for_shard()[0]]
        writer, migrator = cluster.connect_mysql(primary), cluster.connect_mysql(primary)
        writer.execute_sql(
            """
            USE bars; CREATE TABLE notes (quantity INT); INSERT INTO notes VALUES (1);
            XA START 'x'; INSERT INTO markers VALUES (0); XA END 'x'; XA PREPARE 'x'"""
        )
        mysql_pids = control.get_mysql_pids(primary["id"])
        directory = control.get_data_directory(primary["id"]) / "mysql"
        print("binlog files before:", (directory / "binlog.index").read_text().split())
        control.set_blocked(True, primary["id"])
        executor.submit(writer.execute_sql, "XA COMMIT 'x'")
        time.sleep(1.8)
        executor.submit(migrator.execute_sql, "ALTER TABLE bars.notes ADD id SERIAL")
        time.sleep(1)
        signal_processes(mysql_pids, signal.SIGKILL)
        print("binlog files after:", (directory / "binlog.index").read_text().split())
        control.set_blocked(False)
        time.sleep(2)
        try:
            control.wait_for_shard(0, RECOVERY_TIMEOUT_S)
        finally:
            print(*(control.get_status(name).get("detail") for name in control.nodes), sep="\n")
    return "the shard recovered without an operator"


run_check(check_recovery)
