# Commits and the applier on machines whose cores are withheld

## Problem

In the [full-size run](main-job.md#full-size-with-pools), the tail was the commits of a few shards whose hosts withheld up to half of their cores. With a zone lost, commit p99 rose to 11 s.

| That run's machines | Cores withheld, of 4 | Transactions per log entry | Proposal to acknowledgment, ms | Binlog write to acknowledgment, ms | Log fsync, ms | MySQL's cores |
| --- | --- | --- | --- | --- | --- | --- |
| Primaries | 0 to 0.1 | 1.2 to 1.6 | 2.5 to 4.3 | 2.8 to 4.9 | 0.4 | 0.5 to 0.75 |
| A primary | 0.75 | 2.4 | 6.3 | 8.8 | 1.4 | 0.95 |
| A primary, until it handed over | About 1.5 | 6.3 | 16 | 27 | 3.9 | |
| Replicas | 0.1 | | | | 0.6 | 0.4 |
| Replicas | 1.1 | | | | 2.1 | 0.6 to 0.95 |

Shard 12's commit p99 of 2.0 s had no cause of its own. That starved primary was its first, and handed over 5 s before the measured time. The writers' backlog drained in the first 4 s.

## Serial wake-ups

| Step | The thread that wakes | Whose |
| --- | --- | --- |
| 1 | The dump thread, after the binlog write | MySQL |
| 2 | The capture | Ours |
| 3 | `raft-io`, which appends and sends | Ours |
| 4 | The follower's event loop for entries | Ours; the floor has it |
| 5 | The same, after its fsync | Ours; the floor has it |
| 6 | `raft-io`, which commits, applies and acknowledges | Ours; the floor has it |
| 7 | The acknowledgment receiver | MySQL |
| 8 | The leader of the commit group | MySQL |
| 9 | The writer's session, and the tracker's | MySQL |
| 10, 11 | The tracker, and `raft-io` for the notice | Ours |
| 12 to 14 | The replica's event loop for notices, its decoder and its output loop | Ours |

A transaction also waits for the [previous group's](commit-path.md#roofline) steps 1 to 8. JRaft's three queues and its pools were [already bypassed](raft-hand-offs.md), and InnoDB's log threads were off.
So of nine wake-ups until the commit, only step 3 can be removed without a change to MySQL. We had expected more. ZGC's pauses were 12 ms in 5 minutes on the starved machine, without the time to reach a safepoint, which was not recorded.

## The model

`experiments/stolen-cores/run_starved_shard.py` gives each node 4 cores. A real-time process takes each core in exponential bursts, with a mean period of 10 ms. Each thread is pinned to a random core for 100 ms at a time,
because a guest cannot avoid a core that its host withholds. The round trip is about 2 ms, with TLS, 1,458 tx/s and 128 writers. With 30% withheld it gives 2 transactions per entry and 6 ms from proposal to acknowledgment, like the second row above.
It does not model the fleet's tunnel, which costs CPU and a wake-up for each packet.

## The applier

MySQL 9.3 always has a worker. Its default scheduler hands over a transaction only when that worker is idle, so each transaction costs two serial wake-ups, and the coordinator spins once there is a backlog.
`measure_applier.py`, 4 cores of a quiet machine, two runs of 1.5 s each, in tx/s:

| Withheld | 0 | 25% | 40% | 50% | CPU per transaction, µs |
| --- | --- | --- | --- | --- | --- |
| 4 workers | 8,716; 8,877 | 2,870; 3,330 | 1,583; 1,424 | 652; 624 | 289 to 1,133 |
| 1 worker, as before | 6,003; 6,799 | 3,554; 4,075 | 2,527; 2,570 | 1,540; 1,845 | 302 to 494 |
| The same with `GTID_ONLY` | 8,814; 8,934 | 4,808; 5,220 | 3,481; 3,664 | 2,523; 1,892 | 237 to 382 |
| **1 worker, `replica_parallel_type=DATABASE`** | 7,830; 7,380 | 4,623; 5,051 | 4,252; 4,945 | 4,379; 4,321 | 152 to 229 |
| The same with `replica_checkpoint_group=8192` | 7,762; 8,923 | 5,272; 5,572 | 4,006; 3,962 | 3,455; 4,141 | 161 to 212 |
| `DATABASE` with `GTID_ONLY` | 11,771; 11,366 | 9,065; 9,429 | 7,250; 7,697 | 5,720; 5,936 | 111 to 132 |

`DATABASE` queues the events. We had [rejected it](lost-zone.md#the-applier-on-a-starved-host) after one sample at 25%, where it gains least. It is deprecated and gone in 9.5, so the node uses it on 9.3 and 9.4.

- It refuses `replica_preserve_commit_order`, which one worker does not need. The safety check requires that setting or at most one worker.
- It rejects a transaction of only `BEGIN` and an XID event, which omitted tables produce. The feed's tests found that. Such a transaction now ends with `COMMIT`.
- By MySQL's source, it drains the queue after each transaction on a foreign key's parent. The feed clears the flag that asks for that. We did not time the flag.
- Four workers are faster only below about a tenth withheld, by interpolation. They now start at a run share of 0.95, and stop below 0.85.

`GTID_ONLY` would gain another half, but needs `REQUIRE_ROW_FORMAT`. That rejects the event before a `CREATE EVENT` whose schedule uses `RAND()`, so the node would have to switch the channel for such statements. Not built.

## Flow control with a lost node

The four slowest shards of the lost zone each had a starved replica as their only one. Flow control limited commits to 90% of its apply rate, which moved the backlog into the writers' queues.
It did so to shorten a failover, and none is possible with a node lost. Reads from the cache do not wait for the applier either.

| Option | Verdict |
| --- | --- |
| No limit while a node is lost | The backlog has no bound, and becomes failover time when the node returns. |
| A higher target backlog | A batch job fills it in seconds, and delays the failover after each restart. |
| **Allow twice the rate from before the loss, up to a backlog of 15 to 30 s** | Chosen. A new burst of writes is limited as before. It lasts while the returned node catches up, for 5 minutes at most. |

The cost is that uncached reads on that replica wait for its backlog, and that a failover before the returned node has caught up can take up to 30 s. `FlowPolicyTest` has the cases.
