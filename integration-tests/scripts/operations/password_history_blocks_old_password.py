"""T12: with `password_history` in mysql_options, an added shard refuses the old password.

Trigger: that option, which `check-config` accepts, `passwords rotate` and `cluster add-shard`.

Failure: logins with the old password are still refused after 20 s. The probable cause is that
MysqlAccounts.getOldPasswordStatement sets the current password again, which the history forbids.
OldPasswordCopier logs its errors only at the debug level.

With --control, the option has its default value.
"""

import sys
from typing import Any

from lib.harness import Cluster, run_check, wait_until
from lib.mysql_client import MySqlError
from mysql_options import add_mysql_option


def accepts_old_password(cluster: Cluster, node: dict[str, Any]) -> bool:
    try:
        return bool(cluster.run_sql(node, "SELECT 1"))
    except MySqlError:
        return False


def check_added_shard(cluster: Cluster) -> str:
    if not add_mysql_option(cluster, "password_history", "0" if "--control" in sys.argv else "5"):
        return "check-config refuses password_history"
    cluster.run_command("stop")
    cluster.run_command("start")
    cluster.run_launcher("passwords", "rotate", "--application-only")
    cluster.wait_for_copies()
    cluster.run_launcher("cluster", "add-shard")
    for node in cluster.wait_for_nodes(1):
        wait_until(
            lambda: accepts_old_password(cluster, node),
            f"a login to {node['id']} with the old password",
            20,
            0.5,
        )
    cluster.wait_for_copies(1)
    return "the added shard accepts the old password"


run_check(check_added_shard)
