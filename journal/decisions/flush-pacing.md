# Flush pacing

The [controller that follows the link](link-pacing.md) has replaced these classes. Its CPU limit and slices come from here.

Each delivery to a consumer costs the replica two socket writes (events, then results) and one read,
however many events it carries. Unpaced, 300 consumers at 1,458 tx/s would need 875,000 writes a second.

## Roofline

In a profile of a replica at that load, paced to 10 ms, `send` was 52% of the listener's CPU,
`epoll_wait` 9% and `recv` 3%. Answering the reads was 11% (the cache 4%) and collecting the events
11%. A third of `send` was waking the receiving thread, which is expensive in a virtual machine. So the
remaining choice is how many writes to buy: read-back p99 is about the flush interval plus the commit's p99.

## First design

Each I/O thread sends events to all of its connections in one round. It estimates the median cost of a
write, and starts the next round no sooner than keeps rounds within its share of
`binary.event_send_cores`, and no later than `binary.max_flush_interval`. An idle thread sends at once.

Results are never delayed, because the events that cause the reads already pace them. Holding results
for the next round would halve the writes per round but double the wait, which gains nothing at equal
latency; I did not build it.

## Measurements of the first design

`benchmarks/run-variant.sh --workload single-row --consumers 300 --warmup 22s --duration 10s` at
`2d34ab2`, 32 quiet virtual cores (AMD EPYC), JDK 17, data in tmpfs to keep the disk out of the
comparison. One run each, so small differences are unproven. The load generator still ran G1.

| `event_send_cores` | Threads | Writes/s | Read-back p50 / p99 ms | Cores, both replica nodes |
| --- | --- | --- | --- | --- |
| 100 (unpaced) | 4 | 397,000 | 4.4 / 12.5 | 8.6 |
| 0.4 | 4 | 67,000 | 9.5 / 24.8 | 3.5 |
| 0.15 | 4 | 63,000 | 9.3 / 18.2 | 3.6 |
| 0.4 | 2 | 60,000 | 10.0 / 17.8 | 3.5 |
| 0.4 | 1 | 58,000 | 12.4 / 24.7 | 3.5 |

I had guessed 8 µs per write and chose 0.4 cores for an interval of 3 ms. A paced write costs over 25 µs,
so all four paced runs sat at the 10 ms limit. Latency is the key number, so the default is now a quarter of each
I/O thread. For half the alternative's cores instead, set `event_send_cores: 0.4`; both targets cannot
be met at once on this machine.

## A first look at garbage collection

garbage-collection.md has the later decision for ZGC.
Same command and commit, at the 10 ms interval:

| Node JVM options | Pauses, ms | Read-back p99 ms | Cores, both replica nodes |
| --- | --- | --- | --- |
| G1 | 5 to 21, every 2 s | 24.8; 18.2 in the similar run above | 3.5 |
| G1, fixed pre-touched heap, huge pages | 5 to 8, every 2 s | 15.7 | 3.5 |
| The same with a 64 MiB young generation and immediate promotion | 3 to 6, every 0.7 s | 15.0 | 3.2 |
| ZGC, fixed pre-touched heap | at most 1 | 16.0 | 3.4 |

At `7100b18`, with the new default and data on disk, G1 gave p99 24.2 and 20.6 ms and ZGC 23.9 ms, but the host
withheld 1.4, 0.1 and 3.7 cores in those runs. With ZGC in the load generator too, one run had a stall of
1.7 s whose cause I did not find. G1 stays because no gain is proven. Quiet seconds have a p99 of 9 to 11 ms and
the others 14 to 45 ms, so collector pauses remain the first suspect.

## Second design: a target interval

Spending a quarter of each thread gave an interval of about 3 ms and cost too much. Now a busy thread sends every
`binary.target_flush_interval`, and the CPU share only stretches that on slower machines or with more consumers.

### Roofline

A delivery (two writes, one read, 7 events and 7 answers) costs 41 to 50 µs, or 2.5 to 3 cores at 300 consumers and 5 ms.
The kernel takes 68% of that. `send` is 55%, which on loopback includes the receiver's TCP processing and waking its thread (32%).
`epoll_wait` is 10%, `recv` 5%, answering reads 9% and collecting events 6%. So free user code would save less than
a third. A saturated thread with warm caches, whose clients rarely sleep, needs 12 µs for one read, 8 answers and one write.

The listener already read once per readiness, took all ready sockets from one `epoll_wait`, used BoringSSL, and was not
woken by transactions while a round was scheduled. With TLS a delivery cost 60 µs against 41 (one run each, busy
machine). BoringSSL itself was 13% of that.

### Variants

`experiments/flush-pacing/run_variants.py` with `variants.patch` at `7a94ff1`, ZGC, 32 idle virtual cores. Each row is
one or two phases of 4 s. Commit stalls dominated p99 then, so only p50 and CPU are comparable.

| Variant | Read-back p50, ms | Listener cores |
| --- | --- | --- |
| 4 threads, 5 ms, one uninterrupted round | 6.4, 6.1 | 2.66, 2.47 |
| 3 ms | 5.1 | 3.96 |
| 6.5 ms | 7.0 | 2.12 |
| Four slices, with a poll of the sockets between them (chosen) | 5.7 | 2.66 |
| Four slices, spread over the interval | 5.3 | 3.13 |
| The round starts at the first event after 4.5 ms | 6.1 | 2.47 |
| 2 threads; with slices | 7.0; 5.9 | 2.79; 2.85 |
| 1 thread, which saturates; with spread slices | 9.2; 6.8 | 1.98 |
| io_uring | 6.4, 6.3 | 2.17, 2.12 |
| 8 threads against 4, with slices, at `1f5dc0c` | 5.6 against 5.6 | 2.93 against 2.85 |

