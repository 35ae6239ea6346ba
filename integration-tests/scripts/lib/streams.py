"""Reads single HTTP event streams, and changes the settings of a cluster."""

import json
from collections.abc import Callable
from contextlib import closing
from typing import Any

from lib.harness import Cluster

JsonObject = dict[str, Any]


def is_snapshot_end(line: JsonObject) -> bool:
    return "cursor" not in line


def read_lines(
    cluster: Cluster,
    node: JsonObject,
    query: str,
    is_last_line: Callable[[JsonObject], bool] = is_snapshot_end,
) -> list[JsonObject]:
    """Return the lines of /v1/events?query through the first error or match of is_last_line."""
    lines = []
    with closing(cluster.connect_http(node, timeout_s=30)) as client:
        for content in client.send_request(f"/v1/events?{query}"):
            lines.append(json.loads(content))
            if "error" in lines[-1] or is_last_line(lines[-1]):
                break
    return lines


def restart_with_settings(cluster: Cluster, settings: JsonObject) -> None:
    """Restart all nodes with settings as the field `settings` of cluster.yaml."""
    cluster.run_command("stop")
    config_file = cluster.directory / "cluster.yaml"
    other_fields = config_file.read_text().replace("settings: {}\n", "")
    config_file.write_text(f"{other_fields}settings: {json.dumps(settings)}\n")
    cluster.run_command("start")
