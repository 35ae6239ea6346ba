# Three releases and Debezium on one machine

## Problem

Compact frames, pacing by the link, routing by delay and the admission limit were built for separate machines, and timed there or on a busy machine. Nobody had timed their sum on one quiet machine,
and the comparison with Debezium predated giving its MySQL servers a node's tuning.

All runs are `benchmarks/main-job.sh` on an otherwise idle virtual machine with 32 AMD EPYC cores and JDK 25: one shard, 1,458 tx/s, key skew 0.99, 300 consumers, full rows, 15 s. The commits alternated, each with its own load generator and a new cluster.
Every run is listed. Each reached 437,000 read-backs a second, none wrong or failed. Latencies are in ms, and bytes are the consumers' TCP payload per read-back.

## With TLS

MySQL 9.3.0 and 20 s of warm-up. The three listed gateways followed the direct run on the same cluster. be6b9b9 has no gateways, and was not run with TLS.

| Route | Commit | Read-back p50 | Read-back p99 | Commit p99 | Server cores | Bytes | Cores withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Replicas | e2265c8d | 6.5, 6.2, 6.3 | 10.9, 10.2, 10.6 | 6.8, 5.7, 6.2 | 8.6, 8.2, 8.5 | 975 | 0.1, 0.0, 0.2 |
| Replicas | 60af8b20 | 6.8, 6.8, 6.3 | 13.7, 13.1, 12.4 | 8.4, 7.5, 7.4 | 8.6, 8.5, 8.1 | 244 | 0.3, 0.2, 0.0 |
| Gateways | e2265c8d | 8.0, 7.1, 8.3 | 13.6, 12.1, 15.0 | 7.5, 6.2, 8.8 | 9.8, 9.0, 9.6 | 973 | 0.4, 0.0, 1.1 |
| Gateways | 60af8b20 | 7.2, 7.2, 6.9 | 13.6, 13.1, 12.9 | 7.7, 7.1, 7.4 | 9.3, 9.4, 9.0 | 289 | 0.0, 0.1, 0.0 |

The equal totals hide two changes. The replicas' MySQL 9.3 servers fell from 1.38 to 0.74 cores, and their nodes rose from 5.10 to 5.62.

## Without TLS

MySQL 8.4.2 and 30 s of warm-up. The last three rows are from `benchmarks/compare.sh`.

| System | Read-back p50 | Read-back p99 | Commit p99 | Server cores | Bytes |
| --- | --- | --- | --- | --- | --- |
| be6b9b9 | 10.2, 10.7, 11.2 | 22.8, 22.0, 22.0 | 12.7, 13.1, 12.3 | 7.0, 7.2, 7.2 | 964 |
| e2265c8d | 5.8, 6.1, 6.4 | 9.3, 10.1, 10.4 | 4.7, 5.6, 6.1 | 5.8, 6.3, 6.5 | 966 |
| 60af8b20 | 5.8, 5.8, 5.9 | 10.8, 11.1, 10.9 | 5.7, 5.8, 5.9 | 6.9, 6.8, 7.2 | 370 |
| Debezium and Kafka | 17.1, 19.7, 17.2 | 67.7, 76.9, 38.7 | 44.0, 47.4, 8.5 | 10.2, 10.7, 10.4 | |
| MySQL alone | | | 40.0, 2.7, 3.6 | 2.4, 2.4, 2.5 | |

**Both targets against Debezium are missed.** They were a seventh of its p99 on a third of its cores. The cores are 0.66 of its, and the p99 is 0.28 of its best run's and 0.16 of its median's.
The median flatters us: all of the alternative's runs, and two of MySQL alone, had commits of about 100 ms, which reached the p99 in three of the six. We did not find the cause, and its servers still lack two of a node's settings against stalls.
A third of its cores is 3.5. MySQL and the primary's node alone take 2.6 of ours, and the I/O threads 2.9, so that target needs a longer interval, which the other forbids.

