"""U8, T12-T14, B1: rotates credentials and replaces the primary of a cluster that has bundles.

Each node runs from its own copy of a bundle, beside a writer. The authority is replaced, the
passwords are rotated with a rolling restart, and the primary is replaced while its old node
still runs. The script fails if a command fails or a copy lacks an acknowledged row.

With --control, the primary is not replaced.
"""

import itertools
import shutil
import sys
import threading
import time
from contextlib import suppress
from typing import Any

from bundle_cluster import NODE_IDS, BundleCluster
from lib.harness import Cluster, assert_true, run_check, start_thread
from lib.mysql_client import MySqlError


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
