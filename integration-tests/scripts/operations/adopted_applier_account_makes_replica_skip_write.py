"""A4, B1, B3: `adopt` keeps REPLICATION_APPLIER, with which an account makes replicas skip a
write.

Trigger: the source has an account whose only privilege is REPLICATION_APPLIER. `adopt` reports
no blocker for it. On a replica, that account commits an empty transaction under the primary's
next GTID, which is MySQL's procedure for skipping a transaction. super_read_only permits that.

Failure: the replica skips the primary's next write without a quarantine, and answers its token
without the row. It can become primary, and then lacks the acknowledged write.

With --control, the account has SESSION_VARIABLES_ADMIN instead, which `adopt` revokes.
"""

import re
import sys
from contextlib import suppress

from adoption_source import AdoptionSource
from lib.harness import Cluster, assert_true, run_check
from lib.mysql_client import Connection, MySqlError

PRIVILEGE = "SESSION_VARIABLES_ADMIN" if "--control" in sys.argv else "REPLICATION_APPLIER"


def check_adopted_account(cluster: Cluster) -> str:
    with AdoptionSource(cluster) as source:
        source.run_sql(f"CREATE USER tool IDENTIFIED BY 'tool'; GRANT {PRIVILEGE} ON *.* TO tool")
        assert_true(source.spawn_adopt().wait() == 0, "adopt failed")
    cluster.run_command("start")
    primary, replica, _ = cluster.wait_for_nodes()
    [[server_uuid, gtid_set]] = cluster.run_sql(
        primary, "CREATE TABLE shop.orders (id INT KEY); SELECT @@server_uuid, @@gtid_executed"
    )
    [last_number] = re.findall(server_uuid + rb":(?:\d+-)?(\d+)", gtid_set)
    cluster.wait_for_copies()
    with suppress(MySqlError), Connection(replica["mysql_address"], "tool", "tool") as connection:
        connection.execute_sql(
            f"SET gtid_next = '{server_uuid.decode()}:{int(last_number) + 1}'; BEGIN; COMMIT"
        )
    cluster.run_sql(primary, "INSERT INTO shop.orders VALUES (1)")
    token = cluster.wait_for_copies()[1]
    reply = cluster.request_with_retries(
        replica, "/v1/read", token=token, table="shop.orders", where={"id": 1}
    )
    cluster.spawn_launcher("switchover", "--shard", 0, "--to", replica["id"]).wait()
    rows = cluster.run_sql(cluster.wait_for_nodes()[0], "SELECT id FROM shop.orders")
    assert_true(
        reply["rows"] and rows,
        f"{reply['node']} answered the token with {reply['rows']}; the new primary has {rows}",
    )
    return "the replica has the acknowledged row"


run_check(check_adopted_account)
