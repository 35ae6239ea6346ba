"""A7, A8: `backup` certifies a replica that has skipped an acknowledged statement.

Trigger: a replica cannot apply DDL that names no table, so it needs a clone but quarantines
nothing. Here the primary runs MySQL 8.4.2, the replica runs 9.3.0, and the statement is CREATE
DATABASE library, whose name is reserved from 9.2. It is the second such statement, so the clone
waits for its backoff, which is 15 s to 4 hours.

Failure: `backup` exits with 0 and writes may_be_stale=false. The restored shard lacks the
database.

With --control, the second statement quotes the name.
"""

import shutil
import sys

from lib.harness import Cluster, assert_true, run_check, wait_until
from mysql_series import NEW_VERSION, OLD_VERSION, restart_with_mysql, select_mysql


def check_backup(cluster: Cluster) -> str:
    config_option = f"--config={cluster.directory / 'cluster.yaml'}"
    backup_directory = cluster.temporary_directory / "backup"
    primary, replica, _ = nodes = cluster.wait_for_nodes()
    restart_with_mysql(cluster, replica, NEW_VERSION)
    cluster.wait_for_nodes()
    cluster.run_sql(primary, "CREATE DATABASE library")
    wait_until(
        lambda: any(node["role"] == "recovering" for node in cluster.get_nodes()), "the first clone"
    )
    cluster.wait_for_nodes()
    name = "`library`" if "--control" in sys.argv else "library"
    cluster.run_sql(primary, f"DROP DATABASE `library`; CREATE DATABASE {name}")
    backup = cluster.spawn_launcher(
        "backup", config_option, "--node-id", replica["id"], "--output-dir", backup_directory
    )
    if backup.wait() != 0:
        return "backup refused the replica"
    cluster.run_command("stop")
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.run_launcher("restore", config_option, "--shard", 0, "--backup-dir", backup_directory)
    cluster.run_command("start")
    assert_true(
        cluster.run_sql(cluster.wait_for_primary(60), "SHOW DATABASES LIKE 'library'"),
        "backup exited with 0, but the restored shard lacks the database `library`",
    )
    return "the restored shard has the database"


select_mysql(OLD_VERSION)
run_check(check_backup)
