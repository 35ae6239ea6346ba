"""U13, Q1: a node clones only for bad data, and a quarantine leaves other tables unaffected.

Trigger: CREATE EVENT computes its start from UUID(). With --sysdate, it uses SYSDATE() while a
replica lags by 2 s.

Failure: each replica evaluates the expression again. The comparison finds that STARTS differs,
and the replicas clone the whole shard.

With --control, the start is computed from NOW(), which the binlog determines.
"""

import sys
import time

from lib.harness import Cluster, assert_no_violations, run_check

USES_SYSDATE = "--sysdate" in sys.argv
START_SQL = "SYSDATE()" if USES_SYSDATE else "NOW() + INTERVAL CRC32(UUID()) % 86400 SECOND"


def check_clones(cluster: Cluster) -> str:
    (primary, replica, _), _ = cluster.wait_for_copies()
    start_sql = "NOW()" if "--control" in sys.argv else START_SQL
    if USES_SYSDATE:
        cluster.pause_processes(replica["pid"])
    cluster.run_sql(
        primary,
        "CREATE EVENT bars.clean_up ON SCHEDULE EVERY 1 DAY "
        f"STARTS {start_sql} + INTERVAL 1 HOUR DO DO 1",
    )
    time.sleep(2)
    cluster.resume_processes()
    cluster.wait_for_copies()
    cluster.spawn_launcher("check").wait()
    time.sleep(4)
    assert_no_violations(
        f"{log_file.stem}: {line}"
        for log_file in (cluster.directory / "logs").glob("*.log")
        for line in log_file.read_text().splitlines()
        if "needs a clone" in line or "cloning" in line
    )
    return "no node cloned"


run_check(check_clones)
