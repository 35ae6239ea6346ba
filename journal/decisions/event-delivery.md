# Event delivery: tail, replay and large rows

## Problem

A node must hand each event to 300 live subscribers, feed the row cache before `visible` moves, let one consumer catch up
at 1 million events/s, and pass a 1 GB transaction or a 32 MB row with a 256 MB heap.

Figures are from a local cluster on a shared 32-core machine at load average 20 to 45, with 2 GB heaps and four replay
threads. The data is `StreamThroughputIT`'s table: 1 million rows of six columns. Rates are later passes of one warm Java consumer.

## The tail has no thread

The first caller that needs a position decodes it under a lock, normally the visibility tracker on behalf of the row
cache. A pipeline thread would add a wake-up per commit, and the tracker would have to wait for it. It was not built, so
there is no figure for it. Subscribers pull, so there is no queue per subscriber. Transactions above 1 MiB never enter the tail.

## Replay

Batches are shared by (token, format), so subscribers must cut the log at the same positions.

| Version | 2 rows per transaction | 500 rows | 50,000 rows | Young collections per 10 million events |
| --- | --- | --- | --- | --- |
| Ranges of 256 positions, one new log cursor per range | 1.5 to 2.0 million/s | 0.94 to 1.01 | 0.80 to 0.92 | 65, 593 ms in total |
| Size-dependent boundaries, one sequential cursor, parallel decoding | 1.3 to 1.9 million/s | 1.6 to 2.2 | 0.85 to 1.03 | 19, 98 ms in total |

In the first version, an allocation profile showed 3.8 kB per event, three quarters of it from reading the log, because each
range sought its start again. A range of bulk transactions also ran on one thread. Now a position ends a range if it is a
multiple of the number of such transactions that fit 256 KiB, which needs no common starting point. A transaction above
1 MiB is still decoded by one thread, after a pass that counts its events, and just misses the target.

On a second, idle 32-core virtual machine, `StreamThroughputIT` gave only 0.35 to 0.69 million events/s with the first version and
0.46 to 0.80 with the second, against 0.58 to 1.50 for the same test on the first machine. See [the first pass](#the-first-pass).

Wrong guesses:

- **Weak references to every evicted batch**, to share whatever a subscriber still holds. G1 promoted the batches and
  kept the whole replayed log. Repeated passes showed 3 to 5 million events/s while `tidemark.stream.replayed.events`
  stood still, so that figure measured a cache. Only batches of 2 MiB or more are held weakly now.
- **A smaller replay cache would shorten collections.** With 32, 8 and 4 MiB the mean pause was 9, 9 and 13 ms, and the rate
  fell from 1.9 to 1.2 and 0.6 million/s, because less is prefetched. It stays at 32 MiB.
- **HTTP replay looked slow**, at 0.25 to 0.36 million events/s through `curl -N | head`. A plain socket reader got 1.5 to 1.8
  million/s from the same server, so the limit was the client. That run still had the weak cache above.

Prefetch depth follows the cache's turnover between two batches of a subscriber. Otherwise each slow subscriber would
prefetch batches that are evicted before it reads them.

## The first pass

`benchmarks/replay.sh` has replaced `StreamThroughputIT`. A single-row transaction costs 2.1 µs, of which reading the log is 0.5 and serial,
so four threads can reach 1.9 million events/s. A transaction above 1 MiB costs 0.94 µs per event on one thread, and gave 1.0 to 1.3 million when warm.

| Suspect | Finding |
| --- | --- |
| Class loading and compilation | The main cause. On a busy machine a million events took 3.1 s with a new node and a new client, 1.5 s with only a new client, which needs 0.55 s for its first event, and then 0.6 to 1.0 s |
| Page faults of a growing heap | 2.3 µs each. On an idle machine, touching both heaps in advance changed three passes from 0.63, 1.25 and 1.61 million/s to 0.74, 1.89 and 2.46 (one run) |
| The credit window | No cause: 8 MiB gave the same as 2 MiB |

The old test's later passes at 0.8 million were not reproduced: warm passes on an idle machine gave 2.1 to 2.8 million with five rows per transaction.

| Change | Result |
| --- | --- |
| Read the next segment ahead. Its first read verifies the whole file, on the serial path | 10 million events from disk, alternating: 17.1, 16.2 and 15.6 s before; 12.2, 11.0 and 11.1 s after |
| Per-thread read buffer, encoder buffer and table maps; evicting a sole subscriber's batches | They were meant to relieve the collector, and did not change the rate: third passes of 1.01, 1.44 and 1.36 million before; 1.48, 1.36 and 1.39 after. Not measured singly |
| `tail` formats batches on several threads | Third passes of 288,000, 345,000 and 309,000 before; 387,000, 409,000 and 465,000 after, JVM start included |
| JSON ranges of 96 KiB, so that one range is one batch | Worse for single-row transactions: 0.86 to 0.89 million against 0.91 to 1.05. Their ranges are longer again, which was not compared |

[catch-up.md](catch-up.md) continues with the first pass of a new process.

## Large rows

Delivering a row needs about four times its size, and the node exits on `OutOfMemoryError`. So large transactions are decoded one
batch at a time, a large batch is shared while anyone holds it, and decoding waits while such batches exceed an eighth of
the heap. A quarter passed the test once and then ran out of heap. Reference counts would have to pass through both listeners, TLS and the gateway. The limiter uses weak references and requests a
collection only when it is over the limit. `ReplayIT` delivers ten 32 MB rows to twelve staggered consumers with 256 MB heaps.
