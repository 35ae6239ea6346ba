"""One shard's refusal of its snapshot ends every member of a group, and all shards of a stream.

Promises: G16, P4 and H6 (a permanently failed shard stops no other shard). J4 and K7 use the same
classification.

Trigger: no fault. While a group is inside the snapshot of a keyless table, that table is truncated
on shard 0 only, and then two members resume. --control omits the TRUNCATE.

Failure: shard 0 refuses its snapshot with INVALID_REQUEST, as documented. But the owner then leaves
the group, the next member takes shard 0 and leaves too, and nobody consumes the healthy shard 1.
An HTTP stream of both shards ends likewise. ShardFailedException.classifyError and Python's
SHARD_ERROR_CODES treat every INVALID_REQUEST as an error of the whole consumer.
"""

import sys
import time
from typing import Any

from lib.harness import Cluster, assert_no_violations, run_check, start_thread
from lib.streams import read_lines

IS_CONTROL = "--control" in sys.argv


def check_group(cluster: Cluster) -> str:
    sys.path.insert(0, "client-python")
    import tidemark

    primaries, tokens, violations, marker_shards = [], [], [], set()
    for shard in range(2):
        primaries.append(cluster.wait_for_nodes(shard)[0])
        cluster.run_sql(
            primaries[shard], "CREATE TABLE bars.audit (id INT); INSERT bars.audit VALUES (1), (2)"
        )
        replica = cluster.wait_for_copies(shard)[0][1]
        query = f"shard={shard}&from=snapshot"
        lines = read_lines(cluster, replica, query, lambda line: line["op"] == "r")
        tokens.append(lines[-1]["token"])
        # The offset that a member commits after the first row.
        cluster.run_launcher("groups", "reset", "search", "--to", tokens[shard])
    if not IS_CONTROL:
        cluster.run_sql(primaries[0], "TRUNCATE bars.audit")
    cluster.wait_for_copies()

    def handle_events(events: list[Any]) -> None:
        marker_shards.update(event.shard for event in events if event.table == "bars.markers")

    def run_member() -> None:
        try:
            client.join_group("search", [], handle_events, start="snapshot").run()
        except tidemark.TidemarkError as error:
            print(f"a member ended with {error}")

    with tidemark.Client(cluster.directory / "client.json") as client:
        members = [start_thread(run_member) for _ in range(2)]
        time.sleep(8)
        cluster.run_sql(primaries[1], "INSERT bars.markers VALUES (1)")
        time.sleep(8)
        if 1 not in marker_shards:
            running_count = sum(member.is_alive() for member in members)
            violations.append(f"shard 1 is not consumed; {running_count} of 2 members still run")
    deadline = time.monotonic() + 5
    query = "&".join(f"from={token}" for token in tokens)
    last_line = read_lines(cluster, replica, query, lambda _: time.monotonic() > deadline)[-1]
    if "error" in last_line and "shard" not in last_line["error"]:
        violations.append(f"the HTTP stream of both shards ended with {last_line}")
    assert_no_violations(violations)
    return "shard 1 continued"


run_check(check_group, shard_count=2)
