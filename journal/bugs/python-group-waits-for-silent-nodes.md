# Silent shards delayed a Python group's other shards

**Found by** the independent tester of the clients. With two of three shards paused, the events of the third waited for up to 5 s, repeatedly.

**Cause.** After a heartbeat with unavailable shards, the member excluded the answering node and checked the others in turn, for 1 s each. That outlasted its leases.

**Fix.** The answering node remains the last candidate, and health checks overlap after 150 ms without an answer. Reads and streams select their nodes the same way.
Never leaving the answering node was rejected, because it may be the one that is cut off.

**Test.** `test_heartbeat_does_not_wait_for_silent_shard`.

**Cost.** One short-lived thread per health check. A client can change to another replica when its own takes over 150 ms to answer one.
