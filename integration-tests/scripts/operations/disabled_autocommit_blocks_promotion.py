"""W5, U1, A4: with `autocommit: OFF` in mysql_options, no node can become primary.

Trigger: that option, which `check-config` accepts, and which `adopt` asks for if the source has
it. `rolling-restart` applies it. No fault is needed.

Failure: the replicas restart and serve, so the command also restarts the primary. Every promotion
then fails with error 1192, and MySQL is killed each time. AdminSession.connect does not enable
autocommit, so the query of ScheduledEvents.isEmpty leaves a transaction open, in which
MysqlAdmin.allowWrites is refused.

With --control, the option has its default value.
"""

import sys

from lib.harness import CheckFailure, Cluster, run_check
from mysql_options import add_mysql_option


def check_promotion(cluster: Cluster) -> str:
    if not add_mysql_option(cluster, "autocommit", "ON" if "--control" in sys.argv else "OFF"):
        return "check-config refuses autocommit"
    exit_status = cluster.spawn_launcher("rolling-restart", "--timeout", "30s").wait()
    try:
        cluster.wait_for_primary(30)
    except CheckFailure:
        details = {node["id"]: node["detail"] for node in cluster.get_nodes()}
        raise CheckFailure(f"rolling-restart left the shard without a primary: {details}") from None
    return f"rolling-restart exited with {exit_status}, and the shard has a primary"


run_check(check_promotion)
