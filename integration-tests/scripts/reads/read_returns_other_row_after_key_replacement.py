"""A read-back returns another row after DDL gave the key's name to another column.

Promises: R12 (a replaced or renamed key gives KEY_MISMATCH), B3, J6 and P5.

Trigger: a migration replaces the primary key `id` with `new_id`, renames `id` to `legacy_id`,
and renames `new_id` to `id`. A consumer then reads back an earlier event. With --control,
`new_id` keeps its name.

Failure: the read of the unpaid order's key returns the paid order with status 200, on each
copy.
"""

import sys

from lib.harness import Cluster, assert_no_violations, run_check

IS_CONTROL = "--control" in sys.argv


def check_reads(cluster: Cluster) -> str:
    with cluster.connect_mysql(cluster.wait_for_nodes()[0]) as connection:
        connection.execute_sql(
            "CREATE TABLE bars.orders (id INT PRIMARY KEY, new_id BIGINT NOT NULL, status TEXT); "
            "INSERT bars.orders VALUES (7, 8, 'UNPAID'), (9, 7, 'PAID'); "
            "ALTER TABLE bars.orders DROP PRIMARY KEY, ADD PRIMARY KEY (new_id); "
            "ALTER TABLE bars.orders RENAME COLUMN id TO legacy_id"
        )
        if not IS_CONTROL:
            connection.execute_sql("ALTER TABLE bars.orders RENAME COLUMN new_id TO id")
        marker_id = cluster.write_marker(connection)
    nodes, _ = cluster.wait_for_copies()
    events, _ = cluster.collect_events(nodes[1], "earliest", marker_id)
    event = next(event for event in events if event["op"] == "c")
    request = {"token": event["token"], "table": "bars.orders", "keys": [event["key"]]}
    violations = []
    for node in nodes:
        status, reply = cluster.connect_http(node).request_json("/v1/read", request)
        if status == 200 and (reply["rows"][0] or {}).get("status") != "UNPAID":
            violations.append(f"{node['id']}: the read of {event['after']} gave {reply['rows']}")
    assert_no_violations(violations)
    return f"the last read gave {status} {reply}"


run_check(check_reads)
