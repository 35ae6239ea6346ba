"""U8, W5: after `replace-node --host`, a running peer still clones from the old machine's address.

Trigger: a replica moves to another host, and the peers get the new cluster.yaml without a
restart, as documented. Later the other replica's mysqld crashes with a damaged table file.

Failure: that replica chooses the new machine as its donor, connects to the old address, and
retries until its node is restarted. PeerClone.replaceData takes the address from the NodeConfig
of the node's start, and not from ConfigReloader.

With --control, the replacement keeps the host.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from bundle_cluster import NODE_IDS, BundleCluster
from lib.harness import CheckFailure, Cluster, run_check, signal_processes

REPLACED_ID = "s0-b"
OLD_HOST = "127.0.0.2"
NEW_HOST = OLD_HOST if "--control" in sys.argv else "127.0.0.3"


def check_clone(cluster: Cluster) -> str:
    with BundleCluster(cluster) as bundles:
        config_file = cluster.directory / "cluster.yaml"
        prefix, separator, suffix = config_file.read_text().partition(f"id: {REPLACED_ID}")
        config_file.write_text(prefix + separator + suffix.replace("127.0.0.1", OLD_HOST, 1))
        cluster.run_launcher("certificates", "renew")
        bundles.install_bundles(NODE_IDS)
        for node_id in NODE_IDS:
            bundles.start_node(node_id)
        bundles.wait_for_nodes()
        cluster.run_launcher("switchover", "--shard", 0, "--to", "s0-a")
        cluster.run_sql(
            bundles.wait_for_nodes()[0],
            "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT PRIMARY KEY)",
        )
        cluster.run_launcher("replace-node", "--node-id", REPLACED_ID, "--host", NEW_HOST)
        bundles.stop_node(REPLACED_ID)
        shutil.rmtree(bundles.root_directory / "data" / REPLACED_ID)
        bundles.install_bundles(NODE_IDS)
        bundles.start_node(REPLACED_ID)
        [replica] = [node for node in bundles.wait_for_nodes() if node["id"] == "s0-c"]
        (Path(replica["data_directory"]) / "mysql/bars/markers.ibd").unlink()
        signal_processes([replica["mysql_pid"]], signal.SIGKILL)
        time.sleep(3)
        try:
            bundles.wait_for_nodes()
        except CheckFailure as failure:
            raise CheckFailure(f"s0-c did not clone {NEW_HOST}: {failure}") from None
    return "s0-c cloned the replaced node"


run_check(check_clone)
