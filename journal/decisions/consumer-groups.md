# Consumer groups without a coordinator

## Problem

A service's instances must share 48 shards, a dead instance's shards must move within 5 s, and a paused
former owner must not commit. Shards share nothing, and a failure of one must not delay another.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Result |
| --- | --- |
| One shard's leader coordinates a group | Its failover would stop rebalancing, and expire sessions, on all 48 shards |
| Members take free leases, up to a fair share | The fair share needs the member count, so it needs membership anyway |
| Every leader tracks the members and takes `members[shard % n]` | Balanced, but a change of `n` moves nearly every shard |
| Every leader tracks the members and runs rendezvous hashing with bounded load | Balanced to within one shard (property test) and needs no agreement between leaders |

Leaders that disagree about the members cause only a temporary imbalance, because each decides about
its own shard alone. Safety does not rest on the leader: the epoch is checked when the log applies a
commit. Sessions are not replicated, so heartbeats cost no fsync; a new leader instead honors the
recorded owner for one session timeout. Commits are collected for 25 ms, so 300 groups add at most 40
log entries a second, not 400.

## Cases that changed the design

- An epoch counter per group restarts when the group is deleted and recreated, and would then accept an
  old owner. The counter is per shard.
- A new group that starts at `latest` and crashes before its first commit would restart at a later
  `latest`. The Java member commits the resolved start before it handles any event.
- Routing by key bytes reorders `DELETE 'a'` and `INSERT 'A'` under a case-insensitive collation. Folding
  the text would only approximate MySQL's collations. Key bytes change only through a delete, so such
  deletes first ran alone, which is exact but cost most of the parallelism. [Handler scheduling](handler-scheduling.md) replaced that.
- A snapshot row's token is not a resume position. During a snapshot only a batch's cursor is committed.
- A reset to a time before the retained log would silently start later than requested. It is refused.

## Measurement

`experiments/client-routing/group_takeover.py`, one shard, two example processes, on a busy 32-core
machine. Seconds from the signal until the other member is the owner:

| Member | SIGKILL | SIGSTOP |
| --- | --- | --- |
| Java, heartbeat every 750 ms | 2.63, 3.24, 2.83 | 2.35, 3.40, 3.46 |
| Python over HTTP, every 1 s | 2.53, 2.83, 2.85 | 3.02, 2.97, 3.18 |

The bound is the 3 s session plus one heartbeat interval. The cost of 300 active groups was not measured.

## Pauses, skips and backfills

All three are one log command, which is a compare-and-set on the epoch and fences the owner, as a reset does. A member therefore learns of a change only when it starts a shard, and has no second way to change course.

| Feature | Chosen | Rejected |
| --- | --- | --- |
| Pause | The leader assigns the shard to nobody, so released members obey. The command waits out the 3 s lease | Asking the owner to release: it repeats no event, but a dead or blocked owner gives no time at which the pause holds |
| Skip | The group stores the token, and members omit that event | A reset to the token: it also passes every unhandled event before it, and those of other keys usually exist |
| Backfill | The offset becomes a snapshot cursor that has passed all tables, and lists one to be scanned again | A second stream with its own offset: its rows would have no order against the changes |

The backfill needed no change of the scanner or the cursor's format. That is also why it has no `where` of its own, and refuses tables without a primary key.
