# A blocked handler stopped more than its key

Found by the independent tester of the clients, in two forms.

## After a reset

One call hung, the operator ran `groups reset`, and the member then held the shard without handling any key. It started the next epoch only once every call of the
previous one had returned, and only `close` interrupted calls.

A member now drops a lost epoch at once. `RunningCalls` outlives epochs: the next scheduler orders its events after the calls that still run, like earlier events, and
those calls are interrupted after `drainTimeout`. Interrupting alone was rejected, because a socket read ignores it. Starting without regard to the old calls was
rejected, because one key would run twice at once. A voluntary release still waits for running calls and interrupts none.

Tests: `GroupConsumerTest.uninterruptibleCallDelaysOnlyItsKeyAfterAReset` and `resetInterruptsABlockedBatchBeforeTheNextOneStarts`.

## After gaining a shard

A member that owned one shard let it use every thread. If those blocked, a shard that it gained later was never handled.

The reserve now depends on the cluster's shard count, not on the owned shards. Extra threads were rejected, because handlers rely on `parallelism` as a bound.
Cost: a member that owns one of several shards uses three quarters of its threads.

Test: `GroupConsumerTest.blockedShardLeavesThreadsForAShardThatTheMemberGains`.
