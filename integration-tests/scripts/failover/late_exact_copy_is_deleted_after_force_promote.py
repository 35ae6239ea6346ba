"""B1, Q6, Q7: a former primary that returns late after `force-promote` deletes its saved writes.

Trigger: MySQL omits a confirmed UPDATE from its binlog, so both replicas quarantine the table. The
primary's node is killed before the repair, and the operator runs `force-promote`. The former
primary returns with its disk after retention has passed its position.

Failure: it clones a peer and deletes its data, the only copy of that UPDATE. There is neither an
undecided key nor `mysql-preserved`. It never applies the AcceptedLoss record, and the donor has
dropped its marks, so PeerClone.mustPreserveData returns false.

With --control, it returns within the retention, and keeps its row as an undecided key.
"""

import sys
import time

from cluster_control import ClusterControl
from lib.harness import Cluster, assert_true, run_check, wait_until

SETTINGS = {"consensus": {"segment_bytes": "256KiB", "retention_bytes": "2MiB"}}
LATER_WRITE_COUNT = 0 if "--control" in sys.argv else 100
QUERY = "SELECT status FROM bars.orders WHERE id = 1"
UNLOGGED_UPDATE_SQL = """
    USE bars; CREATE TABLE orders (id INT PRIMARY KEY, status TEXT);
    CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id));
    CREATE TABLE documents (id INT PRIMARY KEY, body LONGTEXT);
    CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;
      INSERT INTO orders VALUES (1, ''); END;
    INSERT INTO orders VALUES (1, 'NEW');
    SET autocommit = 0; LOCK TABLES orders WRITE; UPDATE orders SET status = 'PAID';
    CALL insert_duplicate(); INSERT INTO orders VALUES (2, 'NEW'); COMMIT"""


def check_former_primary(cluster: Cluster) -> str:
    with ClusterControl(cluster, SETTINGS) as control:
        former_id, forced_id, _ = control.wait_for_shard()
        former, forced = control.nodes[former_id], control.nodes[forced_id]
        with cluster.connect_mysql(former) as writer:  # Its table lock blocks the repair.
            writer.execute_sql(UNLOGGED_UPDATE_SQL)
            wait_until(lambda: control.get_status(forced_id)["quarantined_tables"], "a quarantine")
            control.kill_process(former_id)
        time.sleep(2)
        cluster.run_launcher("force-promote", "--node-id", forced_id, "--accept-data-loss")
        assert cluster.run_sql(forced, QUERY) == [(b"NEW",)], "MySQL logged the UPDATE"
        for row_id in range(LATER_WRITE_COUNT):
            cluster.run_sql(
                forced, f"INSERT INTO bars.documents VALUES ({row_id}, REPEAT('x', 100000))"
            )
        time.sleep(8)
        control.start_node(former_id)
        control.wait_for_shard()
        time.sleep(5)
        rows = cluster.run_sql(former, QUERY)
        saved_paths = [
            *cluster.directory.glob("data/*/mysql-preserved*"),
            *cluster.directory.glob("data/*/repairs/*"),
        ]
        assert_true(
            rows == [(b"PAID",)] or saved_paths,
            f"{former_id} had the status PAID, now has {rows}, and nothing was preserved",
        )
    return "the former primary keeps its confirmed UPDATE"


run_check(check_former_primary)
