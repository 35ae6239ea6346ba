# One shard's refused snapshot stopped the other shards

**Found by** the independent tester of the clients (`snapshot_refusal_of_one_shard_stops_group.py`).

**How it showed.** A table without a key was truncated on one shard during a group's snapshot. Each member ended when it got that shard, so nobody consumed the other. An HTTP stream of both shards ended too.

**Cause.** The refusal is an `INVALID_REQUEST`, which every client took for an error of the whole consumer.

**Fix.** In an event stream that code fails only its shard: in Java and Python subscriptions and groups, over HTTP and in the Kafka connector. In a heartbeat it still ends the member.
A new error code was rejected, because programs that handle the documented one would break.

**Tests.** `SnapshotIsolationIT.refusedSnapshotFailsOnlyItsShard`, and `test_refusal_is_a_failure_of_its_shard` for Python.

**Cost.** A group retries the refused snapshot every 5 s. A member ends for a request that all shards refuse only once it has seen all of them fail.
