# `rolling-restart` used the roles of its start

**Found by** reading the code.

**Symptom and cause.** The command read a shard's roles once. After a failover it restarted the new primary as if it were a replica: before
the other replica, and without waiting for repairs.

**Fix.** It chooses each node from a current status, and chooses again if that node's role or process changed during the waits. Stopping at
any role change was rejected, because the restart of the primary is itself one.

**Test.** `OperatorCommandsIT.restartsTheCurrentPrimaryLastAfterARoleChange`. **Cost.** None.
