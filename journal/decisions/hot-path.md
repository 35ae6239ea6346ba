# The cost of a read-back on gateways and consumers

## Problem

Through gateways the main job's p99 was five times the floor's. The hosts withhold CPU time, so the busiest threads queue: a consumer's only I/O thread needs half of a core.
The [twelfth of the fleet](main-job.md) hid the gateways' cost, because its gateways have 4 shards where the full fleet's have 16.

`experiments/hot-path/measure_hot_path.py` has the full fleet's shape on one machine: two real gateways of 16 shards at 1,458 tx/s each, behind synthetic nodes, and the benchmark's
checking consumers, with TLS. Latencies start when a node can send the event. No answer was wrong in any run. "Busy" below means four cores of a loaded machine, where only CPU times mean something.

## Roofline

These are estimates, from the profiles' system calls, TLS and copies.

| | Limit | 8d554c12 |
| --- | --- | --- |
| A consumer's read-back: 350 B decrypted and copied three times, a checksum, one cache miss, and a write and two reads per 100 events | about 1.5 µs | 5 to 7 µs |
| A gateway's ingest of 23,000 events/s in 7,000 frames: one receive per frame, a copy and one cache miss per event | about 0.15 cores | 0.9 to 1.1 cores with three consumers |

A wakeup costs a consumer about 45 µs on these virtual machines, in the kernel, TLS and cold caches: with 6 events per wakeup a read-back took 18 µs, and with 200 about 5.

## What each change gains

Eight consumers on four threads, 187,000 read-backs/s, on 8 cores of a quiet 32-core virtual machine with Java 25; 15 s after a warm-up of 35 s. The last three rows each change one constant of 1d2b94d2.
The figures are the range of two runs, and of four for 1d2b94d2.

| Build | Consumer, µs per read-back | Gateway, cores | Packets/s per consumer | Bytes per read-back | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 8d554c12 | 6.1 | 1.61 to 1.71 | 730 to 800 | 421 to 422 | 5.7 to 6.1 / 34 to 46 |
| 1d2b94d2 | 4.3 to 4.8 | 0.86 to 0.94 | 1,010 to 1,100 | 420 to 428 | 3.1 to 3.3 / 14 to 36 |
| Small frames compressed (`MIN_UNSHARED_BYTES` of 768) | 5.6 to 5.7 | 1.11 to 1.12 | 970 to 1,060 | 274 to 276 | 3.4 to 3.7 / 19 to 34 |
| Always two streams (an unreachable `BUSY_EVENT_COUNT`) | 5.4 to 5.7 | 0.94 to 0.97 | 1,550 to 1,560 | 716 | 2.8 / 16 |
| The interval ignores shards (a `shardCount` of 1) | 7.6 to 7.8 | 1.24 to 1.31 | 3,500 to 3,770 | 423 to 436 | 1.4 / 16 to 24 |

| p99 in ms while each gateway pauses at random | 8d554c12 | One gateway | The standby | Always two streams |
| --- | --- | --- | --- | --- |
| For 50 ms, 5% of the time | 55, 34 | 57, 55 | 21, 18 | 16, 22 |
| For 20 ms, 20% of the time | | | 25, 29 | 27, 27 |

The standby then takes 525 and 630 bytes per read-back, against 700 and 650. Even without injected pauses it is active for a fifth of the events. An earlier series is mostly void: the host withheld half of the CPU time.

### A gateway's retained objects

On Java 17, G1 paused a gateway about once a second, and took 22% of its CPU time. Every event survived: in the general form, in the compact form, and in a decoded transaction.
One busy run each, with a pre-touched heap:

| Gateway | Mean pause, ms | Cores |
| --- | --- | --- |
| 8d554c12 | 80 | 0.93 |
| It retains 128 decoded transactions instead of 4,096, and more after slow upstream reads | 41 | 0.91 |
| It also stores only the compact form, reuses the received delta, and merges batches into 64 KiB | 24 | 0.77 |

The collector's share fell to 3%. **A wrong guess:** the first runs showed no gain, because the heap was still growing and the pauses were page faults.
A ring of reused arrays would copy nothing, but frames in a socket's queue share those arrays. It was not built.

