# Flush pacing

Each delivery to a consumer costs the replica two socket writes (events, then results) and one read,
however many events it carries. Unpaced, 300 consumers at 1,458 tx/s would need 875,000 writes a second.

## Roofline

In a profile of a replica at that load, paced to 10 ms, `send` was 52% of the listener's CPU,
`epoll_wait` 9% and `recv` 3%. Answering the reads was 11% (the cache 4%) and collecting the events
11%. A third of `send` was waking the receiving thread, which is expensive in a virtual machine. So the
remaining choice is how many writes to buy: read-back p99 is about the flush interval plus the commit's p99.

## Design

Each I/O thread sends events to all of its connections in one round. It estimates the median cost of a
write, and starts the next round no sooner than keeps rounds within its share of
`binary.event_send_cores`, and no later than `binary.max_flush_interval`. An idle thread sends at once.

Results are never delayed, because the events that cause the reads already pace them. Holding results
for the next round would halve the writes per round but double the wait, which gains nothing at equal
latency; I did not build it.

## Measurements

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

## Garbage collection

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
