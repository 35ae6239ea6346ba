"""B3, R12: an upgraded replica returns another row for a token before the retained log.

Trigger, no fault: the primary runs NEW_CHECKOUT and logs a key replacement while the replicas
still run OLD_CHECKOUT (80b3936). They are upgraded, and retention later deletes the statement.

Failure: the replicas return the paid order for the key of the unpaid one, and the primary gives
KEY_MISMATCH.

With --control, the statement runs after all nodes are upgraded.
"""

import argparse
from pathlib import Path

from lib import harness
from lib.harness import Cluster, assert_no_violations, run_check, wait_until
from mysql_series import stop_node

SETTINGS = "settings:\n  consensus:\n    segment_bytes: 64KiB\n    retention_age: %s\n"
# The inserts fill log segments, so that each node writes a checkpoint.
MIGRATION = "ALTER TABLE bars.orders DROP id, CHANGE new_id id INT PRIMARY KEY" + (
    "; INSERT bars.files (content) VALUES (REPEAT('x', 30000))" * 12
)


def restart_with_retention(cluster: Cluster, retention_age: str) -> None:
    cluster.run_command("stop")
    config_file = cluster.directory / "cluster.yaml"
    text = config_file.read_text().replace("settings: {}\n", "").replace(SETTINGS % "7d", "")
    config_file.write_text(text + SETTINGS % retention_age)
    cluster.run_command("start")


def upgrade_node(cluster: Cluster, node: dict) -> None:
    stop_node(node)
    harness.LAUNCHER = str(options.new_checkout.resolve() / "bin" / "tidemark")
    cluster.run_command("start")
    cluster.wait_for_copies()


def check_reads(cluster: Cluster) -> str:
    restart_with_retention(cluster, "7d")
    old_primary, new_primary, replica = cluster.wait_for_nodes()
    cluster.run_sql(
        old_primary,
        "CREATE TABLE bars.files (id SERIAL, content TEXT);"
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, label TEXT, new_id INT NOT NULL);"
        "INSERT bars.orders VALUES (1, 'paid', 2), (2, 'unpaid', 3)",
    )
    _, token = cluster.wait_for_copies()
    upgrade_node(cluster, new_primary)
    cluster.run_launcher("switchover", "--shard", 0, "--to", new_primary["id"])
    if not options.control:
        cluster.run_sql(cluster.wait_for_nodes()[0], MIGRATION)
    cluster.wait_for_copies()
    upgrade_node(cluster, replica)
    upgrade_node(cluster, old_primary)
    if options.control:
        cluster.run_sql(cluster.wait_for_nodes()[0], MIGRATION)
    nodes, later_token = cluster.wait_for_copies()
    cluster.run_sql(nodes[0], "INSERT bars.markers VALUES (1)")
    restart_with_retention(cluster, "3s")
    request, violations = {"token": token, "table": "bars.orders", "keys": [{"id": 2}]}, []
    events_path = f"/v1/events?from={later_token}"
    for node in cluster.wait_for_copies()[0]:
        wait_until(
            lambda: cluster.connect_http(node).request_json(events_path)[0] == 410,
            f"the expiry of the statement on {node['id']}",
            interval_s=1,
        )
        status, reply = cluster.connect_http(node).request_json("/v1/read", request)
        if status != 400 or reply["error"]["code"] != "KEY_MISMATCH":
            violations.append(f"{node['id']} returned {reply} for the unpaid order")
    assert_no_violations(violations)
    return "all copies gave KEY_MISMATCH"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("old_checkout", type=Path)
parser.add_argument("new_checkout", type=Path)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
harness.LAUNCHER = str(options.old_checkout.resolve() / "bin" / "tidemark")
run_check(check_reads)