### Compression

zstd took a fifth of the samples of gateways and consumers on separate machines. A gateway's frame has 3 to 7 events, its few subscribers cut them at different positions, and each block
builds its own Huffman table. Frames below 8 KiB are now compressed only from 100 subscribers on. That gives up the 250 B per read-back through gateways; a consumer that is behind still gets compressed frames.

### The second gateway

| Option | Verdict |
| --- | --- |
| Always both streams | Kept below 1,000 events/s. At peak a gateway would send about 140 MB/s |
| Drop duplicates before decoding | Not built. Decoding is 5% of a consumer's time, credit needs the event count, and the packets remain |
| A second stream of positions only | Not built. It needs a new frame and keeps the packets |
| Subscribe at the second gateway during a pause of the first (chosen) | No protocol change. At 23,000 events/s, one silent tick of the connection is evidence. A single shard's silence is not, because commits pause too, so that takes 50 ms |

Reads that waited at the paused gateway used to wait for the hedge delay of 100 ms. They are now repeated once the other gateway is ahead, within the hedge budget.

**A failure:** the first comparison showed the same p99 of 54 to 60 ms with one gateway, the standby and both streams. The byte counts showed why: the consumers' cold JVM had looked saturated, which suspended the second gateway for 30 s.
The first suspension is now 4 s.

### Pacing

On separate machines, gateways stretched their interval to 10 to 48 ms, and a replica with four subscribers ran 52 trials. Withheld CPU time comes in bursts, which match a trial's pattern by chance.
A full link delays every packet, and a pause only some. So more than 0.2 ms per subscriber now needs three windows whose shortest round trip is 60% of the median.

| Simulated pauses of 8 ms, 70% or 10% of the time | Mean interval before, ms | After |
| --- | --- | --- |
| 4 subscribers | 5.2 | 0.9 |
| 18 | 2.4 | 2.2 |
| 33 | 3.2 | 3.1 |

The simulation reproduces the fleet's intervals only in the first row. **A failure:** the shortest *delay* does not show a standing queue, because connections that open during it have it in their minimum.
Two full links then kept queues of 20 and 32 ms.

The fan-out interval now counts a gateway's subscriber once per shard. Eight subscribers got 1.4 ms, where the model is best at 2 to 4.
That trades 1.8 ms at p50 for 40% of a consumer's CPU time and 70% of its packets.

### A consumer that is behind

Its results queue behind a credit window of events, so 3 s of events were live objects, and the collector took a third of its CPU time. The consumer is stopped for seconds at a time; CPU time per read-back in µs:

| Design | Host withheld half | Quiet host | Busy |
| --- | --- | --- | --- |
| Decode each frame at once | 7.6, 6.9 | 5.8, 5.9 | 6.9, 7.4 |
| Keep frames undecoded above 2,048 unanswered reads | 5.6, 5.7, but a p99 of 5.6 to 8.0 s against 3.7 to 4.5 | 5.7, 5.6 | |
| Above that, decode 32 KiB per poll of the sockets (chosen) | | | 6.1, 6.1 |

A fixed limit caps the throughput at 2,048 reads per round trip, which is long exactly when the consumer is behind. The chosen design never waits for a result. It has not run on a host that withholds CPU time.
**A failure:** counting only reads bounded nothing, because a large batch starts its reads over several iterations.

## What stands in the way

- A consumer's profile is flat: the verifier has about 30%, the request's objects and futures 25%, decoding 10%, and the kernel and TLS most of the rest. The verifier was not changed.
- A client has one thread. `bench-worker --consumer-threads 3` divides a consumer's 48 shards among three clients; the library cannot do that by itself.
- Ingest is 60% of a gateway with few consumers: cache misses in the row cache, tree maps in `BatchCache` and `EffectDecoder`, and a wakeup for most frames. Its hand-off to the listener's threads remains.
- The standby reacts after 10 to 20 ms, the length of two ticks, so shorter pauses are not hidden.
- The stretched interval of a replica that answers directly still oscillates.
