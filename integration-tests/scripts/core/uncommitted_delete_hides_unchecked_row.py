"""B3, B1, D9: a token read returns a confirmed row, which survives the loss of one copy.

Trigger: a session inserts a child with foreign_key_checks = 0 between another's cascading delete
and its commit. During that commit, a third session has deleted the child, and later rolls back.

Failure: the primary's READ UNCOMMITTED lookup misses the child, so no table is quarantined. The
replicas' cascade deletes it, their token reads give null, and a failover loses it.

With --control, the third session rolls back before the commit.
"""

import sys

from lib.harness import Cluster, assert_no_violations, assert_true, run_check


def check_unchecked_row(cluster: Cluster) -> str:
    primary, *replicas = cluster.wait_for_nodes()
    cluster.run_sql(
        primary,
        "USE bars; CREATE TABLE orders (id INT PRIMARY KEY); "
        "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, "
        "FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE); "
        "INSERT orders VALUES (1); INSERT items VALUES (20, 1)",
    )
    cluster.wait_for_copies()
    with cluster.connect_mysql(primary) as cascading, cluster.connect_mysql(primary) as aborting:
        cascading.execute_sql("BEGIN; DELETE FROM bars.orders WHERE id = 1")
        cluster.run_sql(primary, "SET foreign_key_checks = 0; INSERT bars.items VALUES (10, 1)")
        aborting.execute_sql("BEGIN; DELETE FROM bars.items WHERE id = 10")
        if "--control" in sys.argv:
            aborting.execute_sql("ROLLBACK")
        cascading.execute_sql("COMMIT")
        aborting.execute_sql("ROLLBACK")
    query = "SELECT id FROM bars.items WHERE id = 10"
    assert_true(cluster.run_sql(primary, query), "the primary did not keep item 10")
    _, token = cluster.wait_for_copies()
    violations = []
    for node in replicas:
        reply = cluster.request_with_retries(
            node, "/v1/read", token=token, table="bars.items", keys=[{"id": 10}]
        )
        if reply["rows"] != [{"id": 10, "order_id": 1}]:
            violations.append(f"the read of item 10 on {node['id']} returned {reply['rows']}")
    cluster.kill_node(primary)
    if not cluster.run_sql(cluster.wait_for_primary(60), query):
        violations.append("the new primary lacks item 10")
    assert_no_violations(violations)
    return "the replicas and the new primary have item 10"


run_check(check_unchecked_row)