- I expected fewer, busier threads to be cheaper. They were not, because the expensive wake-ups are the consumers'.
- Spreading the slices buys latency at the same price as a shorter interval.
- io_uring's 15% did not survive a simultaneous comparison, with one replica on each transport: 39 µs per delivery against 41,
  although its batches were smaller. Its writes are asynchronous, so the pacer also misjudged their cost and sent 70% more often. Rejected.
- One send and one receive buffer per thread removed the pooled allocator from the profile, where it had 7%.
- Not built: ordering a round so that connections of one load generator thread are adjacent. It would save wake-ups only in this benchmark.

### Cached reads

A single-key hit now fills a per-thread `CachedRow` and allocates only its `Key`. At 256 requests per write among 1,500 rows,
alternating runs gave 2.29, 2.01 and 2.39 million reads/s before and 2.87, 2.62 and 2.49 after.
`-Dio.netty.buffer.checkAccessible=false` gave 3.11, 3.10 and 2.61, but it would turn a use after release from an exception into
wrong bytes, so it stays on. G1 with huge pages gained nothing. Among 100,000 rows, two dependent cache misses per lookup
take 45% of the time. Looking up a batch's keys together should hide them; I did not build it, because read-backs are for recent rows.

The earlier 0.35 million at 8 per write came from a benchmark with only six connections. It now has 48, like Valkey's, and uniform keys.

### Warm-up after a restart

One run with TLS on a busy machine, where p99 varied from 23 to 195 ms between seconds. Seven seconds after one replica had
restarted, the other was stopped, which moved all 300 consumers to the new JVM. For one second p50 was 32 ms and p99 113 ms, and
the next had 10 and 31. In a plain restart the clients return gradually. That does not justify a synthetic warm-up.

## Compensating for slow commits

With ZGC, slices and no commit stalls, p99 was 10.3 to 10.8 ms on 6.2 cores: both targets just missed, and a change of interval helps only one.
In every second, read-back p99 was about commit p99 plus the whole interval. But a replica can see that commits are late, because the newest
emittable transaction's commit timestamp is then older than usual. `JitterCompensator` subtracts that excess from the next interval.
It compares with a running median, so the clocks need not agree. A gateway with several shards does not use it.

A throwaway simulation with guessed stage times predicted 9.2 to 8.5 ms at the same mean interval. Using the first unsent event instead of the
newest sent one was equal for regular arrivals and 0.2 ms better for Poisson arrivals, but needs a second timer.

`slices.patch` at `c69fd35`, four interleaved phases of each variant in one run; medians of the seconds' percentiles. The host
withheld 2.5 cores, unevenly, so the raw p99 proves nothing. The gain shows only in the difference from commit p99.

| Interval, ms | Compensation | `role.visibility_interval`, ms | Read-back p99, ms | Minus commit p99 | p50 minus commit p50 | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | off | 0 | 12.5 | 4.8 | 3.9 | 6.6 |
| 5 | on | 0 | 13.2 | 4.4 | 4.0 | 6.6 |
| 5 (default) | on | 1 | 16.1 | 4.5 | 4.2 | 6.4 |
| 5 | off | 2 | 13.4 | 5.9 | 4.5 | 6.4 |
| 5 | on | 2 | 11.5 | 4.1 | 4.4 | 6.2 |
| 5.8 | on | 0 | 11.2 | 4.1 | 4.2 | 5.7 |
| 4.4 | on | 2 | 12.5 | 3.9 | 4.2 | 6.6 |

A second run, on an overloaded machine with p99 near 55 ms, showed no difference between any variants.

The first measured second also had twice the usual p99. The probable cause was that the load generator first recorded a latency
then, which deoptimized its consumers. It now records the warm-up too and discards it. That change was not measured by itself.

## Result

`benchmarks/compare.sh` at `225ba88`, alternating with `be6b9b9`; JDK 25, default settings. The host was busy in the third round.

| System | Read-back p99, ms | Server cores |
| --- | --- | --- |
| `225ba88` | 9.28, 9.09, 11.58 | 5.40, 5.39, 6.18 |
| `be6b9b9` | 24.3, 21.8, 46.3 | 7.30, 7.24, 7.91 |
| Debezium and Kafka | 36.4, 40.2, 52.1 | 11.22, 11.86, 12.61 |
| Ratio to Debezium; the targets are 0.25 and 0.5 | 0.255, 0.226, 0.222 | 0.48, 0.45, 0.49 |

The first round misses the p99 target by 0.2 ms. The price is p50, which rose from 4.7 to 5.7 ms, and from 3.1 to 5.3 with 100 consumers.

Part of the gain is the load generator's, which now runs ZGC, while Debezium's consumers ran G1. We suspected that this favoured Tidemark,
and repeated the comparison at `361652e` with ZGC for both. It did not lower Debezium's p99 beyond the spread of its runs.

| System | Read-back p99, ms | Server cores |
| --- | --- | --- |
| `361652e` | 9.73, 9.54, 9.54, 9.86 | 5.59, 5.52, 5.88, 5.69 |
| Debezium and Kafka | 39.4, 32.9, 38.0, 46.0 | 14.25, 11.59, 11.91, 12.02 |
| Ratio | 0.247, 0.290, 0.251, 0.214 | 0.39, 0.48, 0.49, 0.47 |

The ratio of the median p99s is 0.249, so the target has no margin, and two rounds miss it. Debezium's fourth run had 1.2 cores of steal;
without that round the ratio is 0.251. Its primary's MySQL used 2 more cores in the first run than in the others, for an unknown reason.
