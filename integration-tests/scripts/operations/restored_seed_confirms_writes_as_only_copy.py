"""B1, W5: after `restore`, the loss of the seed's disk alone loses acknowledged writes.

Trigger: `restore` as in docs/backup.md, then the start of the three nodes. The seed confirms
writes while both peers still clone it, and loses its disk before the first clone completes.
storage.clone_bytes_per_second is 1MiB here, so that a small database clones for a minute; at
the default rate, docs/sizing.md gives 85 minutes for 500 GiB. `adopt` starts a shard in the
same way.

Failure: the peers have the log but not its base data. All three nodes wait for a clone donor
forever, and no copy can serve the acknowledged writes. Another `restore` discards them.

With --control, the seed loses its disk after both clones are complete.
"""

import json
import shutil
import sys
import time
from contextlib import suppress

from lib.harness import CheckFailure, assert_true, run_check
from lib.mysql_client import MySqlError

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 50
RECOVERY_TIMEOUT_S = 75


def start_node(cluster, node):
    cluster.spawn_launcher(
        "node", "--config", cluster.directory / "cluster.yaml", "--node-id", node["id"]
    )


def check_seed_loss(cluster):
    config_file = cluster.directory / "cluster.yaml"
    backup_directory = cluster.temporary_directory / "backup"
    cluster.run_sql(cluster.wait_for_nodes()[0], "CREATE TABLE bars.orders (id INT PRIMARY KEY)")
    nodes = cluster.wait_for_nodes()
    cluster.run_launcher(
        "backup",
        "--config",
        config_file,
        "--node-id",
        nodes[1]["id"],
        "--output-dir",
        backup_directory,
    )
    cluster.run_command("stop")
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.run_launcher(
        "restore", "--config", config_file, "--shard", 0, "--backup-dir", backup_directory
    )
    default_config = config_file.read_text()
    if not IS_CONTROL:
        config_file.write_text(
            default_config.replace("settings: {}", "")
            + "\nsettings:\n  storage:\n    clone_bytes_per_second: 1MiB\n"
        )
    for node in nodes:
        start_node(cluster, node)

    seed = cluster.wait_for_primary(150)
    with cluster.connect_mysql(seed) as connection:
        for row_id in range(ROW_COUNT):
            connection.execute_sql(f"INSERT INTO bars.orders VALUES ({row_id})")
    if IS_CONTROL:
        cluster.wait_for_nodes()
    peer_details = [node["detail"] for node in cluster.get_nodes() if node["id"] != seed["id"]]
    cluster.destroy_nodes(seed)
    config_file.write_text(default_config)
    start_node(cluster, seed)

    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        nodes = cluster.get_nodes()
        if nodes[0]["role"] == "primary":
            with suppress(OSError, MySqlError):
                [[row_count]] = cluster.run_sql(nodes[0], "SELECT COUNT(*) FROM bars.orders")
                assert_true(
                    int(row_count) == ROW_COUNT,
                    f"the primary has {int(row_count)} of {ROW_COUNT} acknowledged rows",
                )
                return f"all {ROW_COUNT} acknowledged rows survived the loss of {seed['id']}"
        time.sleep(2)
    raise CheckFailure(
        f"{seed['id']} acknowledged {ROW_COUNT} rows while its peers reported {peer_details}; "
        f"{RECOVERY_TIMEOUT_S} s after the loss of only its disk, no node serves them: "
        + json.dumps({node["id"]: node["detail"] for node in nodes})
    )


run_check(check_seed_loss)
