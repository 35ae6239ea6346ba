# A new process that catches up once

## Problem

The target of 1 million events/s was met only in a warm consumer's third pass. A real consumer starts, catches up once, and
finds a node that has never replayed. Figures are from JDK 25 on 14 reserved cores of a busy virtual machine, with the log in the page cache.

## Where the time went

| Phase of a new Java process, for a million single-row transactions | Seconds, before |
| --- | --- |
| JVM start and exit | 0.2 |
| Reading `client.json`, which loaded 431 classes of Jackson's data binding | 0.43 |
| Until the first event: mostly initializing logging and Netty | 0.39 to 0.57 |
| The other events | 0.75 to 0.86 |

## Roofline

| Stage | CPU per event | Bound, million events/s |
| --- | --- | --- |
| Four replay threads: decoding 68%, encoding 12%, reading the log 8% | 2.0 µs; 0.9 with ten rows per transaction; 3.6 for JSON | 2.0; 4.4; 1.1 |
| The node's I/O thread | 0.25 µs; 0.36 for HTTP | 4; 2.8 |
| The client's I/O thread, about half of it in the kernel | 0.7 µs | 1.4 |

The node also compiles for 2 CPU-seconds during its first replay in each format. With 0.75 s of start-up left after the changes below,
a million events within a second of the process's start would need 4 million events/s from cold code. That is not met.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| Streaming parser for `client.json` | 425, 446, 435 ms | 129, 169, 114 ms. Netty's start takes up to 0.18 s longer, probably because it now loads the JDK classes that both use |
| `EventJsonWriter` with a pre-encoded envelope: `tail` | 2.00, 2.07, 2.32 s | 1.82, 1.75, 1.96 s |
| The same, compiled: best time per event in each of five processes | 723 to 1,079 ns | 604 to 1,212 ns (four processes) |
| Scanning text eight bytes at a time | 604 to 1,212 ns | 516 to 551 ns |
| Field names cached per schema | 516 to 551 ns | 407 to 632 ns (four processes), which is within the noise |
| `tail` reuses its output buffers | 1.82, 1.75, 1.96 s | 1.79, 1.60, 1.75 s |
| `tail` initializes Netty while picocli loads: time for one event | 0.74, 0.71, 0.69 s | 0.67, 0.61, 0.62 s |
| `BEGIN` is recognized without parsing | 14% of the replay threads' samples | Their CPU per million events fell from 1.8 to 2.3 s to 1.7 to 1.9 s, not alternating |

**A wrong guess:** that avoiding Jackson's generator was enough. The first writer only warmed up faster; its per-character loops cost as much as Jackson's.
The output of that version equalled the old one byte for byte over 700,000 `orders` events, and a property test compares the current one with Jackson.

## Together

Million events/s over a million events, alternating. Each run restarts the cluster and times the primary. After 31 s of live traffic it times a replica
that has not replayed, in the order of the rows. So HTTP is a node's first JSON replay but its second replay. The HTTP client counts lines on a plain socket.

| Case | Before | After |
| --- | --- | --- |
| Java, from the first event | 1.06, 1.26, 1.31 | 1.34, 1.39, 1.30 |
| Java, whole process | 0.49, 0.53, 0.57 | 0.63, 0.69, 0.65 |
| HTTP | 0.76, 0.92, 0.75 | 1.07, 1.14, 1.01 |
| `tail`, whole process | 0.43, 0.47, 0.42 | 0.61, 0.72, 0.58 |
| `orders`: Java, from the first event | 1.03, 1.04, 0.96 | 1.04, 1.26, 1.04 |
| `orders`: Java, whole process | 0.55, 0.55, 0.48 | 0.55, 0.65, 0.59 |
| `orders`: HTTP | 0.77, 0.75, 0.71 | 0.97, 1.29, 0.96 |
| `orders`: `tail` | 0.34, 0.39, 0.36 | 0.57, 0.62, 0.51 |
| Restarted node: Java, from the first event | 0.87, 0.90, 0.81 | 0.92, 0.87, 1.06 |
| Restarted node: Java, whole process | 0.43, 0.45, 0.43 | 0.51, 0.51, 0.57 |
| Restarted node: HTTP | 0.78, 0.78, 0.72 | 1.10, 1.07, 1.23 |
| A warm Java consumer beside 300 live ones | 0.74, 0.78, 0.77 | 0.78, 1.08, 0.80 |
| Their p99 beside it, ms | 76, 44, 42 | 54, 28, 52 |
| Their p99 alone, ms | 26, 21, 14 | 22, 10, 17 |

The last three rows share the 14 cores among three nodes, their MySQL servers and 300 consumers, and vary more between runs than between versions.
On so few cores a replay more than doubles the live p99 in both versions, so `stream.prefetch_events_per_second` was not raised.
HTTP as a node's very first replay gave 1.04 million in one run.

## Rejected

| Option for `tail` | Seconds for a million events | Why not |
| --- | --- | --- |
| Serial collector with a 32 MiB young generation | 1.71, 1.50, 1.55 against 1.59, 1.74, 1.56 | Halves the kernel time, but a fixed size leaves a small heap no space for large rows |
| G1 with that young generation | 1.69, 1.73, 1.71 | Slower |
| Less inlining | 0.1 less with the serial collector, equal with G1 | Ten million events took 5.4 s instead of 4.8 |
| Only the first-tier compiler; two formatting threads | 1.68 to 1.82; 2.00 to 2.04, against 1.57 to 1.91 | No gain |
| Transparent huge pages | 2.62, 2.14 against 2.13, 1.98 | Doubled the kernel time |
| Class data archive; JDK 25's AOT cache | 1.43 to 1.50; 1.22 to 1.31, against 1.57 to 1.91 | Needs a training run of 4 to 9 CPU-seconds per JDK and build |

With an AOT cache a whole Java process took 1.12, 1.16 and 1.09 s. That is the application's choice.
Not built: more than four replay threads, and decoding on the consumer's thread instead of the client's I/O thread. Neither would shorten the start-up.
