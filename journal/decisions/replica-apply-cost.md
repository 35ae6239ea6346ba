# The cost of applying and tracking transactions

## Problem

At 1,458 single-row tx/s a replica's MySQL took about one core, although a row change needs about 0.1 ms. CPU time per thread
on a busy 32-core virtual machine: coordinator 0.28 cores, four workers 0.39, the visibility tracker's connection 0.12, and the
tracker's Java thread another 0.14. `perf` showed two causes: thread wake-ups, and a coordinator that calls `sched_yield` in a loop
while it has a transaction and no idle worker. With one worker, that loop was 27% of the server's samples.

## Applier settings

`replica_parallel_workers=0` first seemed to change nothing. With `GTID_ONLY=1`, MySQL silently runs a coordinator and one worker.

One primary and one replica, updates in groups of three, the settings alternating for three rounds on the busy machine:

| Applier | Replica cores at 1,458 tx/s | Catch-up, tx/s |
| --- | --- | --- |
| 4 workers | 0.88, 0.96, 1.31 | 4,200, 4,700, 6,400 |
| 16 workers | 0.80, 1.00, 1.31 | 2,400, 3,100, 7,000 |
| 1 worker | 0.83, 0.91, 0.99 | 7,800, 9,000, 10,500 |
| 4 workers, the feed adds dependencies so that the coordinator sleeps instead of spinning | 0.68, 0.85, 0.90 | 2,900, 4,100, 5,100 |
| 1 worker, the same | 0.68, 0.74, 0.80 | 2,700, 2,900, 4,800 |
| One thread, without `GTID_ONLY` | 0.58, 0.59, 0.65 | 10,700, 10,800, 17,500 |

With a table four times the buffer pool the order reverses: one thread 1,450, 1,670 and 1,760 tx/s, 16 workers 2,460, 4,220 and 4,910.
The first rule was therefore: one thread, and workers only for disk reads.

That was wrong for an idle machine, where hand-offs are cheaper. Whole shard, idle 32-core machine, alternating, three runs each:

| Applier | Both replicas' MySQL cores at 1,458 tx/s | Applied tx/s with 128 writers |
| --- | --- | --- |
| 4 workers | 1.57, 1.67, 1.88 | 6,200, 7,600, 8,400 |
| One thread | 1.39, 1.44, 1.46 | 6,250, 6,300, 6,500 |

One thread cannot carry five times the usual rate. A third of its time goes to the position table, which only `GTID_ONLY` avoids.
No fixed setting wins everywhere, so `ApplierScaling` starts with one thread, tries workers when the backlog grows, and keeps them only while
they are faster.

At 7,290 tx/s for 40 s the replicas kept up in all six runs (read-back p99 117 to 283 ms, with a commit p99 of 67 to 152 ms). Both modes are near
their limit there, and in four runs a replica changed mode more than once.

## Visibility tracker

The tracker waited for the next single GTID, and sent a further query whenever a commit during the last query had left a stale wake-up.
It now waits for up to 16 small transactions at once and ignores stale wake-ups. Its thread's wake-ups per burst from the feed fell from 2.2
to 1.0 (one run each, busy machine). The first transaction of a group becomes visible together with the last; a DDL statement or a large
transaction never delays an earlier one.

## Feeding in batches

Once [the cache ran ahead of MySQL](cache-ahead-of-mysql.md), nothing needed each commit applied at once. The feed now pauses after each write,
and the tracker reads `gtid_executed` once per pause, because MySQL wakes `WAIT_FOR_EXECUTED_GTID_SET` at every commit. That replaces the design's
rule that no timer polls; a request that waits still gets the event-driven path.

Cores per replica at 1,458 tx/s with two consumers, on 17 reserved cores of a busy machine. The two replicas of one shard ran different intervals at
the same time and swapped them; three samples of 4 s each.

| Interval | MySQL | Of that, the applier | Feed and tracker |
| --- | --- | --- | --- |
| None | 0.64, 0.67, 0.67 | 0.30 to 0.32 | 0.36, 0.39, 0.28 |
| 10 ms | 0.27, 0.27, 0.27 | 0.14 | 0.07, 0.07, 0.05 |
| 25 ms (chosen) | 0.22, 0.21, 0.23 | 0.11 to 0.12 | 0.04, 0.03, 0.03 |
| 50 ms | 0.18, 0.19, 0.19 | 0.09 to 0.10 | 0.03, 0.02, 0.02 |

The applier's own work is about 0.06 ms per transaction, so 0.09 cores is its floor. A miss after a quiet period waits for up to one batch to be
applied, about 3 ms at 25 ms; 50 ms would double that to save 0.05 cores.

## The applier's maximum rate

Catch-up from a relay log on the same machine, in samples of 1.2 to 1.4 s. Page flushes make single samples vary widely.

