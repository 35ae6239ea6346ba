"""W12, A4: with `terminology_use_previous` in mysql_options, scheduled events stop silently.

Trigger: mysql_options has `terminology_use_previous: BEFORE_8_2_0`, the line that `adopt` requests
for a source with that setting. A recurring event exists, and the primary moves.

Failure: the event never runs on the new primary. information_schema reports its status as
SLAVESIDE_DISABLED, and ScheduledEvents.ENABLED_EVENTS_SQL selects only REPLICA_SIDE_DISABLED.

With --control, the option is not set.
"""

import sys

from lib.harness import Cluster, run_check, wait_until
from mysql_options import add_mysql_option


def wait_for_execution(cluster: Cluster) -> None:
    primary, sql = cluster.wait_for_copies()[0][0], "SELECT id FROM bars.markers"
    rows = cluster.run_sql(primary, sql)
    wait_until(
        lambda: cluster.run_sql(primary, sql) != rows, f"the event on {primary['id']}", 10, 0.5
    )


def check_scheduled_event(cluster: Cluster) -> str:
    if "--control" not in sys.argv:
        if not add_mysql_option(cluster, "terminology_use_previous", "BEFORE_8_2_0"):
            return "check-config refused the option"
        cluster.run_command("stop")
        cluster.run_command("start")
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        """INSERT INTO bars.markers VALUES (0); CREATE EVENT bars.increment_marker
        ON SCHEDULE EVERY 1 SECOND DO UPDATE bars.markers SET id = id + 1""",
    )
    wait_for_execution(cluster)
    cluster.run_launcher("switchover", "--shard=0")
    wait_for_execution(cluster)
    return "the event runs on the new primary"


run_check(check_scheduled_event)
