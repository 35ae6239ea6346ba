# A blocked call stopped its shard after a member joined and left

**Found by** the independent tester of consumers. One call blocked, and a second member ran for 10 s. The first then handled no key of the shard that was to move, and reported no failure.

**Cause.** A drain ended only with the last running call, and the leader's release timeout ended with its request. The drain after a shard's permanent error had the same fault, and also cleared that error after 5 s.

**Fix.** After `drainTimeout`, a member of which no release is requested drops the drained processor. It starts another at the stored offset in the same epoch, ordered after the running calls.
Releasing the shard was rejected, because a next owner would overlap with the call. Resuming the old processor was rejected, because it has discarded its cancelled events.

**Tests.** `ShardMembershipTest.blockedCallDelaysOnlyItsKeyAfterAReleaseRequestIsWithdrawn` and `failedShardIsRetriedBesideABlockedCall`.

**Cost.** The blocked event and those after it are delivered again, as they would be to a next owner.
