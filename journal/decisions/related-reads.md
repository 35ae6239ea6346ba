# Reads of related rows

A dispatch service needs an order with its items and payments from one state, and does not know their keys. With `/v1/wait` and SQL that
cost five times a read-back. The figures below are from a machine with a load average above 100, so they are rough.

## One request type

A read is a list of `ReadRequest`s in every layer, and a single read is a list of one. A second path for `where` would have repeated the gates,
limits, coalescing and quarantine checks. Only the frame differs: `READ` keeps its allocation-free batch lookup, and the client uses it for a
list of one key read, so forwarded HTTP reads and gateway misses work against old nodes during an upgrade.

Misses with equal tables and columns share a query, with one statement for all `where` values of a table.

## Order and limits

| Option | Outcome |
| --- | --- |
| `ORDER BY` the primary key, with `LIMIT` | Not built. Unless the index has that order, MySQL sorts every match first, so an oversized result is not refused quickly |
| Rely on the index order | Not built. It is wrong for a prefix of a longer index, a descending index and partitions |
| No `ORDER BY`; sort in Java | Chosen. If Java does not know the order (non-ASCII text, `ENUM`, floats), that result, whose size is then known, is read again with `ORDER BY` |

100,000 rows take 0.65 to 1.4 s, 110,000 are refused in 0.2 s, and 1,000 uncached `where` reads in one request take 0.3 s. A limit in bytes alone would
admit four million tiny rows, whose objects exceed a small heap, so there is also a limit in rows. A refused statement is cancelled, because
closing a streamed result receives the rest of it.

## Cost of a cached read

The roofline is the bytes: an order with three items and a payment is about twice a single row, in the same number of frames and system calls.
I guessed that a few allocations would not matter. A profile showed 55% of the request's handling in the cache's seven lookups. All consumers
of an event send the same request, so each event loop keeps the encoded answer for 20 ms (`SharedResults`). The token is part of the
key, so no invalidation is needed.

CPU time per pipelined read on the server's I/O threads, in three alternating runs after a warm-up:

| Read | ns |
| --- | --- |
| One row | 333, 350, 316 |
| Five related rows, each request distinct | 4,350, 3,883, 3,850 |
| The same, 20 equal requests in a row | 1,483, 1,566, 1,450 |

In `bench` a whole read-back costs about 12,000 ns of server CPU, so the remaining difference is about a tenth.

## The remaining miss

The first `where` for each order is a query on each replica, also for a new order. A parent's insert does not prove that it has no children:
rows written with `foreign_key_checks = 0` can precede it. With 20% new orders, that query is inside the p99.
