"""A snapshot cursor whose position is retained fails with POSITION_EXPIRED at a keyless table.

Promises: E8 (POSITION_EXPIRED only when no copy retains the log after the token) and S4.

Trigger: no fault and no DDL. A snapshot lasts longer than the log's retention while it keeps up
with the log, and resumes once before it reaches a table without a primary key. With --control
that table has a primary key.

Failure: "the snapshot's start position N is no longer retained", on every copy and at every retry.
KeyRemovals.hasKeyedEvent searches the log from the snapshot's start, because the cursor does not
record how far an earlier scan has searched.
"""

import sys

from lib.harness import Cluster, assert_true, run_check, wait_until
from lib.streams import read_lines, restart_with_settings

KEY_CLAUSE = "PRIMARY KEY" if "--control" in sys.argv else ""
TABLES = "table=bars.orders&table=bars.visits"


def check_snapshot(cluster: Cluster) -> str:
    restart_with_settings(cluster, {"consensus": {"retention_age": "15s"}})
    values = ",".join(f"({row_id})" for row_id in range(1000))
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        f"CREATE TABLE bars.orders (id INT PRIMARY KEY); INSERT bars.orders VALUES {values};"
        f"CREATE TABLE bars.visits (id INT {KEY_CLAUSE}); INSERT bars.visits VALUES (1)",
    )
    nodes, _ = cluster.wait_for_copies()
    position = read_lines(cluster, nodes[1], f"{TABLES}&from=snapshot", bool)[0]["token"]
    cluster.run_sql(nodes[0], "INSERT bars.markers VALUES (0)")
    _, early_token = cluster.wait_for_copies()

    def consume_row_and_check_expiry() -> bool:
        nonlocal position
        with cluster.connect_mysql(nodes[0]) as connection:
            cluster.write_marker(connection)
        query = f"{TABLES}&from={position}"
        position = read_lines(cluster, nodes[1], query, lambda line: line["op"] == "r")[-1]["token"]
        path = f"/v1/events?from={early_token}"
        return all(cluster.connect_http(node).request_json(path)[0] == 410 for node in nodes)

    wait_until(consume_row_and_check_expiry, "the expiry of the snapshot's start", 120, 1)
    lines = read_lines(cluster, nodes[1], f"{TABLES}&from={position}")
    assert_true(
        "error" not in lines[-1],
        f"the retained cursor gave {len(lines) - 1} lines and then {lines[-1]}",
    )
    return "the resumed snapshot completed"


run_check(check_snapshot)
