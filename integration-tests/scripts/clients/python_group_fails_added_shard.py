"""A Python group never consumes an added shard if the nodes load cluster.yaml at different times.

Promises: G14 (an existing group starts an added shard at its first event), P6 and E3.

Trigger: no fault. The documented steps of `cluster add-shard` run beside 12 Python groups. In step
3, the old nodes receive cluster.yaml 1.5 s apart. --control copies it before the new nodes start.

Failure: the added shard fails with INVALID_TOKEN until a reset or a restart, although no write was
lost. A heartbeat through an updated node assigns the shard, and the member streams it through a
node of shard 0. If that one has the old file, ShardDirectory.checkToken gives INVALID_TOKEN, which
ShardWorker.has_lost_position takes for a fork.

It needs client-python on PYTHONPATH.
"""

import json
import subprocess
import sys
import time
from contextlib import ExitStack
from typing import Any

import tidemark
from lib.harness import Cluster, assert_true, run_check, start_thread, wait_until
from operations.bundle_cluster import NODE_IDS, BundleCluster

ADDED_NODE_IDS = ["s1-a", "s1-b", "s1-c"]
GROUPS = [f"group{index}" for index in range(12)]


def find_added_primary(cluster: Cluster) -> dict[str, Any] | None:
    command = cluster.spawn_launcher("status", "--json", stdout=subprocess.PIPE)
    nodes = json.loads(command.communicate()[0])["shards"][1]["nodes"]
    return next((node for node in nodes if node["role"] == "primary"), None)


def start_nodes(bundles: BundleCluster, node_ids: list[str]) -> None:
    for node_id in node_ids:
        bundles.install_bundles([node_id])
        bundles.start_node(node_id)


def check_groups(cluster: Cluster) -> str:
    with BundleCluster(cluster) as bundles, ExitStack() as clients:
        start_nodes(bundles, NODE_IDS)
        bundles.wait_for_nodes()
        members, receivers = {}, set()
        for group in GROUPS:

            def handle_events(events: list[tidemark.Event], group: str = group) -> None:
                receivers.update(group for event in events if event.shard == 1 and event.op == "c")

            client = clients.enter_context(tidemark.Client(cluster.directory / "client.json"))
            members[group] = client.join_group(group, ["bars.markers"], handle_events)
            start_thread(members[group].run)
        time.sleep(2)
        cluster.run_launcher("cluster", "add-shard", *["127.0.0.1"] * 3)
        if "--control" in sys.argv:
            bundles.install_bundles(NODE_IDS)
        start_nodes(bundles, ADDED_NODE_IDS)
        primary = wait_until(lambda: find_added_primary(cluster), "a primary in shard 1", 120, 0.5)
        cluster.run_sql(primary, "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT KEY)")
        bundles.install_bundles(NODE_IDS)
        cluster.run_sql(primary, "INSERT bars.markers VALUES (1)")
        deadline = time.monotonic() + 20
        while len(receivers) < len(GROUPS) and time.monotonic() < deadline:
            time.sleep(0.2)
        failures = [members[group].get_shard_failures() for group in members.keys() - receivers]
        assert_true(not failures, f"{len(failures)} groups lack the row after 20 s: {failures[:1]}")
    return f"all {len(GROUPS)} groups received the row of the added shard"


run_check(check_groups)
