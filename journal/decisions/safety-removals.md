# Can the tests fail?

## The simulation

JRaft owns threads and clocks, and MySQL is a process, so neither can run under a seeded scheduler.
The simulation models both, and runs the product's role state machine, recovery rule, watermarks, read
gate, query scheduler and row cache. It does not run the capture, the feed, the tracker, the event
pipeline or the log store; tests with real processes cover those.

The role state machine makes blocking calls. Treating a step as atomic would hide crashes in the
middle of a promotion, so each modelled statement runs the event queue recursively while it "blocks".
Gaps between faults and their durations are log-uniform, from milliseconds to 8 s, which gives both
races and timeouts.

20,000 schedules had 538,541 faults, 97,238 promotions, 44,224 lost disks, 6,819 rewinds that removed
something, 5,987 kills inside a role step and 14.9 million checked reads, with no violation.

Before that, the schedules failed in two ways:

- **A product bug, in 18 of 20,000.** A primary's disk is backed up while a transaction waits. The
  transaction is rewound, and its GTID is used again. Much later the backup is restored. The rewind of
  that time compared only the GTID of a transaction that had expired from the log, and let crash
  recovery commit the wrong rows. Checkpoints then kept the last expired transaction's checksum, until
  the rewind was changed to discard the whole binlog, which needs no comparison.
- **A wrong expectation.** Restoring the seed node's disk from before the adoption needs an operator,
  because such data is never overwritten. The schedules no longer back up that state.

## Removals

`experiments/safety-removals/run.sh` removes one mechanism from a copy of the source, and requires
each test to pass before and to fail after.

| Removed | Simulation, of 2,000 schedules | With real nodes |
| --- | --- | --- |
| Event gate: emit at `durable` | 2,000 fail; first `EVENT_WAS_VISIBLE_ON_PRIMARY` | `GateIT`: all three nodes emit while the primary is held |
| Read gate: every request waits for position 0 | 2,000 fail; first `WAIT_ENDS_AFTER_VISIBILITY` | `GateIT`: the read on a paused replica is not refused as `NOT_VISIBLE_YET` |
| Quorum wait: a sent append counts as stored | Not applicable, since Raft is modelled | `GateIT`: the commit or its event gets through with both followers paused. `RaftConsensusIT`: an append commits with no follower |
| Rewind: start MySQL at once | 1,182 fail; first `MYSQL_HOLDS_LOG_PREFIX` | `RoleRecoveryIT`: the former primary does not rewind |
| Recovery rule: take part at once | 115 fail; first `COMMITTED_LOGS_AGREE` | `RaftConsensusIT`: a node that lacks 100 confirmed transactions is elected. `FaultIT`: the copies diverge |

The first run exposed a weak test: `GateIT` passed without the read gate, because a read on the paused
MySQL server timed out with another retryable error. It now caches the row's absence first, and
requires the gate's own error code.

## The fault campaign

Once the row cache ran ahead of MySQL, the campaign's own observers hid that state: each node got a wait every 20 ms, which suspends batching.
No read touched a table that DDL or XA changed either. With older tokens on one shard and the counter table on the other,
a campaign of five `stop-mysql-replica` faults failed for each of three removals, in one run each:

| Removed | Result |
| --- | --- |
| A fill's look-back at changes that the cache has applied | 74 of 76,637 reads wrong |
| A wait ends at the cache's position instead of `visible` | 39 of 77,859 reads wrong; the benchmark's own read-backs were all right |
| DDL does not clear the cache | All four readers of the counter table fail |

Seven more removals cover the `clients` and `eviction` profiles. Each campaign had one fault, and passed without the removal.

| Removed | Result |
| --- | --- |
| A gateway's read gate opens one position early | Stale reads of the generated column and the counter table through a gateway. A first run on saturated cores had only timed out before its fault. |
| A gateway never gives up on a silent shard | 44,261 events or reads of the other shard exceed 5 s |
| The client's ping timeout | Events pause for 8.5 s while the primary is reachable |
| `cascade` events of deletes | Both copies keep a deleted child row |
| Tables with cascades are not cached | Stale reads of the `ON UPDATE CASCADE` table |
| Deletes in keys-only streams | 932 violations of the event order |
| An evicted segment stays readable while one bit of it changes | A read returns a wrong generated value |

## Quarantines and groups

| Removed | Result |
| --- | --- |
| Quarantine marks survive a restart | One `repair` fault fails: the table becomes undecided without a promotion |
| An interrupted handler's event is incomplete | `GroupFaultIT` passed in one run, because a handler of 1 ms is rarely interrupted and a later snapshot restores its row. It fails now that a stop meets blocked handlers. |

The automatic repair had also weakened every campaign: a difference that a fault caused could be repaired before the final comparison. A run
therefore fails if the nodes' logs show a quarantine that its SQL does not explain.
