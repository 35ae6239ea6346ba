# Rows that do not fit the heap

## Problem

A black-box script wrote large rows to nodes with `-Xmx256m` and then read, streamed and snapshotted each, directly and
through another shard. Nodes exited with `OutOfMemoryError` 27 times. Retries made one forwarded read end all three copies.
Only the size of a binlog event was checked, and these inputs passed or bypassed that check:

| Input | Cause |
| --- | --- |
| 120 MB blob, read or snapshot | The SQL path had no limit on a single row |
| 30 MB of `latin1` | Three bytes of UTF-8 per stored byte |
| 30 MB of control characters | Six bytes of JSON per stored byte |
| `DROP TABLE` of 4,000 names | Each table's event repeats the statement, which no buffer limit counted |

## Options

| Option | Result |
| --- | --- |
| Catch `OutOfMemoryError` | Not tried: it needs `ExitOnOutOfMemoryError` off, and the error can hit any thread. |
| Check size and free heap at each 16 MiB packet and each buffer growth | Failed. Allocations of about 40 MB failed with 124 to 139 MB of 256 in use, consistent with G1 in Java 17 not moving large arrays. |
| Learn the size first: parse value lengths on the socket, and measure text before converting it | No exit with one request at a time. Four concurrent HTTP reads of 32 MiB rows still ended the node, although loads took turns. |
| Also count loaded rows and JSON responses in `LargeEventLimiter` until they are unreachable | Chosen. That test passes, at about two such reads a second. |

The wrong guess was that free bytes predict whether a large allocation succeeds. `HeapLimit` keeps that check only as a second line of protection.

Eight HTTP streams of another shard's 30 MB rows then ended the forwarding node, whose client held one frame per stream. That client
now allocates frames through the limiter. A refusal discards the frame and its stream resumes, because waiting would delay other shards.

## Gateways

A gateway with `-Xmx256m` survived eight fast consumers of a 32 MiB row. Seven stalled ones ended it with `OutOfMemoryError`,
since each relay prefetches a row. Relays and reads now use the limiter, with three additions:

- A refusal first closed the connection, which would retry a row that can never fit without end. It now fails one request with its error code.
- A relay closes its upstream subscription after a large batch, so that it does not prefetch the next one.
- The live subscription skips a large batch and restarts from latest. Under the shared limit, one stalled consumer could stop it for all.

The cost is speed with a small heap, where each consumer fetches its own copy: eight consumers took 27 s to receive and read back
four 32 MiB rows. A consumer that stalls just before a large row still holds the limit, and so delays other consumers' large rows.

Relayed frames were limited to heap / 7 because their encoding was a copy, so the 64 MiB of a 32 MiB update needed `-Xmx450m`. `LargeEvent`
(below) had removed that copy for gateways too. Relayed events now have the limit of a node's forwarded frames, heap / 3, and three consumers
receive that update through `-Xmx256m`. Read results are still copied and keep heap / 7.

## Updates

An update of a 32 MiB row held its binlog event (64 MiB), both decoded rows (68) and their encoding (64, or 86 as JSON). A check refused it
below `-Xmx385m`, also for subscriptions to other tables. The minimum for an API that returns whole rows is the two rows.

| Change | Peak for that update, computed |
| --- | --- |
| None | 196 MiB, or 218 as JSON |
| The batch references the rows (`LargeEvent`), and HTTP encodes 24 KiB at a time (`EventJsonChunks`) | 132 |
| Each value is read from the log into its own array, and the before image is freed once it is decoded | 100; 132 for `latin1` and `JSON` |
| Converted text and JSON are written straight into the row | 100 for every type |

`LargeRowIT` fills the caches first, which leaves 71 MiB in use. Without the last change it passed for `BLOB` and UTF-8 `TEXT`, and `latin1`
ended all three nodes with `OutOfMemoryError`. Region maps (`-Xlog:gc+heap+region=trace`, Java 17) showed a second cause, which the first
section blamed on large arrays alone: after a full collection with four threads, small objects still lay in separate groups that split 178 free
regions into 16, 46 and 116. `-XX:G1HeapWastePercent=0` makes G1 use one thread. Its last attempt before an `OutOfMemoryError` then leaves
only the large arrays between free regions. A full collection of this heap takes a median of 64 ms instead of about 32.

A read of a 30 MB row then ended a node with 57 MiB in use, in one of five runs. The failure itself was not captured, but a map from the
same test showed 14 cached replay batches spread over 75 regions: at 512 KiB, each was a humongous array. Batches now end at 416 KiB.

That still was not enough. With `bench` at 400 to 600 tx/s beside a series of inserts, updates and deletes of 32 MiB, a node ended in both of two
runs: with two immovable rows in use, the free space can lie in three gaps that are each too small. Before Java 21, whose G1 can move
such arrays, the launcher therefore selects the serial collector for heaps below 512 MiB. The decoder now also checks the free heap before it
grows a row, where it had checked afterwards; the two changes were not measured apart. The same series then reached three HTTP streams and
a Java one without an error. Median pauses were 2.5 ms (young) and 93 ms (full), against 5.3 and 113 with G1, on a busy machine.

A temporary file or direct memory for the encoding was not built: it keeps the copy and only moves it outside the limit that operators set.
The cost of the chosen design is that each HTTP subscriber encodes a large event for itself.

A row above the limit is now skipped in the stream, except for its key and small columns. Its events and cascades therefore keep their
indexes, and a subscription whose filter omits the table continues after it.

## Effect on another shard

With separate cores, a transaction of 1 GiB left the other shard's median second unchanged. Its worst second reached 0.5 s while both shards
shared a disk, and 45 ms when they did not, so shards should not share a disk. A first run, at 1,458 tx/s with 10 consumers on Java 17, gave no
baseline: the loaded shard was still 3 s behind from its warm-up. Its worst second during the transaction was also 0.5 s.
