# Why mixed traffic collapses

## Problem

`bench --workload mixed` fell tens of seconds behind with 300 consumers. The sections through "Wrong guesses" are the first investigation, after which it still collapsed through gateways. [The second](#the-collapse-through-gateways) found that cause. **The p99 still misses its target.**
The first one's figures are single runs of `experiments/mixed-traffic/measure_case.py --consumers 300` on one quiet machine of 32 virtual cores, with JDK 25, heaps of 2 GiB and one disk. No answer was wrong, no read failed, and no primary answered one.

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

## What stood in the way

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

## The collapse through gateways

On 16 shards with 9 gateways of 4 cores and 75 consumers, read-backs were 57 s late and 1.5 million failed. Latencies are p50 / p99 in ms. No answer was wrong in any run, and no primary answered one.

### Roofline

A shard logs 16,500 events and 7 MB a second, and 30,000 events in a burst. I estimated 600 B per read-back; with compression it was 500 to 530.

| | That layout needs | It has | 4 shards, 27 gateways and 300 consumers need |
| --- | --- | --- | --- |
| A gateway's ingestion, at about 4 µs per event | 264,000 events/s: 1.1 cores, and 1.9 in a burst | 2 threads | 0.3 cores, and 0.5 |
| Its read-backs, at 5 µs | 480,000/s: 2.4 cores | 2 threads | 155,000/s: 0.8 cores |
| Its bytes out, at a core per 100 MB/s in the kernel and tunnel | 300 MB/s: 3 cores | 4 cores for everything | 100 MB/s: 1 core |
| A job subscriber, at 6 µs | 1.6 threads | One client thread | 0.4 threads, and 0.7 |

**So that layout could not carry the load with any routing.** But the smaller one collapsed too, with half of its gateways' cores idle, unless its servers were warm.

### The cause

A read whose token precedes the last DDL must be checked for a conversion of its key. The bound was the last DDL on *any* table, and the migration runs four statements every 5 s.
After each, every read of every consumer that was behind left the cache's path. A gateway sent a node one probe for each such read until the first was answered, and the unanswered reads stopped the events.
A consumer that was behind therefore read more slowly than the log grew. The bound is now the start of the table's cached definition, which DDL on that table removes.

`measure_case.py --workload mixed --consumers 200 --key-skew 0.6 --orders 50000 --gateways 3 --warmup-s 5 --duration-s 36` starts cold at the full rate, on gateways of 4 cores with a row cache of 128 MiB.
Each row is one run, and adds to the row above unless it says otherwise.

| Change | Median read-back | Longest delay, s | Live from measured second | Gateways' cores | Cores of steal | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| None | 11,993 | 25 | Never | 7.7 | 1.06 | |
| The bound by table | 23 | 8.2 | 11 | 5.2 | 0.17 | Yes |
| Related reads of such consumers are batched and cached; 128 instead of 64 MiB of events | 49 | 12.3 | 20 | 5.2 | 0.44 | Yes |
| No rate limit on a gateway while most subscribers are behind | 18 | 9.4 | 11 | 5.2 | 0.02 | No |
| No rate limit on a gateway at all, and 16 instead of 4 upstream queries | 20 | 9.6 | 12 | 4.8 | 0.03 | No |
| The fourth row, with 16 queries and the move to the replicas | 25 | 10.6 | 13 | 5.2 | 0.30 | The move |

**Only the bound shows a gain here;** the other differences follow the steal. The third row stays because its longest delay exceeds the 9 s that 64 MiB hold, and because a node answers a `where` only by a query. No consumer moved in the last row.

Three alternating runs of the same case for 22 s compare all kept changes, on a noisy host. The load ended after the last second, which shortened its delay.

| | Before (4c2e4480) | After (064721e7) |
| --- | --- | --- |
| Read-back p50 | 6,062, 12,386, 2,736 | 99, 1,835, 73 |
| Read-back p99, from the cold start | 15,335, 17,695, 10,945 | 6,717, 10,158, 7,569 |
| The last second's p99 | 3,998, 10,879, 2,056 | 105, 811, 58 |
| Failed reads | 0, 464, 0 | 0, 0, 0 |
| Cores of steal | 3.8, 13.0, 1.5 | 3.6, 6.3, 2.7 |

In the second pair the steal delayed the commits by seconds. `single-row` was not compared alternately.

### Moving to the replicas

| Design | Result |
| --- | --- |
| The client moves once it has been 4,096 positions behind for 3 to 9 s at under 1.25 times the log's speed (8c7df765) | On three gateways of 2 cores, which are too small for 300 consumers, it gave 497,000 instead of 285,000 read-backs/s. **But it also moved consumers that the gateways held in memory.** After a cold start all went to the replicas and overloaded them: 200,000 against 543,000 on gateways of 4 cores, in runs that also differed in the upstream queries and `bench`'s threads. On separate machines a replica sent 204 MB/s beside half-idle gateways. Withdrawn |
| The gateway ends a stream with `OVERLOADED` when it leaves the memory, and a client that has discovered it moves until it is live (chosen) | The node sends that stream in either case, so the move adds nothing to its load. Other clients subscribe again and are relayed. `GatewayBacklogIT` shows the move. **Its gain is not measured** |
| A capability by which a client declines relays | Not built, because it extends the protocol. It would also cover a subscription that starts behind the memory, which is still relayed |
| Shared relays, or a second memory without the jobs' rows | Not built. Either would shorten the list below |

### The load generator

Job subscribers shared the odd-numbered client threads with order consumers, and saturated them in each burst. They now have threads of their own.
Directly from the replicas, with 300 consumers, the read-back went from 37 / 3,883 to 12 / 83 in one run each, beside commits of 4 / 59. **That is a correction of the measurement, and no gain of the product.**

### Separate machines

4 shards, 300 consumers on 50 machines and 27 gateways, all of 4 cores, with TLS; one run each, in two clusters. No read failed.

| Build | `single-row` | First `mixed` run | Its job subscribers | Its read-backs/s, of 2.01 million | Second run |
| --- | --- | --- | --- | --- | --- |
| The withdrawn move, and no other change of the product | 17 / 59 | 4,391 / 40,108 | 38,797 / 60,293 | 1.43 million | 40 / 475, with a profiler |
| All kept changes | 15 / 66 | 68 / 2,343 | 2,327 / 23,724 | 2.01 million | 40 / 590; the median second's p99 was 166 |

### What stands in the way

1. **The target of three times `single-row`'s p99 is missed, by a factor of 3 in the second run.** Its commits alone had a p99 of 212, and of 98 in the median second.
2. A fifth of a gateway's reads miss, because the jobs' rows cycle its cache in about 14 s. By my estimate from the upstream keys, each gateway loads 70% of the orders again, so the nodes' work grows with the number of gateways.
3. Consumers behind the memory share nothing. If most are, the replicas cannot carry them, and their lag grows until the load falls. The throughput under such an overload was not measured with the kept changes.
4. A gateway's profile is flat: ingestion and upstream reads take 0.75 cores and the I/O threads 0.93. Cache lookups that wait for memory are the largest part.

### Wrong guesses

- That relays caused the collapse. They follow it: consumers within the memory did not catch up either.
- That the rate limit did. It fell to 1 MB/s on cold gateways, but without it they caught up no sooner.
- That reads of the migration's dropped table occupied the gateway's four upstream queries. Sixteen changed nothing.
