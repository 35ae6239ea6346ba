# One delivery path, and large transactions that others skip

## Problem

A bulk transaction that paused commits for 0.4 s gave consumers of other tables a p99 of 7.1 s. Every subscriber walked all of its batches, under one
lock, and a subscriber that fell out of the 32 MiB replay cache counted the whole transaction again. Each format decoded separately.
Live decoding ran on whichever thread came first, Raft's included. There were two pacers, three stores of batches and two readers that switch to another node.

## Rooflines

| Traffic | Least work |
| --- | --- |
| A large transaction, for other tables | One lookup per subscriber in the transaction's logged tables |
| The same, for its subscribers | One decoding at 0.94 µs per event ([event-delivery.md](event-delivery.md)): 0.2 s for 200,000 rows. Then 134 MB per subscriber, which dominates |
| 20,000 rows/s in transactions of 500, for 270 other consumers | 11,000 filter calls a second, one per run of equal table. One per event was 5.4 million |
| 300 HTTP consumers, a round every 5 ms | 60,000 read requests a second, each with its headers and JSON |
| 300 groups | The subscriptions' messages, plus three thread wake-ups per batch |

## Decisions

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Who decodes live transactions | One thread, which also opens the event gate. It costs one wake-up per commit notice, and on a primary it decodes while MySQL commits | Letting a waiting thread decode: no owner, and a 16 MiB transaction would stop an I/O thread |
| How others skip | A placeholder batch with the tables, in the tail and in replay ranges alike | Filtering inside the decoder, after which subscribers could share nothing |
| Subscribers at different speeds | A cache of its own, found by any covered token, and the event count remembered | A spool file decodes exactly once, but writes the transaction again to the disk that Raft fsyncs |
| Starting early | Decode committed chunks with a zero event count, and overwrite it at the last chunk. Any failure only discards the result | Logging the count: the leader would have to decode before it acknowledges |
| Gateways | A summary on the live subscription, and one shared fetch | One upstream subscription per subscriber, which multiplies the link's traffic |
| Groups | A batch handler, and the coordinator's tasks run by the thread that submits them | An asynchronous handler per event: it keeps the scheduling per key and cannot use blocking sinks |

A transaction of a few rows of several MiB now stays in the tail, so its rows reach the row cache. A counting pass of at most 8,193 changes decides that.

## What went wrong

A load's future has no result if its batch is large. The first reader then asked to be polled again, and a caller that polls only after progress stopped there.
It now looks in the cache within the same call.

Early decoding assumed that the logged tables affect only transactions that fail to decode. Rows without a table map use them too, so such a result is now discarded.

## Evidence

Tests count the work: no event of a large transaction is decoded for subscribers of other tables, ten subscribers in five formats cause one decoding, and a gateway
receives it once for two subscribers and not at all without one. The machine's load average was above 100, so no change was timed by itself.

One run of `bench --traffic plain,bulk-transactions` at 200 tx/s with ten consumers had transactions of 10,000 and 100,000 rows. The slowest commit and the slowest
read-back of another table both took 999 ms, and the subscriber's replica decoded exactly 110,000 events.

HTTP read results used Jackson for every value. With the events' writer, a response of seven 280-byte rows takes 2.6 µs of CPU instead of 7.2.

Two alternating runs of `single-row` with 30 consumers, while the machine's other load was falling, which the commit latency shows:

| `--consumer-api` | Read-back p50, ms | Read-back p99, ms | Commit p99, ms | Load generator's cores |
| --- | --- | --- | --- | --- |
| `subscription` | 6.9, 4.7 | 32, 18 | 18, 11 | 1.0, 1.3 |
| `group` | 5.2, 4.3 | 17, 7.7 | 11, 5.5 | 2.4, 3.0 |
| `http` | 8.0, 6.1 | 43, 17 | 31, 11 | 2.0, 2.0 |