| Applier | tx/s | MySQL cores |
| --- | --- | --- |
| One thread, the tracker waits for each transaction (as before) | 6,700 to 16,500, mean 11,500 of six | 1.1 to 1.6 |
| One thread, the tracker reads once per batch | 8,100 to 15,700, mean 13,000 of six | 0.9 to 1.3 |
| 4 workers, the same | 9,700 to 16,400, mean 12,900 of six | 2.8 to 3.5 |
| `GTID_ONLY`, 1 worker (a separate series) | 12,600, 18,000 | 2.0, 2.3 |
| `GTID_ONLY`, 1 worker, `replica_parallel_type=DATABASE` | 15,600, 17,500 | 1.8 |
| `GTID_ONLY`, 4 workers | 7,800, 12,600 | 2.6, 3.0 |

`DATABASE` lets the coordinator queue work instead of spinning, but it is deprecated and was run with `replica_preserve_commit_order` off. One thread
already has nearly twice the needed rate for the least CPU, so `GTID_ONLY` stays off. Merging a batch into one MySQL transaction would save the commit and the
position table, a third of the applier's samples, but MySQL records one GTID per transaction, and crash recovery, clones and backups rely on that. It was not built.

The single thread was off the CPU for about 30% of a catch-up. I guessed the extension of undo tablespaces, and `innodb_extend_and_initialize=OFF`
changed nothing. Off-CPU stacks showed waits of up to 150 ms for page latches, as held during page flushes: 3.4 s of 15 s at 9,000 offered tx/s, and 1.0 s
with the redo and dirty-page settings of [commit-stalls.md](commit-stalls.md) (one run, side by side).

## Workers that never stopped

At 7,290 tx/s with 300 consumers on the idle machine, both replicas' MySQL used 6.0, 6.0 and 5.6 cores. One thread needs 0.6 to 0.7 per replica at
about 5,000 tx/s, and 3 per replica is the cost of 4 workers, so a transient backlog had evidently started them (the logs were not kept). The rule stopped
workers only when the load halved. It now also stops them after 10 s without a backlog, waits longer each time the backlog returns, and ignores a backlog
below 0.3 s. The figures in docs/performance.md predate this change. After it, one run at 7,290 tx/s with 30 consumers on the busy machine started no
workers and used 1.7 cores for both replicas.

In the third of those runs, all 128 writers lost a commit's outcome and the primary's CPU is missing from the report, which suggests a failover. The
virtual CPUs waited 92 s for the host during that run. The cause is unknown. Three runs with 300 consumers on 17 cores of the busy machine
had no unknown outcome, but all fell behind in the commits (4,100 to 5,400 a second, with 0.7 to 2.4 cores withheld).

## Pacing log entries

A log entry costs wake-ups and fsyncs on three nodes whatever its size. `experiments/replica-apply-cost/entry-pacing.patch` proposes at most one entry
per 1.4 ms. Idle machine, 1,458 tx/s with Zipf keys, two consumers, three alternating runs, each directly after a run at 7,290 tx/s:

| | Server cores | Commit p50, ms | Commit p99, ms | Read-back p99, ms |
| --- | --- | --- | --- | --- |
| Propose at once | 5.09, 5.44, 5.00 | 1.8, 2.2, 1.7 | 10.4, 12.5, 7.9 | 22.5, 20.4, 16.6 |
| Paced | 3.71, 3.92, 3.90 | 3.0, 3.2, 3.2 | 9.5, 19.2, 21.0 | 18.2, 27.1, 27.6 |

Pacing saves a quarter of these cores, but a row stays locked about 1.2 ms longer and the hottest row's queue multiplies that. The key number is
the p99, so it is not applied.

The commit tail at high rates may come from the fsync at each binlog rotation. A comparison of `max_binlog_size` 8 MiB with 128 MiB on the busy
machine decided nothing: the p99 of each varied by a factor of nine or more.

## Maximum commit rate

`benchmarks/commit-rate.sh`, idle 32-core machine, single-threaded applier, three alternating runs. The native primary fsyncs its redo log and
binlog, and its replicas acknowledge without fsync.

| Closed-loop writers | Native semi-sync, commits/s | Tidemark, commits/s |
| --- | --- | --- |
| 1 | 640, 689, 691 | 440, 486, 526 |
| 32 | 6,151, 6,292, 6,355 | 6,372, 6,439, 6,472 |
| 128 | 11,724, 12,969, 13,242 | 12,770, 13,153, 14,029 |

With 128 writers the replicas of both systems fall behind. Native replicas, with 4 workers and `GTID_ONLY`, applied 8,800 to 10,600 tx/s.

At `ad9bba5`, three more runs at five times the rate on the idle machine all kept up, with a p99 of 46, 42 and 84 ms and no unknown outcome.
The failure did not recur, so its cause is still unknown.
