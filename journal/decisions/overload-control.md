# Overload control

## Problem

On separate machines, `mixed` collapsed: read-backs took 40 s, commits 5 to 15 s, nodes refused 760,000 reads a second and decoded twice as many events as they delivered.
[The manual](../../docs/overload.md) describes the result.

## Causes

| Case, reproduced on one machine | Cause |
| --- | --- |
| Consumers need twice a link | Sockets and credit windows hold seconds of events, so the link's queue stays full. Raft shares it. A commit then takes about 200 ms, the writers' pool saturates, and their backlog grows to 12 s. Dropped packets silence connections for seconds, which clients took for a dead replica |
| `mixed` needs more than the cores | Once consumers are behind the tail, each decodes the log at its own position, with the jobs' tables. With equal turns, each of N gets 1/N of the decoding rate, which is below the log's rate, so none returns. No link limit is needed for this |
| Refusals | A credit window holds thousands of events, and the query queue refused beyond 1,536 reads per connection to MySQL |
| Reads on the primary | Three seconds of silence, and query timeouts that were reported as `UNAVAILABLE`. The few hundred of the `mixed` runs below were not traced to either; the client now logs its reason |

The clients already had a retry budget, and it is unchanged.

## Design

Live consumers are never limited on a replica, so a wrong decision on a noisy machine cannot slow the main job. Only subscriptions that are behind wait for grants.

| Signal considered | Result |
| --- | --- |
| The kernel's round trip per socket | Not built: delayed ACKs add the consumer's own time |
| A fixed byte rate | Not built: it needs tuning, and the capacity changes with the packet size |
| Packet priority for Raft | Not built: it does not reach a queue outside the machine |
| The round trip to the nearest peer, and the lower tercile of the consumers' | Chosen. Each is the delay of a class that goes first. Live and replaying consumers must both be delayed, so one slow consumer limits nobody |

What failed in the controller, in `OverloadSimulation` unless stated:

| Version | Result |
| --- | --- |
| Give up after 1.5 s at a quarter of the rate | On real sockets the backlog took longer to drain, so the limit was suspended with a full queue. Now a long queue gets 10 s |
| Start from the measured rate | That includes what the sockets absorb: the limit stayed above the capacity. Now it follows the mean while sockets are full |
| Two delayed windows start an episode, and the baseline tracks the median | With foreign delay in half of the windows, 22% of the link was used. With three windows, and a baseline that rises only when a delay ends by itself, 92% |
| A subscription is live as soon as it reaches the gate | On real processes, subscribers returned until they overloaded the link again, every 3 s. Now they need 3 s without a backlog, and spare capacity |
| Hold at 94% for 1.5 s after two equal episodes | The median queue fell, but its p99 rose from about 10 to 56 ms in two of three cases. Reverted |
| Merge from the lowest position and the median in turn | With one distant replay, the others did not catch up in 20,000 turns. A cycle of ranks does |
| A quota's events wait for any debt | The first subscription to poll starved the others, and other reads of the key stopped its events for good. Now waiters sleep for random times, and `SharedDebt` bounds the wait |

Because noise raises the baseline, the controller protects commits far less from saturated cores than from a full link. Lower kernel priorities for the replay threads were not tried.

## Twice the link

`bench --workload single-row --key-skew 0.6 --orders 50000 --consumers 150 --warmup 15s --duration 45s --link-limit 18MiB:25s`, on 14 quiet cores. Another cluster used the same disk.
Three alternating runs; the earlier nodes served the same, newer clients.

| | Limit | Before | After |
| --- | --- | --- | --- |
| Commit p99 of the run, ms | 8, as without the limit | 12,452, 12,321, 12,386 | 492, 391, 717 |
| The same in the median limited second | 8 | About 7,500 | About 25 |
| Seconds with a commit p99 above 400 ms | 0 | 30 or 31 | 2, 2, 3 |
| The median consumer is live again in second | 25, plus its backlog at the cores' rate | About 30 | About 32 |

Consumers need about 40 MB/s from each replica (366 B per read-back). The simulation uses 99% of such a link. On real processes, one run of an earlier version sent 95% of a 1.5 MB/s link's bytes; the final version's use was not measured.
**The target of 1.5 times is missed:** the onset takes 2 to 3 s, because live consumers are limited only once their bytes take 0.4 s, and each probe for capacity queues 10 to 20 ms, because the peers' round trips arrive only ten times a second.

## Too few cores

`bench --workload mixed --key-skew 0.6 --orders 50000 --consumers 150 --warmup 12s --duration 15s` on 14 cores, with the consumers, and data in memory. Three alternating runs.
The changes were not measured one by one, and "after" includes the benchmark's handling of dropped tables and the other work of those commits, such as answering replays from the log.

| | Before | After |
| --- | --- | --- |
| Read-backs a second | 42,500, 53,900, 46,400 | 80,400, 90,200, 134,100 |
| `OVERLOADED` a second | 16,900, 15,300, 8,300 | 0, 0, 1,900 |
| Reads on the primary | 1,269, 653, 2,009 | 0, 0, 0 |
| Commit p50 / p99, ms | 94 / 1,057, 28 / 196, 31 / 224 | 20 / 134, 22 / 119, 14 / 94 |
| Read-back p50, s | 21, 20, 19 | 16, 15, 11 |
| Replayed per delivered event | 1.4, 2.4, 2.4 | 2.1, 2.2, 2.1 |

The limit for decoding is one pass over the log per replica, about 40,000 events a second for both. They decode 5 to 10 times that, so cohorts do not form or do not last under this load.
The next steps are to skip transactions whose logged tables no waiting subscriber selects, and to pass prefetches through `ReplayQueue`.

## Three jobs together

`bench --workload mixed --key-skew 0.6 --orders 50000 --traffic PARTS`, 30 consumers, 20 s, on 18 cores. Commit p99 in ms, one figure per run.

| Parts | On disk | Data in memory |
| --- | --- | --- |
| `plain` | 18, 8, 19 | 5 |
| `large-rows`; `migration`; `periodic-batches` | 12; 20; 16 | |
| Pairs of them | 26, 18, 19 | |
| All three | 47, 57, 109, 43, 58 | 18, 15, 16 |
| All three, nodes with ZGC | 37, 62 | 12, 13 |
| All three, no consumers | 32 | |
| All three with `throttled-jobs` | 36 | |

**The cause is mostly the disk.** Three logs and three MySQL servers share it, and the jobs write about 4 MB/s of binlog, which each of the six writes at least once. Each commit waits for two logs' fsyncs behind that.
G1's pauses of up to 30 ms add about 4 ms. A wrong guess was that they or the consumers are the main cause. The remaining 7 ms are probably the jobs' own transactions, behind which later commits wait in log order.
It is not fixed: which writes delay the fsync was not isolated, and nodes on separate machines have a third of these writes per disk. The throttle check does not look at commit latency, so it hardly helps here.
