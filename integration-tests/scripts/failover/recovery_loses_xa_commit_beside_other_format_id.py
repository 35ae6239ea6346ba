"""B1, B3, B5, B8, W3: crash recovery records the GTID of a confirmed XA COMMIT and drops its rows.

Trigger: two transaction managers use different formatIDs. One XA COMMIT of each is in progress at
the same time, and both are confirmed. The primary's mysqld then gets SIGKILL within a second.

Failure: the former primary serves without a quarantine, but lacks a confirmed row, also in token
reads. A switchover to it succeeds. RecoveryBinlog leaves both commits to MySQL's recovery, whose
xid_t::operator< is no ordering across formatIDs, so it does not find one of them. It records the
GTID regardless, and XaFence.discardPreparedTransactions rolls the transaction back. Large one-phase
commits are lost too, because RecoveryPoint.commitOnePhaseTransactions ignores error 1397.

With --control, both xids have the same formatID.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import Cluster, assert_true, run_check, signal_processes

XIDS = "'shipping', 'b', 1", f"'billing', 'b', {1 if '--control' in sys.argv else 131077}"
ATTEMPT_COUNT = 3  # InnoDB can flush the commits before the kill.


def commit_together(cluster: Cluster, primary: dict) -> None:
    """Return once both commits are confirmed. A stall of 200 ms makes them overlap."""
    connections = [cluster.connect_mysql(primary) for _ in XIDS]
    with ThreadPoolExecutor() as executor:
        cluster.pause_processes(primary["pid"])
        futures = [
            executor.submit(connection.execute_sql, f"XA COMMIT {xid}")
            for connection, xid in zip(connections, XIDS)
        ]
        time.sleep(0.2)
        cluster.resume_processes()
    for future in futures:
        future.result()


def check_recovery(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    cluster.run_sql(primary, "CREATE TABLE bars.orders (id INT PRIMARY KEY, day INT, KEY (day))")
    for attempt in range(ATTEMPT_COUNT):
        row_ids = [2 * attempt, 2 * attempt + 1]
        for xid, row_id in zip(XIDS, row_ids):
            cluster.run_sql(
                primary,
                f"XA START {xid}; INSERT INTO bars.orders VALUES ({row_id}, {attempt});"
                f"XA END {xid}; XA PREPARE {xid}",
            )
        commit_together(cluster, primary)
        signal_processes([primary["mysql_pid"]], signal.SIGKILL)
        time.sleep(2)
        token = cluster.wait_for_copies()[1]
        reply = cluster.request_with_retries(
            primary, "/v1/read", token=token, table="bars.orders", where={"day": attempt}
        )
        read_ids = [row["id"] for row in reply["rows"]]
        exit_status = cluster.spawn_launcher(
            "switchover", "--shard", 0, "--to", primary["id"]
        ).wait()
        rows = cluster.run_sql(primary, f"SELECT id FROM bars.orders WHERE day = {attempt}")
        selected_ids = [int(row_id) for (row_id,) in rows]
        assert_true(
            read_ids == selected_ids == row_ids,
            f"orders {row_ids} were confirmed, but a token read on {primary['id']} gave {read_ids};"
            f" a switchover to it exited with {exit_status}, and it then had {selected_ids}",
        )
        primary = cluster.wait_for_nodes()[0]
    return f"the former primary had all confirmed rows after each of {ATTEMPT_COUNT} kills"


run_check(check_recovery)
