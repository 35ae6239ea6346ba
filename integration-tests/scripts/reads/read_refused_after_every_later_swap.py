"""B3, R3: one key replacement gives KEY_MISMATCH at every later swap of two alternating tables.

Trigger, no fault: a job refills a staging table and exchanges its name with the live table's.
Once, DDL replaces the key in both tables. Three exchanges later a row is inserted, and its
read-back follows the next exchange, which copies the rows unchanged.

Failure: KEY_MISMATCH, which is not retryable. Each exchange repeats the replacements that the
previous one had repeated, because TableMoveTracker counts them as reverted.

With --control, the key is never replaced.
"""

import sys

from lib.harness import Cluster, assert_no_violations, run_check

EXCHANGE_SQL = (
    "TRUNCATE staging; INSERT INTO staging SELECT * FROM live;"
    "RENAME TABLE live TO former, staging TO live, former TO staging;"
)


def check_reads(cluster: Cluster) -> str:
    primary, violations = cluster.wait_for_nodes()[0], []
    with cluster.connect_mysql(primary) as connection:
        connection.execute_sql(
            "USE bars; CREATE TABLE live (id INT PRIMARY KEY, new_id BIGINT NOT NULL DEFAULT 0);"
            "CREATE TABLE staging LIKE live;" + EXCHANGE_SQL
        )
        for table in () if "--control" in sys.argv else ("live", "staging"):
            connection.execute_sql(f"ALTER TABLE {table} DROP id, CHANGE new_id id BIGINT KEY")
        connection.execute_sql(EXCHANGE_SQL * 3)
        for row_id in range(1, 3):
            _, token = cluster.wait_for_copies()
            connection.execute_sql(f"INSERT INTO live (id) VALUES ({row_id})")
            [event], _ = cluster.collect_events(primary, token, cluster.write_marker(connection))
            connection.execute_sql(EXCHANGE_SQL)
            request = {"token": event["token"], "table": "bars.live", "keys": [event["key"]]}
            for node in cluster.wait_for_copies()[0]:
                status, reply = cluster.connect_http(node).request_json("/v1/read", request)
                if status != 200 or reply["rows"] != [event["after"]]:
                    violations.append(f"row {row_id} on {node['id']}: {status} {reply}")
    assert_no_violations(violations)
    return "all copies returned the rows"


run_check(check_reads)
