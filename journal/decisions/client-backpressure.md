# Catching up from far behind

## Problem

In the 48-shard run, 144 streams fell behind and stayed behind. A benchmark with 1,000 consumers in one
process collapsed while the servers idled.

## Roofline

One I/O thread handles about 200,000 checked read-backs a second, and the load is 70,000. A pause of 12 s
should be made up in 12 × 70 / 130 = 6.5 s.

## Causes

`experiments/client-backpressure/run.sh` pauses such a thread with SIGSTOP. `CatchUpIT` replays 20,000 uncached
rows over a link of 2 MB/s. Figures are single runs unless stated otherwise.

1. **The benchmark's checker.** Nobody had suspected it. A consumer that is behind reads rows that are newer
   than its stream, and the checker kept each until the stream arrived there. After a 12 s pause on one core it
   retained 640 MB. Young collections took 280 to 930 ms, a full one 5.7 s, and the lag grew to 32 s.
   With client backpressure alone: 430 MB, 140 to 420 ms, 5.4 s and 19 s. With hashes in a primitive map too:
   at most 71 MB and 22 to 105 ms, but on two cores and Java 25 instead of 17.
2. **Results queue behind events.** The hedge on the idle connection won, the replica counted as lagging, and
   the move discarded a window. Now a delay counts only if the node is silent or has answered a later ping.
3. **Credit returned on polling.** When reads are slower than events, they accumulate. Credit now waits for the
   requests that were pending. A plain limit on pending reads was rejected without a trial, because a program
   that always has that many other reads open would never get events.
4. **A gateway's misses shared one connection and thread with its replays.** They are now separate. This
   change was not measured by itself.

| `CatchUpIT` | Before | After |
| --- | --- | --- |
| Bytes received, with rows | 20.0 MB | 13.9 MB |
| Bytes received, keys only | 12.7 MB | 8.0 MB |
| Most pending reads, keys only, through a gateway | 19,840 of 20,000 | 7,322 |

**A wrong guess:** that old rows had left the cache. After a 25 s pause, a gateway with a 256 MB heap missed
1.2% of reads, with 50,000 orders per shard and 24 consumers that shared the misses.

## The window's size

| Window | Result |
| --- | --- |
| 100 ms of throughput or four round trips, at least 128 KiB (32 KiB for keys only) | At most 1,600 to 2,800 pending reads in `CatchUpIT`, and no visible cost on loopback. On separate machines, live streams waited for credit after every stall: p99 256, 381 and 550 ms |
| The same, at least 512 KiB | p99 122, 108 and 98 ms on those machines |
| 3 s of throughput, at least 256 KiB | Chosen. About 400 KiB for keys only at the target's rate, and it needs no round trip estimate |

With the chosen window, after a 12 s pause, on two cores. No read failed.

| Consumer | Greatest lag | From then until live |
| --- | --- | --- |
| Direct, with rows | 18 s; it was already behind from its cold start | 6 s |
| Direct, keys only | 12.8 s | 4 s |
| Through a gateway | 13.0 s | 6 s |

**No gain** on a 20 MB/s link (`SlowLink.java`) with 9,600 read-backs a second and a 10 s pause, three runs each.
The old client recovered too, in 3 to 4 s with 300 to 307 MB. The 100 ms window took 8 s and 294 to 296 MB.
The chosen one used 289 to 291 MB; its runs were starved of CPU, so their times are not comparable.

## The frame's size

With compact frames `CatchUpIT` sometimes had 11,700 to 12,000 pending reads for keys only. One frame held 6,300 events, a whole initial window, and its credit returned at the poll, before its reads started.
The next frame, being small on the link, then overtook their results. Frames without rows now end at 32 KiB. The queue of undecoded frames was suspected first, wrongly.

## 1,000 consumers in one process

The cause is garbage collection. Once the data in flight exceeds the young generation, most of it survives
each collection, and every pause adds more.

| Build | Result at 1,458,000 read-backs a second |
| --- | --- |
| Before, ParallelGC, 12 GB | 11.5 GB live, paused for 43 of 60 s, no result |
| 100 ms window and the new checker | 1.3 GB live, paused for 29 of 46 s, 237,000 a second, all delivered in the end |
| The same with ZGC, 8 GB | Keeps up; p50 110 ms, p99 1 s |

## CPU per read-back

`ClientCostBenchmark 1458 10` on Java 25: three alternating processes of three rounds; median and range of cores.

| Client | Plain | TLS | Bytes allocated, plain |
| --- | --- | --- | --- |
| Before | 0.44 (0.40 to 0.46) | 0.50 (0.46 to 0.52) | 1,297 |
| Backpressure, with credit in the reads' socket write | 0.43 (0.34 to 0.47) | 0.50 (0.43 to 0.53) | 1,297 |
| Also no boxed ids, no retry state or `ArrayList` per read, and a fixed receive buffer | 0.44 (0.41 to 0.45) | 0.49 (0.48 to 0.52) | 1,157 |

CPU did not change, so the fixed buffer was reverted. The profile is flat: system calls take 30%, decoding and
callbacks 35%, and TLS and Netty most of the rest. Sleeping 1 ms before each poll (`sleep-before-poll.patch`) gave 0.43
against 0.46 cores in one run, and was rejected because it delays both halves of a read-back. The wire format
is unchanged; keys-only subscriptions already remove most of the bytes.
