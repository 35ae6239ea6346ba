"""After `add-shard`, stored positions skip the shard in Python, and fail as a Last-Event-ID.

Promises: P3 (`get_resume_positions()` continues after the returned events), E2 (at least once)
and H7 (server-sent events resume from Last-Event-ID).

Trigger: a Python subscription and a server-sent event stream, both of all shards from
`earliest`, store their positions. A shard is added and written, and both resume with the new
client.json.

--control adds the shard before they start. --python or --sse checks only that client.

Failure: Python never delivers the new shard's events and reports no error, whereas Java and
HTTP refuse such positions. The stream's reconnect gets status 400, although its URL has the
`from=earliest` that the manual asks for, because Last-Event-ID replaces `from`.
"""

import json
import sys
from contextlib import closing
from typing import Any

from lib.harness import Cluster, assert_no_violations, run_check

IS_CONTROL = "--control" in sys.argv


def add_shard(cluster: Cluster) -> None:
    cluster.run_launcher("cluster", "add-shard")
    cluster.shard_count += 1
    cluster.run_sql(
        cluster.wait_for_nodes(1)[0],
        "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT PRIMARY KEY)",
    )


def read_event_id(cluster: Cluster, last_event_id: str = "") -> tuple[int, str]:
    """Return the HTTP status, and the stream's first id or the error body."""
    with closing(cluster.connect_http(cluster.wait_for_nodes()[1])) as client:
        client.headers.update({"Accept": "text/event-stream", "Last-Event-ID": last_event_id})
        response = client.send_request("/v1/events?from=earliest")
        if response.status != 200:
            return response.status, response.read().decode().strip()
        line = next(line for line in response if line.startswith(b"id: "))
        return 200, line.decode().removeprefix("id: ").strip()


def poll_marker_ids(cluster: Cluster, start: Any) -> tuple[list[int], str]:
    """Return the ids of the markers after start, and the resume positions as JSON."""
    sys.path.insert(0, "client-python")
    import tidemark

    marker_ids: list[int] = []
    with tidemark.Client(cluster.directory / "client.json") as client:
        subscription = client.subscribe(["bars.markers"], start=start)
        while events := subscription.poll_events(3):
            marker_ids.extend(event.key["id"] for event in events if event.key)
        return sorted(marker_ids), json.dumps(subscription.get_resume_positions())


def check_resume(cluster: Cluster) -> str:
    if IS_CONTROL:
        add_shard(cluster)
    _, positions = poll_marker_ids(cluster, "earliest")
    _, event_id = read_event_id(cluster)
    if not IS_CONTROL:
        add_shard(cluster)
    for shard in (0, 1):
        cluster.run_sql(cluster.wait_for_nodes(shard)[0], f"INSERT bars.markers VALUES ({shard})")
    violations = []
    try:
        marker_ids, _ = poll_marker_ids(cluster, json.loads(positions))
    except ValueError:  # The refusal of incomplete positions.
        marker_ids, _ = poll_marker_ids(cluster, {"1": "earliest", **json.loads(positions)})
    if marker_ids != [0, 1] and "--sse" not in sys.argv:
        violations.append(f"Python delivered markers {marker_ids}, expected [0, 1] or an error")
    status, text = read_event_id(cluster, event_id)
    if status != 200 and "--python" not in sys.argv:
        violations.append(f"the reconnect with from=earliest gave status {status}: {text}")
    assert_no_violations(violations)
    return "both clients resumed both shards"


run_check(check_resume)
