# A running Python member continued after a restore

**Found by** the independent tester of the clients. A shard was restored without a row that the member had handled. It continued without an error, while a Java member reported `INVALID_TOKEN`.

**Cause.** The restored shard's new epoch replaced the worker before its stream or its commit failed.

**Fix.** The member remembers the history of each shard that it has consumed. If that changes, the shard fails with `INVALID_TOKEN` until the status shows a reset.
Detecting a lower epoch was rejected, because the new epoch can be higher too.

**Test.** `test_consumed_shard_fails_from_its_restore_until_a_reset`.

**Cost.** Such a member needs a reset or a restart, as in Java.
