# `tail` succeeded without one of its shards

Found by the independent tester of the clients. With one of two shards paused, `tail` printed a warning after 15 s and later exited with 0, although the manual says that it fails.

It failed only if no shard had answered. It now fails if any has not. Test: `UnknownTableIT.unreachableShardFailsTailButDoesNotMakeItsTableUnknown`.
Cost: to follow the other shards during an outage, name them with `--shard`.

The independent tester of consumers then found that `tail` ignored a silent shard once another had failed, because that failure completes `whenStarted`.
It now asks for the shards that have neither started nor failed. The same test covers this.
