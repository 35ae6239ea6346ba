"""U8, T12-T14, B1: rotates credentials and replaces the primary of a cluster that has bundles.

Each node runs from its own copy of a bundle, beside a writer. The authority is replaced, the
passwords are rotated with a rolling restart, and the primary is replaced while its old node
still runs. The script fails if a command fails or a copy lacks an acknowledged row.

With --control, the primary is not replaced.
"""

import itertools
import json
import re
import shutil
import subprocess
import sys
import threading
import time
from contextlib import suppress
from typing import Any

from lib.harness import Cluster, assert_true, run_check, start_thread, wait_until
from lib.mysql_client import MySqlError

NODE_IDS = ["s0-a", "s0-b", "s0-c"]
RELOAD_DELAY_S = 1.5


class BundleCluster:
    """Replaces the local cluster by the result of `cluster init`."""

    def __init__(self, cluster: Cluster) -> None:
        cluster.run_command("stop")
        self.cluster = cluster
        self.local_directory = cluster.directory
        self.root_directory = cluster.temporary_directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        cluster.directory = self.root_directory / "operator"
        hosts_file = self.root_directory / "hosts.txt"
        hosts_file.write_text("127.0.0.1 127.0.0.1 127.0.0.1\n")
        cluster.run_launcher(
            "cluster",
            "init",
            f"--hosts={hosts_file}",
            f"--output-dir={cluster.directory}",
            f"--node-data-dir={self.root_directory / 'data'}",
            f"--mysql-port={cluster.base_port}",
            f"--http-port={cluster.base_port + 1}",
        )
        self.load_credentials()

    def __enter__(self) -> "BundleCluster":
        return self

    def __exit__(self, *_exception: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        config = (self.cluster.directory / "cluster.yaml").read_text()
        [marker_directory] = re.findall(r"marker_directory: (\S+)", config)
        shutil.rmtree(marker_directory, ignore_errors=True)
        self.cluster.directory = self.local_directory

    def load_credentials(self) -> None:
        self.cluster.credentials = json.loads((self.cluster.directory / "client.json").read_text())

    def install_bundles(self, node_ids: list[str]) -> None:
        for node_id in node_ids:
            bundle = self.cluster.directory / "bundles" / node_id
            shutil.copytree(bundle, self.root_directory / node_id, dirs_exist_ok=True)
            time.sleep(RELOAD_DELAY_S)

    def start_node(self, node_id: str) -> None:
        self.processes[node_id] = self.cluster.spawn_launcher(
            "node", f"--config={self.root_directory / node_id}/cluster.yaml", f"--node-id={node_id}"
        )

    def stop_node(self, node_id: str) -> None:
        self.processes[node_id].terminate()
        self.processes[node_id].wait()

    def find_nodes(self, roles: list[str]) -> list[dict[str, Any]]:
        """Return the statuses, ordered by role, if the nodes have roles."""
        command = self.cluster.spawn_launcher("status", "--json", stdout=subprocess.PIPE)
        nodes = json.loads(command.communicate()[0])["shards"][0]["nodes"]
        nodes.sort(key=lambda node: node["role"])
        return nodes if [node["role"] for node in nodes] == roles else []

    def wait_for_nodes(self) -> list[dict[str, Any]]:
        roles = ["primary", "replica", "replica"]
        return wait_until(lambda: self.find_nodes(roles), f"the roles {roles}", 120, 0.5)


def write_markers(
    cluster: Cluster, nodes: list[dict[str, Any]], marker_ids: set[int], stop_event: threading.Event
) -> None:
    for node in itertools.cycle(nodes):
        with suppress(OSError, MySqlError), cluster.connect_mysql(node) as connection:
            while not stop_event.wait(0.01):
                marker_ids.add(cluster.write_marker(connection))
        if stop_event.wait(0.05):
            return


def check_operations(cluster: Cluster) -> str:
    with BundleCluster(cluster) as bundles:
        bundles.install_bundles(NODE_IDS)
        for node_id in NODE_IDS:
            bundles.start_node(node_id)
        nodes = bundles.wait_for_nodes()
        cluster.run_sql(nodes[0], "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT KEY)")
        marker_ids: set[int] = set()
        stop_event = threading.Event()
        writer = start_thread(write_markers, cluster, nodes, marker_ids, stop_event)
        for step in ("add-authority", "renew", "remove-old-authorities"):
            cluster.run_launcher("certificates", step)
            bundles.install_bundles(NODE_IDS)
        cluster.run_launcher("passwords", "rotate")
        bundles.install_bundles(NODE_IDS)
        for node_id in NODE_IDS:
            bundles.stop_node(node_id)
            bundles.start_node(node_id)
            bundles.wait_for_nodes()
        bundles.load_credentials()
        cluster.run_launcher("passwords", "discard-old")
        if "--control" not in sys.argv:
            primary_id, *peer_ids = [node["id"] for node in bundles.wait_for_nodes()]
            cluster.run_launcher("replace-node", "--node-id", primary_id, "--host", "127.0.0.2")
            bundles.install_bundles(peer_ids)
            time.sleep(5)
            bundles.stop_node(primary_id)
            shutil.rmtree(bundles.root_directory / "data" / primary_id)
            bundles.install_bundles([primary_id])
            bundles.start_node(primary_id)
        nodes = bundles.wait_for_nodes()
        stop_event.set()
        writer.join()
        cluster.run_launcher("check")
        for node in nodes:
            rows = cluster.run_sql(node, "SELECT id FROM bars.markers")
            missing_ids = marker_ids - {int(row[0]) for row in rows}
            assert_true(not missing_ids, f"{node['id']} lacks the rows {missing_ids}")
    return f"all three nodes have the {len(marker_ids)} acknowledged rows"


run_check(check_operations)
