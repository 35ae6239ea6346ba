# Where a group starts, and what its offset covers

## Problem

Groups lost events in five ways although the log was right: a caught interrupt counted as success; a second snapshot dropped the backlog's deletes;
a restored or added shard started at `latest`; a member with fewer tables moved the offset past the others; and a deposed leader renewed a lease.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Was a handler interrupted? | The thread's flag alone: `catch (Exception e)` clears it | Also whether the pool was stopped before the handler returned |
| Deletes before a second snapshot | A synthetic truncate, which empties a live index and misleads handlers that are not copies | The snapshot's cursor starts at the old offset. An expired backlog is an error |
| Is the group older than this log? | Groups in the backup, which misses added shards and groups created after the backup. Asking other shards from the node, which has no key of its own | Groups and histories carry creation times, and the member's heartbeats to all shards already collect them |
| No shard can tell, because all were restored | An error, which every new group would get | Start at the restored log's beginning while it is retained. A new group gets extra events, and none is lost |
| A member names more tables | Widening the group silently, which skips the added tables' earlier events without a word | An error, and `groups set-tables` |
| Does this node still lead? | A log entry per heartbeat batch, which adds fsyncs for idle groups. A clock-based lease, which a paused machine breaks | One status poll of the peers for all requests of 10 ms |

The cost of the third: a new group at `latest` waits while shard 0 is down. It then starts at its creation time, so the wait loses nothing.

## Do the tests detect the faults?

With the interrupt check, the backlog before a second snapshot and the quorum check removed together, `GroupConsumerTest`, the sink comparison of
`GroupFaultIT` and the deposed leader case of `ConsumerGroupIT` all failed in one run. The removals were not run separately.
