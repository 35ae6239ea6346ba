# A Java member ignored a reset after a restore

**Found by** the independent tester of the clients. A member was paused during a restore and the operator's reset. It then reported `INVALID_TOKEN` until it restarted, also after a repeated reset.

**Cause.** It detected a reset by a change of the offset's text after the failure.

**Fix.** A group stores the time of its last reset, and the member resumes if that differs from the value with which it last started the shard.
The epoch was rejected, because reassignments change it too, and a counter, because a restore restarts it.

**Test.** `ShardMembershipTest.resetToTheSameOffsetResumesAFailedShard`.

**Cost.** One optional JSON field in group records and statuses.
