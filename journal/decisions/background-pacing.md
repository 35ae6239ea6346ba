# Snapshots and replays beside live consumers

## Problem

A snapshot must leave the live p99 within 20% at 200,000 rows/s. Nothing limited snapshots or replays: four snapshots
scanned 1.0 million rows/s together, and one replay ran at 2.3 million events/s.

Figures are from `benchmarks/replay.sh ... Interference` on an idle 32-core virtual machine with 300 live consumers: the change of
the median per-second p99, which was 11 to 14 ms alone. Each figure is one run. A busy machine gave 68 ms alone, and +15%, +26% and +22%
without pacing beside one snapshot, four snapshots and a replay.

## Costs

| Per row or event | CPU in the node | Allocation |
| --- | --- | --- |
| Snapshot | 1.6 µs, and 3.0 more on an I/O thread for HTTP | 1.8 kB |
| Replay of single-row transactions | 2.1 µs | 3.6 kB |

With G1 the serving replica logged about 150 collections of 8 ms in a run in which the others logged 23 and 30, some of them caused by
encoder buffers that had grown to humongous size. ZGC logged a few allocation stalls. The shares of MySQL and of the listener's thread were not isolated.

## Options

| Version | One snapshot | Four snapshots | One replay |
| --- | --- | --- | --- |
| Snapshots at 250,000 rows/s, replay unpaced, five rows per transaction, ZGC | -2% | 0% | +15% |
| The same with G1 on JDK 17 | -5% | -2% | +41% |
| Snapshots at 300,000, prefetching at 1.2 million, one row per transaction, ZGC | +6%, +21%, +16% | +6%, +15%, +7% | +27%, +18%, +16% |

Raising the snapshot rate because the first runs showed no effect was a mistake, so the default is 250,000 again. Other code also changed between
those rows. The replay column compares different logs, so it does not show what pacing gains by itself.

A rate is shared by all snapshots, so their number does not matter. It applies only while the node has another subscriber.
A replay is paced only in its prefetching. Charging requested batches too would let 300 recovering consumers build an unbounded debt, and delay live consumers inside a large transaction.
A lower thread priority was not built: a starved thread would delay safepoints and hold the replay cache's lock.

Not solved: a replay from disk raised the p99 from 12.8 to 24.3 ms on a busy machine whose three nodes share 17 cores and one disk. The full scans of a table without a primary key are not paced.

## Many replays of one API key

One consumer's events/s beside 300 replays of another key at different positions, one run each:

| Version | Idle machine, 1 million transactions | Load average 130, 10.5 million |
| --- | --- | --- |
| One queue, 16 saved cursors | 2,354 | 153 |
| One saved cursor per 4 MiB of heap | | 50 |
| Also one queue per key, served in turns | 12,236 | 3,532 |

A replay without its cursor reads half a segment for each batch. More cursors showed no gain alone, probably because the 10 s run ended before the 300 first searches.