## The regression on loopback

**With replicas answering, 60af8b20 is slower than e2265c8d: by 2.6 ms at p99 with TLS, and by 0.9 ms and 0.55 cores without.** Through gateways the difference is within the spread.
Cores by thread, over the three nodes and without TLS:

| Threads | e2265c8d | 60af8b20 |
| --- | --- | --- |
| The binary listener's | 2.45, 2.64, 2.67 | 2.91, 2.86, 3.07 |
| Decoding the log | 0.26, 0.29, 0.31 | 0.35, 0.36, 0.39 |
| The JIT compilers, still after 30 s | 0.09, 0.10, 0.10 | 0.19, 0.20, 0.14 |
| The collector | 0.07, 0.07, 0.09 | 0.12, 0.12, 0.11 |
| The machine probe and the admission limit | | 0.04, 0.05, 0.05 |
| Raft's inbound and I/O threads | 1.01, 1.10, 1.14 | 1.12, 1.10, 1.16 |
| The consumers' I/O threads, which are no server cores | 3.61, 3.95, 4.14 | 4.16, 4.21, 4.43 |

Our first guess was the binlog's fsync, which moved from MySQL to the node, because the commit p99 was 1.3 ms higher with TLS. Without TLS and after a longer warm-up the commit p99 is within the old range, which speaks against it.
The difference is in nearly every second, so it is no stall.

Our second guess was that the new pacing sends more often. One further pair of runs, without TLS and on MySQL 9.3.0, refuted it. The host withheld 0.1 cores from the first and 0.7 from the second, which inflates the second's figures.

| Commit | Read-back p99 | Socket writes/s | The listener's user cores | Its kernel cores |
| --- | --- | --- | --- | --- |
| e2265c8d | 10.1 | 120,400 | 0.65 | 2.02 |
| b9416507 | 13.0 | 118,200 | 0.89 | 2.32 |

So a delivery runs about a third more user code. The candidates are "unchanged" answers, batched frames, counters per API key, admission and the round-trip probe; no method profile divides the cost among them.
For the p99 we suspect, untested, that `DeliveryQueue` lets an event wait for 1.5 intervals when no later event wakes the thread before its timer.

**Nothing was changed.** No single small cause showed, the same code sends a quarter of the bytes over TLS, and a change to the pacing needs separate machines to be judged.

## The other figures

docs/performance.md has the results at b9416507. None alternated with an older commit, and all but the commit rate ran on 10 or 11 cores beside two other benchmarks, against 14 cores [before](earlier-figures.md).

| Figure | Before | Now |
| --- | --- | --- |
| Commits/s with 128 writers | 12,675 to 14,652, without flow control | 9,024 to 9,601, which is near the apply rate of both |
| Cached reads, 256 per write among 1,500 rows, million/s | 2.89 to 4.28; Valkey 1.11 to 1.79 | 2.54 and 2.63; Valkey 1.38 and 0.86 |
| Replay from a restarted node, Java from the first event, million/s | 0.87 to 1.06 | 0.51 and 0.53 |
| The same over HTTP | 1.07 to 1.23 | 0.54 and 0.63 |
| A Java snapshot's first pass, rows/s | 304,000, after live traffic had warmed the node | 194,000 twice |
| `slow-servers.sh replicas 600 24 7`, p99 of its five cases | 12, 18, 10, 16, 65 | 12, 17, 12, 13, 101 in one run |

**Replays may have become slower by up to half.** Fewer cores and busy neighbors can explain a part of that, since Valkey lost a third too. Only alternating runs with e2265c8d can tell.

The first of three rounds exceeded its timeout of 230 s and gave no result. It also generated the replay's log, and was the only one with `slow-servers.sh gateways` and `group-handlers.sh`, so those two have no new figures. We do not know which benchmark was late.
The rolling restart misses its target of 100 ms in every second but those of the switchover, and the resumed consumers that of twice the live p99. Their rate was not compared with a cached run.
