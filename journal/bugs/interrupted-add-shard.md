# An interrupted `cluster add-shard` left a shard without certificates

**Found by** the independent tester of the operator's tools (`interrupted_add_shard_blocks_later_commands.py`).

**How it showed.** After SIGTERM, every command that writes bundles failed, and a repetition added a second shard.

**Cause.** The command saved `cluster.yaml` before it issued the certificates.

**Fix.** It issues them first. It writes `client.json` last, and a repetition completes a shard that this file lacks. `replace-node` keeps its order, because peers would reject the new certificate under the previous configuration, and its node always has a file.

**A second case.** A local command then starts the nodes, for many seconds after `client.json`. Its repetition after a kill there, or after the kill of a new node, added a further shard, which no command removes.
The file `.shard-N.pending` now lasts until the command succeeds, and replaces the test of `client.json`.

**Tests.** `ClusterDirectoryTest` and `AddShardFaultIT`.
