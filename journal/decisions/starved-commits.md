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

## The commit path

`capture-variants.patch` at `aec163a4` switches the variants while one shard runs. Each row is one change by itself. Figures are the median second's commit p50 / p99 in ms, of phases of 6 s on 32 quiet virtual cores.

| Variant | Nothing withheld | 15% of each node, two runs | 30% of the primary and 10% of the others, two runs | 30% of each node | The primary's node, cores at 15% |
| --- | --- | --- | --- | --- | --- |
| None, the last phase | 7.1 / 12 | 11.3 / 28; 11.4 / 27 | 19.8 / 55; 20.1 / 54 | 24.8 / 66 | 0.56; 0.60 |
| None, the first phase | 8.0 / 13 | 10.2 / 25; 10.7 / 26 | 21.5 / 59; 20.4 / 57 | 19.4 / 57 | 0.64; 0.76 |
| **The node fsyncs the binlog every 400 ms, instead of `sync_binlog=500`** | 7.6 / 20 | 11.0 / 27; 10.3 / 22 | 19.9 / 50; 19.3 / 52 | 21.2 / 54 | 0.62; 0.55 |
| The capture waits while 2 entries are in flight | 8.6 / 16 | 13.9 / 33; 12.1 / 27 | 23.4 / 55; 21.6 / 50 | 22.7 / 60 | 0.50; 0.59 |
| The same with 3 | 9.2 / 20 | 12.1 / 29; 11.4 / 26 | 19.7 / 46; 19.3 / 54 | 19.5 / 49 | 0.50; 0.54 |
| The capture waits half a round after each entry | 9.3 / 51 | 14.3 / 31; 12.2 / 26 | 25.4 / 60; 23.1 / 63 | 26.0 / 61 | 0.45; 0.47 |
| A quarter of a round | 8.5 / 27 | 12.7 / 31; 11.3 / 25 | 22.3 / 50; 19.5 / 48 | 19.8 / 51 | 0.50; 0.46 |

The background fsync lowers p99 by about 7% under steal, which is near the noise. Its one phase without steal was worse. We keep it because an fsync inside MySQL's sync stage stops every commit.

We had expected a starved primary to need explicit batching. It already batches, because the capture reads all that has arrived. A capture that waits adds two wake-ups when an entry commits: its own, and `raft-io`'s.
So we also tried a limit in `TermWriter`. The capture goes on reading, and `raft-io` sends the waiting entries in the task that commits a batch. That also removes step 3 for them.

| Batches in flight | Nothing withheld | 15% | 30% | Cores without steal: the primary's node; a replica's |
| --- | --- | --- | --- | --- |
| No limit | 8.8 / 22; 8.1 / 15; 7.9 / 14 | 12.3 / 30; 21 / 51; 12.6 / 32 | 28 / 86; 24 / 67; 22 / 51 | 0.94, 0.82, 0.75; 0.79, 0.68, 0.57 |
| 3 | 28 / 55; 7.8 / 15 | 10.9 / 27; 11.9 / 28 | 52 / 113; 18 / 52 | 0.96, 0.65; 0.62, 0.47 |
| 2 | 9.7 / 18; 19 / 54 | 13.4 / 33; 40 / 108 | 28 / 70; 41 / 91 | 0.73, 0.59; 0.61, 0.50 |

That machine's own host withheld 1 to 2 cores on average. The slow phases occurred in both shards of a run at once, so we attribute them to the host, but both shards also ran the same variant then.
In the other phases, a limit of 3 cost no latency and saved about 0.1 cores on each node. With 40% of the primary withheld, 2,200 tx/s built a backlog in some phases with each variant, so no gain in the highest rate is shown.

On 16 shards of separate machines, one run each, the limit of 3 gave a commit p50 of 6.6 ms against 7.4, the median shard's p99 22.8 against 21.3, 9,900 packets/s against 10,200, and equal cores.
**No limit is applied:** that is no clear gain, and on a long round trip each entry would wait for a part of it. The patch keeps the code.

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

In the model without steal, the worker's and the coordinator's wake-ups fell from 8,200 to 850 a second. On 16 shards of separate machines, the median replica's MySQL used 0.31 cores, against 0.6 in the full-size run.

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

The cost is that uncached reads on that replica wait for its backlog, and that a failover before the returned node has caught up can take up to 30 s. `FlowPolicyTest` has the cases. A run of the model with one frozen and one starved replica exceeded its time limit with both builds, and gave no result.

On 16 shards with a lost zone, 15 shards recovered by themselves, and one built a backlog of 24 s. We first suspected its only replica. The logs showed the reverse: the starved machine had won the election,
and the [handover](slow-primary.md) to its idle peer waited a minute for the third node to be a replica.
