# Garbage collection

## Problem

At 300 consumers, read-back p50 was 4.7 ms and p99 15 ms. A pause in the leader, in the replica or in the load
generator delays every read-back in flight, so pauses that cover about 1% of the time set p99. Under G1 each node
paused for 10 to 13 ms every 2 s, and the load generator, under ParallelGC, for 4 ms every second: 1.4% in all.

## Options

`experiments/flush-pacing/run_variants.py` at `7a94ff1`, JDK 25, 2 GiB heaps, 32 idle virtual cores. One run each.
The table counts safepoints above 0.5 ms.

| Nodes' collector | Paused ms per second, each node | Mean pause, ms | Collector cores, all nodes |
| --- | --- | --- | --- |
| G1 with a 10 ms goal | 4.3 to 6.9 | 11 | 0.14 |
| G1, 1.2 GiB pre-touched young generation, huge pages, immediate promotion | 0 to 0.5 | 7.5 | 0.01 |
| Generational ZGC, a minor collection every 2 s | 0.06 to 0.26 | 1.5 | 0.12 |

The load generator paused for 3.4 ms per second under ParallelGC and for 0.2 to 0.5 under ZGC.

The runs' overall p99 did not follow (17, 15 and 21 ms), because commit stalls of 10 to 200 ms dominated it at that
commit. That is also why an earlier trial of ZGC (flush-pacing.md) showed no gain.

## Decision

ZGC on Java 21 and later. The large young generation is as good for p99 and cheaper, but its size would have to follow
each heap, it commits that memory at the start, and each pause is still 7 ms.

Heaps below 1 GiB do not use ZGC, as a precaution: ZGC has no compressed references, and the limits on large rows were
derived under G1.

## Heap growth

On separate virtual machines ZGC first made the tail worse: every few seconds some node stalled for 300 to 750 ms. The stalled threads were
in `shmem_fallocate`, where ZGC commits more heap on behalf of whichever thread allocates. With a pre-touched 2 GiB heap, on machines that
had also touched 8 GiB of free memory once, the p99 of four shards fell from 410 to 42 ms (one run each; the first also ran JFR). The initial
heap is now pre-touched and never returned. It is a share of the memory rather than a fixed size, because the JVM applies a container's limit
only to the former. fleet.md has the wrong guesses that came first.
