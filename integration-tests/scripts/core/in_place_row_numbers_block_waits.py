"""D12, Q1, B3: DDL that numbers rows is repaired without an operator, and reads stay exact.

Set TIDEMARK_MYSQL_HOME to a version whose in-place rebuild can lose rows, such as 8.4.2.

Trigger: two inserts into a keyless table commit in reverse order. ALTER TABLE then adds an
AUTO_INCREMENT primary key with ALGORITHM = INPLACE, so the replicas number the rows differently.

Failure: the statement is logged only as a rebuild, so its keys stay undecided. All three nodes
refuse every wait until an operator runs `tidemark repair`.

With --failover, the primary is killed after the statement. A replica becomes primary, and its
token read gives another row for a key than the former primary had.

With --control, the statement has ALGORITHM = COPY.
"""

import sys
import time

from lib.harness import Cluster, assert_true, run_check, wait_until

ALGORITHM = "COPY" if "--control" in sys.argv else "INPLACE"


def check_row_numbers(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    with cluster.connect_mysql(primary) as connection:
        connection.execute_sql("CREATE TABLE bars.payments (amount INT)")
        connection.execute_sql("BEGIN; INSERT bars.payments VALUES (100)")
        cluster.run_sql(primary, "INSERT bars.payments VALUES (200)")
        connection.execute_sql("COMMIT")
        cluster.wait_for_copies()
        [[amount, gtid_set]] = connection.execute_sql(
            "ALTER TABLE bars.payments ADD id INT AUTO_INCREMENT PRIMARY KEY, "
            f"ALGORITHM = {ALGORITHM}; "
            "SELECT amount, @@GLOBAL.gtid_executed FROM bars.payments WHERE id = 1"
        )
    if "--failover" in sys.argv:
        cluster.kill_node(primary)
        time.sleep(6)
        cluster.run_command("start")
        primary = cluster.wait_for_nodes()[0]
    request = {"shard": 0, "gtid": gtid_set.decode()}

    def request_token() -> str | None:
        status, reply = cluster.connect_http(primary).request_json("/v1/wait", request)
        return reply["token"] if status == 200 else None

    token = wait_until(request_token, "status 200 from /v1/wait", 30, 0.5)
    reply = cluster.request_with_retries(
        primary, "/v1/read", token=token, table="bars.payments", keys=[{"id": 1}]
    )
    expected_rows = [{"amount": int(amount), "id": 1}]
    assert_true(reply["rows"] == expected_rows, f"read {reply['rows']}, expected {expected_rows}")
    return "the wait and the read succeeded"


run_check(check_row_numbers)
