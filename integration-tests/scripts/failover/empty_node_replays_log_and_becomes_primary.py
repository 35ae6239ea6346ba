"""B3, B5: a copy that replays the log becomes primary beside two quarantined
copies.

Trigger: the replicas differ from the primary for a reason that the log does not show, `check`
finds that, and both quarantine the table with an undecided key. The primary's disk is lost, and
its node is restarted with an empty one. Any difference of X1's kind will do; the script uses a
partial JSON update that MySQL fails to roll back.

Failure: without `force-promote`, the empty node becomes primary, and answers the earlier token
with another value than the primary had.

With --control, the primary keeps its disk.
"""

import sys
import time

from lib.harness import assert_true, is_retryable, run_check, wait_until
from shard_state import describe_nodes


def check_reads(cluster):
    primary, *replicas = cluster.wait_for_nodes()
    cluster.run_sql(
        primary,
        (
            "CREATE TABLE bars.orders (id INT PRIMARY KEY, document JSON,"
            " origin BIGINT AS (document->'$.origin'));"
            "INSERT INTO bars.orders (id, document)"
            " VALUES (2, JSON_OBJECT('origin', 1, 'scan', REPEAT('x', 20000)));"
            "UPDATE bars.orders SET id = 1; BEGIN;"
            "UPDATE bars.orders SET document = JSON_SET(document, '$.origin', 2); ROLLBACK"
        ),
    )
    [[value, gtid_set]] = cluster.run_sql(
        primary, "SELECT origin, @@gtid_executed FROM bars.orders"
    )
    token = cluster.request_with_retries(
        primary, "/v1/wait", shard=0, gtid=gtid_set.decode(), timeout_ms=500
    )["token"]
    cluster.spawn_launcher("check").wait()
    wait_until(
        lambda: all(node["quarantined_tables"] for node in cluster.get_nodes()[1:]),
        "quarantines on both replicas",
        30,
        0.5,
    )
    if "--control" in sys.argv:
        cluster.kill_node(primary)
    else:
        cluster.destroy_nodes(primary)
    time.sleep(3)
    print(describe_nodes(cluster))
    cluster.spawn_command("start")
    request = {"token": token, "table": "bars.orders", "keys": [{"id": 1}], "timeout_ms": 500}
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        is_promoted = cluster.get_nodes()[0]["role"] == "primary"
        for node in [primary, *replicas] if is_promoted else []:
            status, reply = cluster.connect_http(node).request_json("/v1/read", request)
            if not is_retryable(status, reply) and reply["rows"][0]["origin"] != int(value):
                assert_true(
                    False,
                    (
                        f"the acknowledged value is {int(value)}, but {node['id']} "
                        f"answers {reply['rows'][0]['origin']}: {describe_nodes(cluster)}"
                    ),
                )
    return f"no read returned another value: {describe_nodes(cluster)}"


run_check(check_reads)
