# An interrupted `cluster add-shard` left a shard without certificates

**Found by** the independent tester of the operator's tools (`interrupted_add_shard_blocks_later_commands.py`).

**How it showed.** After SIGTERM, every command that writes bundles failed, and a repetition added a second shard.

**Cause.** The command saved `cluster.yaml` before it issued the certificates.

**Fix.** It issues them first. It writes `client.json` last, and a repetition completes a shard that this file lacks. `replace-node` keeps its order, because peers would reject the new certificate under the previous configuration, and its node always has a file.

**Test.** `ClusterDirectoryTest`.
