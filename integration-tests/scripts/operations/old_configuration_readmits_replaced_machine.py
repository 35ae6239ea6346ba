"""B1, B2, U8, W5: a peer's old disk lets a replaced machine form a second quorum.

Trigger: s0-b's machine becomes unreachable and is replaced as documented. Later s0-a returns with
an image of its disk from before the replacement, which holds its data and its cluster.yaml. The
replaced machine becomes reachable again, without a reboot. Then s0-a and that machine are
separated from s0-c and the new s0-b; the script pauses one side at a time.

Failure: s0-a completes its recovery with the reports of s0-c and of the replaced machine, because
no report names the generations or incarnations that its sender accepts. Each side then elects a
primary and confirms writes, and the current nodes lack a write that was acknowledged and had an
event.

With --control, s0-a returns with the old data and the current cluster.yaml.
"""

import re
import shutil
import sys
import time
from contextlib import suppress
from typing import Any

from bundle_cluster import NODE_IDS, BundleCluster
from lib.harness import CheckFailure, Cluster, assert_true, run_check, wait_until

Node = dict[str, Any]
PORT_OFFSET = 20


def fetch_status(cluster: Cluster, node: Node) -> Node:
    status, reply = cluster.connect_http(node, 1).request_json("/v1/status")
    return {**node, **reply} if status == 200 else {**node, "role": "down"}


def find_primary(cluster: Cluster, nodes: list[Node], timeout_s: float) -> Node | None:
    def get_primary() -> Node | None:
        return next((n for n in nodes if fetch_status(cluster, n)["role"] == "primary"), None)

    with suppress(CheckFailure):
        return wait_until(get_primary, "a primary", timeout_s, 0.2)
    return None


def start_new_machine(bundles: BundleCluster) -> None:
    """Give the new s0-b its own ports, data directory and marker directory."""
    cluster = bundles.cluster
    config = (cluster.directory / "cluster.yaml").read_text()
    for port in range(cluster.base_port + 10, cluster.base_port + 15):
        config = re.sub(rf"\b{port}\b", str(port + PORT_OFFSET), config)
    for node_id in ("s0-a", "s0-c"):
        (bundles.root_directory / node_id / "cluster.yaml").write_text(config)
    directory = bundles.root_directory / "new-machine"
    shutil.copytree(cluster.directory / "bundles/s0-b", directory)
    config = re.sub(r"(marker_directory: \S+)", r"\1/new-machine", config)
    (directory / "cluster.yaml").write_text(config.replace("data/s0-b", "data/new-machine"))
    bundles.processes["new-machine"] = cluster.spawn_launcher(
        "node", f"--config={directory}/cluster.yaml", "--node-id=s0-b"
    )


def check_replaced_machine(cluster: Cluster) -> str:
    with BundleCluster(cluster) as bundles:
        root_directory = bundles.root_directory
        shutil.rmtree(bundles.local_directory / "data")
        bundles.install_bundles(NODE_IDS)
        for node_id in NODE_IDS:
            bundles.start_node(node_id)
        nodes = bundles.wait_for_nodes()
        node_a, old_b, node_c = sorted(nodes, key=lambda node: node["id"])
        cluster.run_sql(
            nodes[0], "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT PRIMARY KEY)"
        )
        cluster.run_launcher("switchover", "--shard=0", "--to=s0-c")
        bundles.stop_node("s0-a")
        shutil.copytree(root_directory / "data/s0-a", root_directory / "image")
        old_config = (root_directory / "s0-a/cluster.yaml").read_text()
        bundles.start_node("s0-a")
        bundles.wait_for_nodes()

        cluster.pause_processes(old_b["pid"])
        cluster.run_launcher("replace-node", "--node-id=s0-b")
        start_new_machine(bundles)
        first_port = cluster.base_port + 10 + PORT_OFFSET
        new_b = {
            "id": "s0-b",
            "mysql_address": f"127.0.0.1:{first_port}",
            "http_url": f"http://127.0.0.1:{first_port + 1}",
        }
        wait_until(lambda: fetch_status(cluster, new_b)["role"] == "replica", "new s0-b", 90, 0.5)
        cluster.run_sql(node_c, "INSERT INTO bars.markers VALUES (1)")

        cluster.resume_processes()
        bundles.stop_node("s0-a")
        shutil.rmtree(root_directory / "data/s0-a")
        (root_directory / "image").rename(root_directory / "data/s0-a")
        if "--control" not in sys.argv:
            (root_directory / "s0-a/cluster.yaml").write_text(old_config)
        bundles.start_node("s0-a")
        with suppress(CheckFailure):
            wait_until(lambda: fetch_status(cluster, node_a)["role"] == "replica", "s0-a", 30, 0.5)
        print("roles:", [fetch_status(cluster, node)["role"] for node in (node_a, new_b, node_c)])

        acknowledged_ids = {1}
        cluster.pause_processes(node_c["pid"], bundles.processes["new-machine"].pid)
        if primary := find_primary(cluster, [node_a, old_b], 15):
            # The paused s0-c must not receive this write from its socket buffers later.
            time.sleep(10)
            cluster.run_sql(primary, "INSERT INTO bars.markers VALUES (2)")
            cluster.collect_events(node_a, "earliest", 2)
            acknowledged_ids.add(2)
        cluster.kill_node(fetch_status(cluster, node_a))
        cluster.resume_processes()
        time.sleep(3)
        primary = find_primary(cluster, [node_c, new_b], 60)
        assert_true(primary, "s0-c and the new s0-b have no primary")
        cluster.run_sql(primary, "INSERT INTO bars.markers VALUES (3)")
        ids = {int(row[0]) for row in cluster.run_sql(primary, "SELECT id FROM bars.markers")}
        assert_true(
            acknowledged_ids <= ids,
            f"the primary has the rows {ids}, and lacks the acknowledged {acknowledged_ids - ids}",
        )
    return f"the primary has the acknowledged rows {acknowledged_ids}"


run_check(check_replaced_machine)
