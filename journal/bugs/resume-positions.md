# Resume positions that were still `latest`

**Found by** the independent tester of the clients; the twins by reading the code.

**How it showed.** A Java consumer of two shards awaited `whenStarted()`, stored `getResumePositions()` before it had polled the second shard, and restarted.
The stored text was `latest`, so that shard's commits in between never arrived.

**Cause.** `whenStarted()` completed when each first heartbeat was queued, but the position changed only when that heartbeat was polled.

**Fix.** A shard's first heartbeat sets its resume position on arrival. Delaying `whenStarted()` until the poll was rejected: callers await it before they poll.

| Twin | Fault | Fix |
| --- | --- | --- |
| Server-sent events of several shards | The first lines had no id, and the next id could name `latest` or `snapshot` for a shard for a second after its start. Two such shards gave an id that a resume refused | Each shard's first heartbeat is polled before any line of it is written, and forces an id. A name appears once |
| `SubscriptionRequest.Builder.from` | The last named position replaced the others, so a stored `snapshot` could resume as `latest` | Different names, one of them from a collection, are an error. Choosing the earlier one was rejected, because it replays events on a shard that asked for `latest` |
| Python | None: `get_resume_positions` first removes each shard's leading heartbeats | |

**Tests.** `SubscriptionTest.startedShardHasAFixedResumePositionBeforeItIsPolled` and `namedResumePositionIsNotReplacedByAnother`, `HttpApiIT.eventIdHasTheStartOfEachShardFromItsFirstLine`.

**Cost.** One more event id per shard that starts late.
