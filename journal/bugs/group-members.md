# Faults of group members, found by reading the code

Each has a test that injects its trigger; only the last needs a cluster.

| Fault and cause | Fix | Test |
| --- | --- | --- |
| A Java member set a first offset at `latest` as soon as shard 0 had answered. If shard 0 was down at the group's creation, a restarted member could miss the earlier time of another shard, and skip the events in between | It also waits for each other shard's answer or timeout | `GroupOriginTest.originalFirstShardDecidesOnlyWithoutAnAnswerOfTheOthers` |
| A release that timed out was not repeated. Its offset was lost, and the member could consume the same epoch again while the release was still under way | Java and Python repeat it until the leader answers | `ShardMembershipTest.releaseIsRepeatedAfterItsTimeout`, `test_failed_release_is_repeated` |
| A snapshot cursor holds two whole keys. Above 20,000 characters its commit failed the shard, which then restarted at the same rows | Such a cursor is not committed, so the offset stays before it. No higher limit would suffice, because a key with a prefix length can be of any size | `cursorAboveTheLimitIsNotCommitted`, `test_cursor_above_limit_is_not_committed` |
| One shard's `INTERNAL` failed a whole HTTP heartbeat, which ended a Python member | The shard is listed in `failed_shards` | `heartbeatContinuesBesideAShardWithAnInternalError` |
| Python ended at the first `UNAUTHENTICATED`, which a lagging node can answer for a new key | It tries other nodes for 2 s | `test_key_is_rejected_only_after_retries` |
| The admin key was never stored as a group's key, so any key could join, reset or delete its groups | A member's key is stored, also the admin key. A group that an operator prepared still passes to its first member, and until then only the admin key resets or deletes it | `ConsumerGroupIT.otherKeyCannotResetOrDeleteAGroupOfTheAdminKey` |

**Not changed.** A first offset at `latest` still waits for shard 0. Only the oldest shard can tell a new group from an old one on added shards, so starting without it could skip events.
Waiting for all shards instead would cover a group that was created only on shards that are all down now, which has handled no event, but one down shard would then stop every new group.

An HTTP member without `tables` is still accepted. A member commits offsets for whatever it has streamed, so `tables` can only catch a mistake, and refusing would stop members that are right.

**Cost.** A new group at `latest` starts up to 2 s later while a shard is down. Closing a Java member whose shard has no leader takes up to its drain timeout plus 10 s. A wrong API key fails 2 s later in Python.
