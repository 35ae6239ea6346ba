# Equal related reads share one miss

## Problem

With 300 consumers, `related-reads` used 14.5 server cores against 7.8 for `plain`, at 86% hits. The first `where` of a new order is a miss
([related-reads.md](related-reads.md)), and about 150 consumers per replica send it within one round. They already shared the query, but nothing before or after it.

A JFR profile of one replica at 700 tx/s, with 91% hits, had 503 Java samples:

| Code | Samples |
| --- | --- |
| I/O threads, in total | 301 |
| of which submitting a miss: repeated lookups, normalizing keys, the scheduler's lock | 71 |
| of which answering a miss: quarantine and size checks, releasing the limit, encoding | 40 |
| of which the first cache lookup and the answers of hits | 91 |
| Query threads | 109 |

## Decision

The least work is one miss per order and replica, plus one frame per consumer. One miss per event loop is near that and needs no lock. `SharedMisses` lets a
`MULTI_READ` with an equal API key, token, timeout and reads join an unanswered miss for 20 ms. The result is checked and encoded once. The miss
waits 20 ms longer than its timeout, so that no joined request fails early. Joined requests still count as misses, in the metrics and in the primary's rate limit.

| Rejected, without building it | Reason |
| --- | --- |
| Joining in `ReadDispatcher`, which would also serve HTTP | Each request would keep its lookups, its accounting and its encoding |
| Joining across API keys | An error such as `OVERLOADED` belongs to one key. With one key per consumer, nothing joins and nothing is gained |
| Storing the query's result in `SharedResults` | It would cache tables that the row cache refuses |

## Gain

`bench --workload mixed --traffic related-reads --consumers 300 --rate 300 --orders 10000`, alternating, 6 s each. The load average was 90 to 130 on 32 cores,
where the load generator could not sustain a higher rate, so the figures are rough. Thread CPU is a 3 s sample of all three nodes.

| | Before | After |
| --- | --- | --- |
| Cores of the binary I/O threads | 1.56, 1.56, 1.66 | 1.36, (1.15), 1.42 |
| Server cores | 4.00, 3.79, 4.16 | 4.02, (3.14), 3.61 |
| Read-back p99, ms | 164, 213, 89 | 119, (5,800), 177 |

In the run in parentheses, commits had a p99 of 832 ms and the consumers fell seconds behind, so it shows no gain. The I/O threads save about 13%.
The total and the latency are within the noise, and the target of 1.5 times the cores is not shown to be met.

## Remaining costs

I guessed that the per-request work was most of the difference from `plain`. It is not.

- Queries took 0.8 cores in the nodes at 700 tx/s, and more in MySQL. A batch has six round trips: `START TRANSACTION`, the metadata locks, two `SELECT`s,
  `COMMIT` and the commit gate. One multi-statement request would save four, but needs `allowMultiQueries` on connections whose SQL contains clients' values.
- A miss is answered later than the hits of its round, which costs one more socket write per consumer.
- Only avoiding the miss removes that write. A node could learn which `where` reads follow a table's inserts, and query when it decodes the insert.
- Consumers that are more than 20 ms apart share no result. When they were seconds behind, cache lookups were 47% of the I/O threads' samples.
