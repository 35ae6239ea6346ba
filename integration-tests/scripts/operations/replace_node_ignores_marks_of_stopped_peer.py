"""B1, U8: `replace-node` retires the only exact copy if one quarantined peer's node is down.

Trigger: both replicas quarantine a table, and the primary's node is killed, with its disk
intact. One replica's node is silent for a few seconds, or restarts. The operator runs
`replace-node` for the former primary.

Failure: the command does not refuse, although docs/quarantine.md says so. A node that is down
reports no marks, so QuarantineCheck.mayBeOnlyExactCopy takes it for an exact copy.

With --control, no node is paused.
"""

import sys

from lib.harness import Cluster, assert_true, run_check, wait_until


def check_replacement(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    connection = cluster.connect_mysql(primary)
    connection.execute_sql(
        "USE bars; CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (2);"
        "SET div_precision_increment = 20;"
        "ALTER TABLE orders ADD COLUMN share DECIMAL(30, 20) DEFAULT (id / 3);"
        "BEGIN; SELECT id FROM orders FOR UPDATE; DO SLEEP(3)"
    )
    cluster.kill_node(primary)
    if "--control" not in sys.argv:
        cluster.pause_processes(replica["pid"])
    config_file = cluster.directory / "cluster.yaml"
    config = config_file.read_text()
    replacement = cluster.spawn_launcher("replace-node", "--node-id", primary["id"])
    wait_until(
        lambda: replacement.poll() is not None or config_file.read_text() != config, "replace-node"
    )
    cluster.resume_processes()
    states = [
        (node["id"], node["role"], node.get("quarantined_tables")) for node in cluster.get_nodes()
    ]
    assert_true(
        config_file.read_text() == config, f"replace-node retired {primary['id']}: {states}"
    )
    return f"replace-node refused {primary['id']}: {states}"


run_check(check_replacement)
