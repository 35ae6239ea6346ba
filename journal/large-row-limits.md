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
