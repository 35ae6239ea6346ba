"""D1, E10, Q4, B7: one ALTER TABLE makes both replicas restart MySQL indefinitely.

Trigger: a session raises its sort_buffer_size, as error 1038 advises, and runs ALTER TABLE ...
ORDER BY on a keyless table with a text of 300 KB. There is no fault.

Failure: MySQL does not log that variable, so each applier fails with error 1038. ApplierMonitor
counts it among RESOURCE_ERROR_CODES, for which ReplicaChannel.handleStop only restarts MySQL. No
table is quarantined and no clone starts, so neither replica serves again or can become primary.

Control (--control): the texts have 300 bytes.
"""

import sys
import time

from failover.shard_state import describe_nodes
from lib.harness import CheckFailure, Cluster, run_check

RECOVERY_TIMEOUT_S = 125


def check_replicas(cluster: Cluster) -> str:
    length = 300 if "--control" in sys.argv else 300_000
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        f"""
        USE bars; CREATE TABLE notes (body MEDIUMTEXT);
        INSERT INTO notes VALUES (REPEAT('b', {length})), (REPEAT('a', {length}));
        SET sort_buffer_size = 64 << 20; ALTER TABLE notes ORDER BY body""",
    )
    time.sleep(0 if "--control" in sys.argv else RECOVERY_TIMEOUT_S - 90)
    try:
        cluster.wait_for_copies()  # Its timeout is 90 s.
    except CheckFailure:
        logs = "".join(path.read_text() for path in cluster.directory.glob("logs/*.log"))
        raise CheckFailure(
            f"{logs.count('stopped with error 1038')} log lines with error 1038 in"
            f" {RECOVERY_TIMEOUT_S} s: {describe_nodes(cluster)}"
        ) from None
    return "both replicas serve"


run_check(check_replicas)
