# A new group skipped a transaction that was still committing

**Found by** the independent tester of consumers. A group was created during the `COMMIT` of 50 MB. The rows were neither on the primary after the creation nor in the group's events.

**Cause.** The first offset came from a search by MySQL's commit timestamp, which precedes the quorum, the visibility and the confirmation. The search also compared
the clocks of different nodes. `reset --to latest` had a twin: it used the end of the log, which precedes visibility too.

**Fix.** `latest` is the position that is visible on the primary. Each shard stores it in the command that creates the group, and a first offset never exceeds it, so no clock can cause a skip there.

A shard that missed the creation has only another shard's time:

1. The member converts that time to the shard's clock, if the leaders' answers prove that the clocks differ.
2. Every node samples the primary's visible position by its monotonic clock, and the leader takes the last sample before that time.
3. A leader that has started since then searches by commit timestamp, with a margin of 60 s.

| Rejected option | Why |
| --- | --- |
| A margin on all shards | Every new group would get earlier events |
| The position of the creating log entry | A transaction is in the log before it is visible |
| Creating a group only while all shards answer | One down shard of 48 would stop every new group |
| Always correcting by the measured clock difference | Its error is a round trip, so synchronized clusters would deliver writes from before the join |

**Limit.** A shard that missed the creation has no causal order with it, so clocks remain in three cases, none of which was reproduced on a cluster: a difference below the
member's round trip; a later change of leader, on either side, between nodes whose clocks differ; and case 3 with a commit that lasts over 60 s.
An attempt to reproduce the second with libfaketime failed, because the node under it did not become a replica in time. Each node could record the creation by its own clock
when it applies it, which would cover that case until the node restarts. That was not built.

A developer later reproduced the second in a unit test: the member converted a former leader's time with its successor's clock, and got a creation time 10 s too late.
It now uses the highest clock offset among the leaders that have reported that time, which gives the earliest start (`GroupOriginTest.changeOfLeaderDoesNotDelayTheCreationTime`).
A member that joins after the change has never seen that clock. The time at which a node applies the creation would not close this: it is an upper bound, and a skip is excluded only by a lower one.
`GroupOriginTest.memberThatJoinsAfterAChangeOfLeaderConvertsTheCreationTime` shows that, and `OffsetResolverTest.restartedLeaderOmitsEventsFromBeforeTheCreation` the earlier events of case 3.
A smaller margin there would skip long commits.

**Tests.** `ConsumerGroupIT.groupsCreatedOrResetDuringACommitDoNotSkipIt`, `OffsetResolverTest.latestPrecedesATransactionThatWasLoggedButNotVisible` and
`GroupOriginTest.creationTimeIsConvertedToTheClockOfTheTargetShard`.

**Cost.** A creation or reset waits up to 200 ms for running commits. A shard that missed the creation can deliver earlier events: 60 s of them in case 3.
Group records and statuses gain optional JSON fields, which earlier releases ignore. A record that such a release wrote or restored has no position, and uses the time.
