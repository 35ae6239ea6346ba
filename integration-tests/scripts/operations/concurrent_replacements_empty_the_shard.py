"""B1, U8: concurrent `replace-node` commands retire all three copies of a local shard.

Trigger: one command for each node of a healthy shard starts at the same time, as with `xargs -P`.

Failure: all exit with 0, and the shard accepts writes without any of its data, which remains only
in the directories that the commands offer for deletion. ReplaceNodeCommand.checkPeers runs once,
outside the directory's lock, and is not repeated after the node has stopped.

With --control, the commands run one after another.
"""

import sys

from lib.harness import Cluster, assert_true, run_check


def check_replacements(cluster: Cluster) -> str:
    commands = []
    for node in cluster.wait_for_nodes():
        commands.append(cluster.spawn_launcher("replace-node", "--node-id", node["id"]))
        if "--control" in sys.argv:
            commands[-1].wait()
    exit_statuses = [command.wait() for command in commands]
    primary = cluster.wait_for_primary(120)
    assert_true(
        cluster.run_sql(primary, "SHOW DATABASES LIKE 'bars'"),
        f"replace-node exited with {exit_statuses}, and {primary['id']} is an empty primary",
    )
    return f"replace-node exited with {exit_statuses}, and the shard has its data"


run_check(check_replacements)
