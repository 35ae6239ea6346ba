"""U11, T12: two empty nodes never rebuild from a copy that missed a password rotation.

Trigger: in a restored or adopted shard, `passwords rotate` succeeds while one node is down. The
other two then lose their disks, and all three start with the current secrets.yaml.

Failure: the shard never has a primary again. MysqlStartup.startWithPasswordReset gives the new
password only to tidemark_node, so the remaining copy refuses tidemark_clone. `passwords rotate`
cannot help, because it needs a primary.

With --control, the passwords are not rotated.
"""

import json
import subprocess
import sys

from lib.harness import CheckFailure, Cluster, run_check


def rotate_passwords(cluster: Cluster) -> None:
    cluster.run_launcher("passwords", "rotate")
    cluster.credentials = json.loads((cluster.directory / "client.json").read_text())


def check_rebuild(cluster: Cluster) -> str:
    nodes, directory = cluster.wait_for_nodes(), cluster.temporary_directory / "backup"
    config_option = f"--config={cluster.directory / 'cluster.yaml'}"
    cluster.run_launcher("backup", config_option, "--node-id=s0-b", f"--output-dir={directory}")
    cluster.destroy_nodes(*nodes)
    cluster.run_launcher("restore", config_option, "--shard=0", f"--backup-dir={directory}")
    cluster.run_command("start")
    primary, replica, remaining_node = cluster.wait_for_copies()[0]
    cluster.kill_node(remaining_node)
    if "--control" not in sys.argv:
        rotate_passwords(cluster)
    cluster.destroy_nodes(primary, replica)
    cluster.spawn_command("start", subprocess.DEVNULL)
    try:
        primary = cluster.wait_for_primary(75)
    except CheckFailure as failure:
        lines = (cluster.directory / f"logs/{replica['id']}.log").read_text().splitlines()
        denials = [line for line in lines if "Access denied" in line]
        raise CheckFailure(f"{failure}; {len(denials)} refused clones: {denials[-1:]}") from None
    if "--control" not in sys.argv:
        # Only the two lost disks had the application's new password.
        cluster.wait_for_nodes()
        cluster.run_launcher("passwords", "discard-old")
        rotate_passwords(cluster)
    cluster.run_sql(primary, "INSERT INTO bars.markers VALUES (1)")
    return "the shard accepts writes again"


run_check(check_rebuild)
