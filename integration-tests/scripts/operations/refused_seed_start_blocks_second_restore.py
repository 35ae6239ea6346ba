"""A9, M1: the documented recovery from an interrupted `restore` fails once the seed was started.

Trigger: `restore` gets SIGTERM, as at a reboot, after which systemd starts the seed. The seed
refuses to start. The operator deletes tidemark-staging-* and repeats the command, as the seed's
message and docs/adoption.md say.

Failure: `restore` refuses the directory as not empty. The constructor of Node has written
mysql-ca.pem and mysql-identity.pem, before lockDataDirectory checks or locks the directory.
`adopt` has the same check.

With --control, the seed is not started.
"""

import shutil
import sys

from lib.harness import Cluster, assert_true, run_check, wait_until


def check_second_restore(cluster: Cluster) -> str:
    config_option = f"--config={cluster.directory / 'cluster.yaml'}"
    backup_directory = cluster.temporary_directory / "backup"
    cluster.run_launcher(
        "backup", config_option, "--node-id=s0-b", f"--output-dir={backup_directory}"
    )
    cluster.run_command("stop")
    shutil.rmtree(cluster.directory / "data")
    arguments = ["restore", config_option, "--shard=0", f"--backup-dir={backup_directory}"]
    restore = cluster.spawn_launcher(*arguments)
    wait_until(lambda: any(cluster.directory.glob("data/*/*/copy/mysql.ibd")), "the copy")
    restore.terminate()
    restore.wait()
    if "--control" not in sys.argv:
        exit_status = cluster.spawn_launcher("node", config_option, "--node-id=s0-a").wait(60)
        assert_true(exit_status == 1, f"the seed exited with {exit_status}, expected 1")
    [staging_directory] = cluster.directory.glob("data/*/tidemark-staging-*")
    shutil.rmtree(staging_directory)
    remaining_names = sorted(path.name for path in cluster.directory.glob("data/*/*"))
    exit_status = cluster.spawn_launcher(*arguments).wait()
    assert_true(exit_status == 0, f"restore exited with {exit_status} beside {remaining_names}")
    return "the second restore succeeded"


run_check(check_second_restore)
