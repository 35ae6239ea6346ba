"""U14: after an interrupted `cluster add-shard`, each repetition fails and adds another shard.

Trigger: the command gets SIGTERM after it has saved cluster.yaml, and the operator repeats it.

Failure: the repetition exits with 1 ("s1-a.pem: no such file or directory"), and cluster.yaml
has two new shards. No command removes a shard. Every command that rewrites the bundles fails
until `certificates renew`, which the manual does not say.

With --control, the first command is not interrupted.
"""

import sys

from lib.harness import Cluster, assert_true, run_check, wait_until

HOSTS = ["127.0.0.1"] * 3


def check_interruption(cluster: Cluster) -> str:
    directory = cluster.temporary_directory / "operator"
    config_file = directory / "cluster.yaml"
    hosts_file = cluster.temporary_directory / "hosts.txt"
    hosts_file.write_text(" ".join(HOSTS))
    cluster.run_launcher("cluster", "init", "--hosts", hosts_file, "--output-dir", directory)
    arguments = ["cluster", "add-shard", "--client-config", directory / "client.json", *HOSTS]
    command = cluster.spawn_launcher(*arguments)
    if "--control" not in sys.argv:
        wait_until(lambda: "s1-a" in config_file.read_text(), "shard 1 in cluster.yaml", 30, 0.001)
        command.terminate()
    exit_status = command.wait() and cluster.spawn_launcher(*arguments).wait()
    shard_count = config_file.read_text().count("- shard:")
    assert_true(
        (exit_status, shard_count) == (0, 2),
        f"add-shard exited with {exit_status}; cluster.yaml has {shard_count} shards, expected 2",
    )
    return "cluster.yaml has 2 shards"


run_check(check_interruption)
