# The fan-out on starved machines

## Problem

At [full size](main-job.md#full-size-with-pools), direct read-backs had a p99 of 12 s against 717 ms for e2265c8d, and `bench` reported 8.1 million reads on primaries.
Through gateways a read-back took 527 bytes, and a healthy shard's p99 grew from 51 ms at the commit to 90 at the event and 140 at the read-back.

## The reads on primaries did not happen

`bench` counted a node's reads of the whole run by its role in the measured time. s41-b and s45-a were promoted in the warm-up, after 6,310,819 and 1,809,763 reads as replicas, which is the whole sum.
It now takes the primaries' own counters. The Python client did have the fault: it used the primary when both replicas' health checks timed out, or when the only one was overloaded.

## The rate limit took stalls for a full link

The slowest shards' replicas had never served consumers, had 0.2 to 0.4 idle cores, and sent a third to a half of what their consumers needed for the first 25 s.
`experiments/starved-replicas/measure_replicas.py` reproduces that with 300 consumers, 1,458 tx/s and TLS on a quiet 32-core machine. A replica and its MySQL have 2 cores, and the node is stopped at random for 20 ms on average.
One run each of 30 s from a cold start. One replica's fair share is 219,000 events/s.

| Stopped | Build | That replica's thousand events/s, per 3 s | Its lowest limit, MB/s | Highest p50, s | Commit p99 per sampled second, ms | Reads on the primary |
| --- | --- | --- | --- | --- | --- | --- |
| 15% | e2265c8d | 41 71 69 81 113 208 269 303 328 268 | | 6.4 | 23 to 94 | 2.3 million |
| 15% | d795e156 | 23 24 73 192 183 131 139 155 227 347 | 7 | 14.7 | 15 to 47 | 0 |
| 15% | 04d6245e | 27 176 133 75 164 176 155 171 486 550 | 19 | 11.5 | 9 to 68 | 0 |
| 40% | e2265c8d | 58 21 13 8 13 22 40 34 53 59 | | 13.8 | 77 to 276 | 6.0 million |
| 40% | d795e156 | 8 3 2 15 77 83 99 81 89 61 | 1 | 26.0 | 55 to 174 | 0 |
| 40% | 04d6245e | 18 61 112 92 104 144 77 76 125 174 | 141 | 19.4 | 57 to 125 | 0 |

04d6245e has the changes below, and other work of those commits, such as a cheaper applier. **Its consumers are still 1.4 to 1.8 times as late as those of e2265c8d,** and one episode remained in the first run.

There are three causes, of which one was a fault:

1. **The limit.** Stalls delay the peers' round trip, and one consumer that is behind allows an episode. Under a limit any pause makes all consumers count as behind, and they then get a quarter of a rate that was measured during the stall.
2. **Cold code.** The JIT compiler took 0.3 to 0.6 of the 2 cores for the whole 30 s, in both builds. The limit also slowed the warm-up.
3. **e2265c8d moves consumers to the primary,** which is a third server, and pays with commits. That is forbidden now. Its 717 ms were also measured on 6 cores instead of 4.

| Change | Result |
| --- | --- |
| A round trip may exceed its target by three times the longest lateness of the controller's own timer | The simulation keeps 150 consumers live on a machine that stalls half of the time |
| No consumer that is behind gives a live sample | A gateway's full link was no longer detected, because the limit itself demotes live consumers. Now only those that fell behind without a limit are exempt |
| The timer is sampled only while consumers are behind | **A failure** that the simulation hid: on real processes the first episode began before the first sample, and the limit stayed below 1 MB/s for 5 s. It is now sampled while anything is sent |
| The limit grows by a quarter per window after five stalled ones | In the simulation a limit that is ten times too low ends within 2 s |

On a machine with stalls of 30 ms, a queue of 90 ms on the link is now tolerated. A starved machine with a full link was not measured.

## Where a read-back's time goes

Medians in ms. The full-size run is that of the 24 shards with the best commits, and the other had 16 shards on quieter hosts.

| Step | Floor, full size | Full size | Floor, 16 shards | 16 shards | What the floor lacks |
| --- | --- | --- | --- | --- | --- |
| Commit to event | 3.0 | 9.8 | 1.8 | 6.6 | A third crossing (1.6; 1.1), half of the gateway's interval of 5 ms, half of the replica's (2.1; 1.1), and the hand-offs to the listeners' threads |
| Event to read-back | 3.5 | 4.4 | 1.8 | 2.8 | Handling a batch of about 100 events before its reads are written |

The terms of the last column are computed from the settings and round trips. They leave 1.7 and 0.7 ms unexplained. Results are not paced, and ZGC's pauses were at most 0.1 ms on a gateway and a consumer.
A gateway's threads waited for a core 115 µs per wake-up.

The consumer's host decides the rest. At full size, by sixths of the consumer machines:

| Cores withheld, of 6 | 0.2 | 0.5 | 0.8 | 1.0 | 1.5 | 2.3 |
| --- | --- | --- | --- | --- | --- | --- |
| Event, p50 | 18.3 | 18.9 | 19.2 | 19.7 | 22.0 | 28.0 |
| From there to the read-back | 3.0 | 3.7 | 4.0 | 4.6 | 6.1 | 11.7 |

| Option | Verdict |
| --- | --- |
| A slow consumer's own interval ends once it has answered | **A wrong guess.** For a simulated consumer that stalls half of the time, p50 / p99 went from 10 / 95 to 7 / 90. One that lacks CPU went from 19 / 97 to 66 / 68. Not kept |
| A shorter interval on gateways | Not tried again. It gains at most 2.5 ms, and [costs](hot-path.md#what-each-change-gains) the starved consumers CPU time |
| A client thread per pool | Not built. A subscription's listener would run on several threads at once, which breaks programs that rely on one. One thread carried 68,000 read-backs/s at 2.3 / 31 ms and 5.3 µs each, and three threads at 2.2 / 27 and 5.9 (`--threads 1` and `3`, one run each) |

## The standby's bytes

Gateways sent 1.60 events per read-back at full size. Of the 527 bytes, about 300 were the event, 180 its duplicate, and the rest requests, results and packet headers.
The lag of any one of 16 shards kept all of them on the second gateway for another 0.5 s, so the standby sustained itself. Now only a pause of the whole gateway does that, and for 0.2 s.

`measure_hot_path.py --rate 500 --consumers 2 --pause gateways --pause-ms 30`, one run each on four busy cores:

| | Bytes per read-back | p99, ms | Cores per gateway |
| --- | --- | --- | --- |
| Before | 618 | 18.7 | 0.58 |
| A hold of 0.2 s, by shard | 469 | 27.6 | 0.51 |
| Also: reads are repeated with the second gateway's first new event, not two ticks later | 501 | 17.4 | 0.47 |

With a core for each thread, 1,458 tx/s and pauses of 50 ms, there was no difference: 423 and 426 bytes, and a p99 of 40 and 37 ms. The synthetic nodes have no lagging shard, so neither series tests that half of the change.
With the standby, `slow-servers.sh gateways 1458 24 7` had a p99 of 17 ms against a control of 12 beside a gateway that ran 40% of the time, and 13 against 23 beside one with half of its bandwidth, in one run.

On 16 shards of separate machines it then took 1.08 events and 375 bytes per read-back, on hosts that were quieter than at full size. The target of 250 needs the compression of small frames, which [costs](hot-path.md#compression) a quarter more CPU time on both sides.

## Restarts

A returning replica gets its clients with a time constant of 8 s, but a rolling restart stops the other replica seconds later, and all of them arrived at once on cold code.
A stopping replica now announces `RECOVERING` to one connection after another, quadratically over 80 ms per client and at most 12 s, and still answers them. That needs no new frame, so it also moves the clients of e2265c8d.
A warm-up with synthetic traffic was not built: it would cost every start about 15 CPU seconds.

`measure_replicas.py --restart --replica-cores 4 --duration 50 --step 1` stopped one replica in second 15 and the other in second 42, so the run ended during the second drain.
From second 15 on, the p99 was at most 41 ms in 33 of 35 seconds, and 75 and 178 in the others. **The target of 100 ms in every second is missed, and the gain is not isolated:** the run without the drain timed out.

New consumers started on their zone's first gateway, all 100 in `PoolBalanceTest`. A consumer now starts in its zone with twice the ratio of that pool's size to the largest one's, and the gateway gets at most 25.

## What stands in the way

- A replica of 2 usable cores needs about 20 s to compile its code under full load, and 300 consumers that start together are seconds behind by then.
- A read-back needs the consumer to run twice. On a host that withholds 40% of the cores, no server can hide that.
- A gateway holds about 7 s of `mixed` for each of 16 shards. Beyond that each subscriber gets its own relay and its reads are forwarded: 161 of 167 subscriptions were behind, 88% of the reads missed, and the gateway did not recover.
  Such a client should use the replicas until it is live. That was built later, and [was not the cause](mixed-traffic.md#the-collapse-through-gateways).
- HTTP streams are not moved gradually, and a starved consumer's CPU profile is [flat](hot-path.md#what-stands-in-the-way).
