"""Runs the nodes of one shard from copies of their bundles."""

import json
import re
import shutil
import subprocess
import time
from typing import Any

from lib.harness import Cluster, wait_until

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
