# Why mixed traffic collapses

## Problem

`bench --workload mixed` fell tens of seconds behind with 300 consumers. **It still misses its targets,** directly by a factor of about 100 at the p99, and through gateways it still collapses.
All figures are single runs of `experiments/mixed-traffic/measure_case.py --consumers 300` on one quiet machine of 32 virtual cores, with JDK 25, heaps of 2 GiB and one disk. No answer was wrong, no read failed, and no primary answered one.

## Roofline of one shard (computed)

| Part | Events/s in the log | Read-backs/s | Server CPU for each, when results are not shared | Cores |
| --- | --- | --- | --- | --- |
| Orders with related rows, 210 consumers | 1,458 | 306,000 | 6 µs, of which 60% is seven cache lookups that wait for memory | 1.8 |
| Children and cold reads | about 1,100 | about 260,000 | 1 µs | 0.3 |
| The jobs' rows, 30 consumers | 14,000; 30,000 in a burst | 420,000; 900,000 | 1 µs | 0.4; 0.9 |

The costs are from a profile on 4 busy cores, without sending the events. In all, the I/O threads took 5 to 7 µs per read-back and the clients 6 to 9. So a shard needs **about a million read-backs a second, twice `single-row`'s,**
on 5 to 7 of its replicas' 8 I/O threads, and a burst exceeds them. Four shards need 20 to 30 I/O threads, or 10 to 15 gateways of 4 cores, before those take in any event.
A gateway takes in 16,500 events a second for each shard, 11 times `single-row`'s, whether or not its subscribers want them.

## Causes and changes

| Cause | Change | Evidence for it alone |
| --- | --- | --- |
| A subscriber behind the tail decoded the jobs' rows, and they filled the replay cache in 4 s | A replay omits transactions of 32 KiB or more that its subscriber rejects. The cache's default grows to 512 MiB | A test counts the events. Not timed; replays now take 0.2 cores on a replica |
| Any DDL, and each step of the applier toward it, made queries describe all their tables again, with ten statements each | Keep a description until DDL of its own table | The first two rows below |
| Each delay of a job lowered the admission limit to the mean rate of its episode, faster than it grew back | A short queue that ends late restores the former limit, unless it returns at once | In `OverloadSimulation`, with 15 ms of delay for 1 s of every 2.5, the limit fell to 1% of the demand and the lag grew from 10 to 62 s. Now it falls to 4 s |
| A subscriber of transactions above one frame always counted as behind, which kept the limit on | Reaching the gate ends a backlog | A test. With the previous change, the third and fourth rows |

`--workload mixed --key-skew 0.6 --orders 50000`, 12 s measured. A warm-up of 40 s starts with a ramp. Latencies are p50 / p99 in ms.

| Nodes | Warm-up, s | Commit | Read-back | Job subscribers | Reads/s | Cores: replicas' Java, I/O threads, clients |
| --- | --- | --- | --- | --- | --- | --- |
| 22cf1ab1, with the omitted transactions | 20 | 8 / 97 | 7,897 / 16,777 | 14,746 / 21,758 | 630,000 | 8.9, 4.5, 5.6 |
| With kept descriptions | 20 | 6 / 38 | 94 / 7,373 | 7,668 / 13,238 | 862,000 | 9.7, 5.2, 6.4 |
| The same on a later base, with 1.1 cores of steal | 40 | 9 / 82 | 94 / 6,226 | 9,372 / 18,088 | 770,000 | 9.7, 4.2, 5.5 |
| With both admission changes | 40 | 7 / 69 | 285 / 2,425 | 3,129 / 7,537 | 824,000 | 9.5, 4.5, 5.1 |
| Without any rate limit | 40 | 11 / 119 | 573 / 3,277 | 2,818 / 7,995 | 839,000 | 10.1, 4.3, 7.4 |
| Kept descriptions, 3 gateways | 20 | 6 / 96 | 12,648 / 18,350 | 18,743 / 24,510 | | 3.8, and 7.8 in gateways |
| All changes, 3 gateways | 40 | 7 / 83 | 82 / 11,076 | 7,995 / 16,777 | | 6.3, and 7.5 in gateways |
| `--traffic plain` at 22cf1ab1, its last six seconds' p99 | 12 | 6 to 12 | 11 to 40 | | | 4.8, 3.6, 5.5 |

Job subscribers skip the reads of a dropped table, so the reads stay below a million. With both admission changes, the last four seconds had a p99 of 137 to 408 ms.

## What stands in the way

1. **A gateway's subscriber that leaves its memory gets a relay of its own,** and its reads are forwarded. That costs several times a live subscriber, so it does not return. With 3 gateways the nodes replayed 203,000 events a second for relays.
   On separate machines, gateways of 4 cores with 16 shards each held about 7 s of events, and delivered nearly nothing. Their profile is flat: no named method of the ingestion has more than 2.2%.
   Such subscribers should use the replicas until they are live, and a gateway should keep the jobs' rows from evicting the others.
2. **Without a limit, consumers also lag by seconds while the I/O threads are half idle.** The cause is not isolated. Subscriptions stopped for unanswered reads 435 times a second, and 7,500 reads a second failed for the migration's dropped table, each after a wait for the applier.
   Those reads count against all connections of their I/O thread, which is the first suspect. The second is the heap of 2 GiB, whose collection took a core on each replica.
3. **A consumer that is behind shares no related read,** because `SharedResults` lasts 20 ms. Longer lifetimes would change how old an answer can be, and were not tried.
4. Commit p99 is still 4 to 10 times `plain`'s; see [overload-control.md](overload-control.md#three-jobs-together).

Passing prefetches through `ReplayQueue` and further work on cohorts were dropped, because replays took only 0.2 to 0.5 cores.

## Other cases

| Case, `single-row` with uniform keys | Result | Target |
| --- | --- | --- |
| 100 consumers resume from offsets spread over 30 s; row cache 4 MiB, buffer pool 32 MiB; 22cf1ab1 | 484,000 backlog events/s, all live after 4.6 s. Live p99 166 to 264 ms meanwhile, and 17 to 52 afterwards | The rate is met. The live p99 is missed |
| The same with everything cached; all changes | 447,000 events/s, 5.0 s. Live p99 121 to 668 ms in the first three seconds, and 11 afterwards | So the cold rows do not cause the live p99. Offsets of 5 minutes were not run |
| 380,000 orders, a buffer pool of 32 MiB, which is 1/32 of the intended scale; a random cold read for one event in 20; the primary is killed | Read-backs were 11 s behind and commit p99 was 460 ms before the kill, and 2.5 s around it | Missed. 22,000 random rows a second took 3.2 cores in MySQL's query threads, at only 150 batches a second. The failover's own pause is not separable |
| `experiments/group-failover/run.sh 300`: 300 groups of 10 real members, a frozen primary | The longest time without an event was 1,386 ms, and no owner changed | Met |

## Wrong guesses

- That the lag fell during the first runs. The report's seconds are those of the schedule, and it fell only after the load had ended.
- That the admission limit was the only cause. Without it the lag is as long as with the repaired one.
- That 4 cores can show a small version of this. The jobs and the compilers alone fill them.
