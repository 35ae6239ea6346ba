"""A7, A8, U8: `backup` on a replaced machine certifies that machine's old data as current.

Trigger: s0-b is replaced, and writes continue. The old machine returns, its supervisor starts the
node, and its scheduled `backup --node-id s0-b` runs. The host of s0-b now means the new machine
there, as after a move of the DNS name or with the current cluster.yaml, which this script uses.

Failure: `backup` exits with 0 and reports the current position with may_be_stale false, but the
backup lacks all writes since the replacement. BackupCommand asks the node at the configured host
for its status and clones the server on 127.0.0.1, without checking that they belong together.

With --control, `backup` runs on the new machine.
"""

import json
import re
import shutil
import socket
import sys
import time

from bundle_cluster import NODE_IDS, BundleCluster
from lib.harness import Cluster, assert_true, run_check, wait_until

IS_CONTROL = "--control" in sys.argv


def start_new_machine(bundles: BundleCluster) -> None:
    """Each machine has its own directories, and its own MySQL and feed ports on 127.0.0.1."""
    cluster, directory = bundles.cluster, bundles.root_directory / "new-machine"
    shutil.copytree(cluster.directory / "bundles/s0-b", directory)
    config = (directory / "cluster.yaml").read_text().replace("data/s0-b", "data/new-machine")
    for port in (cluster.base_port + 10, cluster.base_port + 14):
        config = re.sub(rf"\b{port}\b", str(port + 20), config)
    config = re.sub(r"(marker_directory: \S+)", r"\1/new-machine", config)
    (directory / "cluster.yaml").write_text(config)
    bundles.processes["new-machine"] = cluster.spawn_launcher(
        "node", f"--config={directory}/cluster.yaml", "--node-id=s0-b"
    )


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def check_backup(cluster: Cluster) -> str:
    backup_directory = cluster.temporary_directory / "backup"
    local_credentials = cluster.credentials
    with BundleCluster(cluster) as bundles:
        root_directory = bundles.root_directory
        shutil.rmtree(bundles.local_directory / "data")
        bundles.install_bundles(NODE_IDS)
        for node_id in NODE_IDS:
            bundles.start_node(node_id)
        cluster.run_sql(
            bundles.wait_for_nodes()[0],
            "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT PRIMARY KEY);"
            "INSERT INTO bars.markers VALUES (1)",
        )
        time.sleep(1)
        bundles.stop_node("s0-b")
        cluster.run_launcher("replace-node", "--node-id=s0-b", "--host=127.0.0.2")
        bundles.install_bundles(["s0-a", "s0-c"])
        start_new_machine(bundles)
        cluster.run_sql(bundles.wait_for_nodes()[0], "INSERT INTO bars.markers VALUES (2), (3)")

        bundles.start_node("s0-b")
        wait_until(lambda: is_listening(cluster.base_port + 10), "old machine's MySQL", 60, 0.5)
        time.sleep(2)
        shutil.copy(cluster.directory / "cluster.yaml", root_directory / "s0-b")
        exit_status = cluster.spawn_launcher(
            "backup",
            f"--config={root_directory / ('new-machine' if IS_CONTROL else 's0-b')}/cluster.yaml",
            "--node-id=s0-b",
            f"--output-dir={backup_directory}",
        ).wait()
    if exit_status != 0:
        assert_true(not IS_CONTROL, "backup failed on the new machine")
        return "backup refused the replaced machine"
    source = json.loads((backup_directory / "tidemark-backup.json").read_text())["source"]
    shutil.rmtree(root_directory / "data", ignore_errors=True)
    cluster.credentials = local_credentials
    cluster.run_launcher(
        "restore",
        f"--config={cluster.directory / 'cluster.yaml'}",
        "--shard=0",
        f"--backup-dir={backup_directory}",
    )
    cluster.run_command("start")
    rows = cluster.run_sql(cluster.wait_for_primary(60), "SELECT id FROM bars.markers")
    ids = sorted(int(row[0]) for row in rows)
    assert_true(
        ids == [1, 2, 3],
        f"the backup of position {source['position']} with may_be_stale={source['may_be_stale']} "
        f"has the rows {ids}, expected [1, 2, 3]",
    )
    return "the backup has all 3 acknowledged rows"


run_check(check_backup)
