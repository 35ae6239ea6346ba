"""B3, R1: with `completion_type: CHAIN` in mysql_options, token reads are stale on every node.

Trigger: that option, which `check-config` accepts, and which `adopt` asks for if the source has
it. No fault is needed.

Failure: reads that miss the cache return older rows, or null for an existing row. The COMMIT of
ReadTransaction.close starts another transaction, whose read view the pooled connection keeps for
all later queries. TableReader.SESSION_SQL does not reset completion_type.

With --control, the option has its default value.
"""

import sys

from lib.harness import Cluster, assert_no_violations, run_check
from mysql_options import add_mysql_option

COMPLETION_TYPE = "NO_CHAIN" if "--control" in sys.argv else "CHAIN"
WRITE_COUNT = 10


def check_reads(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        """USE bars;
        CREATE TABLE orders (id INT PRIMARY KEY);
        CREATE TABLE invoices (id INT PRIMARY KEY,
          FOREIGN KEY (id) REFERENCES orders (id) ON UPDATE CASCADE);
        INSERT INTO orders VALUES (0);
        INSERT INTO invoices VALUES (0)""",
    )
    if not add_mysql_option(cluster, "completion_type", COMPLETION_TYPE):
        return "check-config refuses completion_type"
    cluster.run_launcher("rolling-restart")
    nodes, token = cluster.wait_for_copies()
    violations = []
    with cluster.connect_mysql(nodes[0]) as connection:
        for row_id in range(1, WRITE_COUNT + 1):
            # A cascade has no row event, so the read misses the cache.
            connection.execute_sql(f"UPDATE bars.orders SET id = {row_id}")
            events, _ = cluster.collect_events(nodes[0], token, cluster.write_marker(connection))
            token = events[-1]["token"]
            for node in nodes:
                rows = cluster.request_with_retries(
                    node, "/v1/read", token=token, table="bars.invoices", keys=[{"id": row_id}]
                )["rows"]
                if rows != [{"id": row_id}]:
                    violations.append(f"{node['id']} returned {rows} for the invoice {row_id}")
    assert_no_violations(violations)
    return f"{WRITE_COUNT * len(nodes)} reads returned their token's row"


run_check(check_reads)
