# Packets, rounds and CPU of a commit

## Problem

With a round trip of 3 ms, a commit took 1.5 Raft rounds, 8 packets on the primary's machine and 0.7 cores in its node at 1,458 tx/s.
The aim was about 3.2 packets.

## Roofline

| Per commit, on the primary's machine | Measured | Least without waiting | Least with one entry per MySQL commit group |
| --- | --- | --- | --- |
| The writer's statement and its response | 2 | 2 | 2 |
| The writer's delayed ACK, because each of its connections is idle for over 40 ms | 1 | 0 | 0 |
| Two appends and their responses | 3.8 | 4 | 0.7 |
| Notices, heartbeats, statuses and their ACKs | 0.8 | 0.3 | 0.3 |
| Total | 7.6 | 6.3 | 3.0 |

The division of the 4.6 Raft packets is estimated from the rates; their sum is measured. So 3.2 packets need entries that wait for each other.

MySQL holds `LOCK_commit` until the last transaction of a group is acknowledged, and the next group is all that arrived meanwhile. Its last member waits
for one round and its first for two. An unmodified server cannot do better than that mean of 1.5. It also means that only the *last* member of a group has to be sent at once.
But nobody knows which one is last until the group has closed.

The node's profile is flat. Of its samples, `raft-io` has 24%, the log's disk thread 12%, the capture 11%, the decoder 8% and the visibility tracker 7%; the rest is mostly the collector and the
compiler. No method of ours has more than a few percent. Nearly all of it is wake-ups and system calls per entry, so only fewer entries help.

## Variants

`experiments/link-pacing/run_shard.py` with `commit-path-variants.patch` at `5e19a4cf`, on 32 quiet virtual cores. One shard in network namespaces, TLS, `single-row` at 1,458 tx/s, 6 consumers.
Three runs, in each of which every variant ran for 5 s. Each figure is the median of the three, and latencies are the median second's p50 / p99 in ms. Each row is one change by itself.

With a round trip of 3 ms, including exponential jitter of 0.6 ms:

| Variant | Commit | Read-back | Packets per commit | Cores: primary's node; both other nodes |
| --- | --- | --- | --- | --- |
| None, at the start of a run | 10.5 / 14.8 | 16.9 / 21.6 | 7.7 | 0.79; 1.39 |
| None, at its end | 10.2 / 13.8 | 16.5 / 20.6 | 7.6 | 0.77; 1.24 |
| Notices on the entry links | 10.4 / 14.1 | 16.8 / 21.4 | 7.5 | 0.75; 1.26 |
| The second follower gets entries only with a notice, or after 5 ms | 10.6 / 14.5 | 17.2 / 21.5 | 5.8 | 0.77; 1.15 |
| One entry in flight | 13.7 / 22.0 | 20.1 / 28.8 | 4.3 | 0.41; 0.93 |
| One, and another whenever `visible` moves | 11.6 / 26.6 | 18.4 / 33.0 | 4.7 | 0.44; 1.05 |
| Two, and another whenever `visible` moves | 11.3 / 15.1 | 17.8 / 22.8 | 5.1 | 0.48; 1.05 |
| Three, and another whenever `visible` moves | 11.1 / 15.0 | 17.4 / 22.3 | 5.8 | 0.58; 1.19 |

Without added delay:

| Variant | Commit | Read-back | Packets per commit | Cores: primary's node; both other nodes |
| --- | --- | --- | --- | --- |
| None, at the start of a run | 2.3 / 4.4 | 3.8 / 6.6 | 9.3 | 0.87; 1.90 |
| Notices on the entry links | 2.0 / 4.6 | 3.6 / 6.8 | 9.1 | 0.83; 1.82 |
| The second follower gets entries only with a notice | 2.1 / 5.6 | 4.0 / 7.6 | 7.4 | 0.94; 1.73 |
| One entry in flight | 3.0 / 5.8 | 4.3 / 7.2 | 7.2 | 0.74; 1.69 |
| Two, and another whenever `visible` moves | 2.2 / 4.5 | 3.7 / 6.3 | 9.3 | 0.89; 1.94 |

- We expected the appends' responses to carry the notices' ACKs. They saved 0.1 packets. The probable cause is that Linux acknowledges at once when a program reads a second small segment, and a notice followed by an append is that.
- The deferred follower saves no CPU on the primary. It also gives up the faster of two followers, which these runs, with equally fast machines, do not price.
- One entry in flight costs a whole round for each group that closes just after the entry was sent. `visible` moves right after a group has closed, so sending then repairs most of that.
  With a window of one, the tail still rose, for a reason that we did not find.
- A `binlog_group_commit_sync_delay` of a third of the round had gained 0.4 to 0.85 ms at p50 in an earlier prototype, mostly the same gain as [sending when events arrive](link-pacing.md).
  It needs `sync_binlog=0` and a delay that follows the round. We did not repeat it.

## Decision

None of these is applied. Every packet saved costs latency, which is the key number, and the primary's machine carries 9,000 to 14,000 packets/s of the 30,000 at which its link slows.
Replicas' links get their relief from [pacing](link-pacing.md) instead: their Raft packets are a tenth of their load.

The best trade is two entries in flight: a third fewer packets and 0.5 cores less per shard, for 1.1 ms at p50 and about 2 ms at p99. It changes only the capture, and no peer message.
Apply it if cores become scarcer than milliseconds. It has not been tested under faults. [Under withheld cores](starved-commits.md#the-commit-path) it showed no clear gain either.

On 16 shards with noisy hosts, commits then took 12.6 / 58 ms beside the model's floor of 7 / 52. The tail is the hosts'. The median's gap is about the half round that MySQL's commit stage adds, and the threads' wake-ups.

## Serial dependencies

From MySQL 9.3 a replica has at least one applier worker, and its coordinator spins while that worker is busy and the next transaction is independent. It sleeps if the transaction depends on the previous one.
Three alternating phases of 5 s on four cores of a busy machine, 1,458 tx/s:

| Dependencies | Coordinator, cores | Worker, cores |
| --- | --- | --- |
| The primary's | 0.18, 0.20, 0.23 | 0.21, 0.21, 0.23 |
| Serial | 0.07, 0.07, 0.07 | 0.26, 0.25, 0.27 |

That saves 0.09 cores per replica, and changed no latency in the runs above. But it [lowers the applier's highest rate](replica-apply-cost.md) to a third. So the feed uses it only while no request
waits and at most 128 transactions are unapplied. More dependencies can never give another result.

Not tried: `replica_parallel_type=DATABASE` with one worker, which would let the coordinator queue a whole batch. It is deprecated.
