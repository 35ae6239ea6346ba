# The mixed benchmark

Small transactions with rows of zeros gave a p99 of 10 ms and hid every cost of ordinary traffic. `mixed` extends the existing load generator instead of
adding a second one, so its answers pass the same checks. Children's ids follow from their order's, so a consumer can apply a cascade without state, and an order
stores the sum of its children's versions, so a related read can be checked for one state. Each part runs alone, because the whole mix does not show which one costs.

Alternating runs with 300 consumers, without related reads, which d0cc66c lacks:

| Nodes | Read-back p50, ms | p99, ms | Commit p99, ms | Job subscribers' p99, ms | Hits | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| d0cc66c | 14.2, 14.8, 11.3 | 176, 135, 76 | 74, 77, 46 | 2,474, 287, 112 | 42 to 43% | 13.5, 13.4, 13.2 |
| 553dd03a | 9.9, 8.8, 9.5 | 96, 67, 79 | 72, 57, 67 | 211, 112, 118 | 98.8% | 11.1, 10.5, 11.3 |

The p99 ranges overlap. Commit latency now accounts for nearly all of it, so the next gain is on the write path; its cause is not known.
Before the new read path, two runs with 4 and 7 cores of CPU steal fell more than 40 s behind.

Single runs of 10 to 15 s at 177ab6fc:

| Traffic | Commit p99, ms | Read-back p99, ms | Server cores | Also |
| --- | --- | --- | --- | --- |
| `plain` | 7.5 | 11.9 | 7.8 | |
| `cascades,text-keys,virtual-column,large-rows` | 11.9 | 17.5 | 8.5 | |
| `related-reads` | 14.1 | 23.6 | 14.5 | 86% hits; before misses were shared |
| `continuous-batches` | 31.7 | 38.7 | 10.0 | Its subscribers' p99 was 47 ms |
| `bulk-transactions` | 371 | 492 | 9.9 | Slowest: commit 506 ms, other tables 1,114, subscribers 6,914 |

`single-row` keeps its p99, but takes 6.4 to 7.4 cores against 5.3 to 6.0 in earlier runs of d0cc66c. MySQL 9.3's applier explains 0.6 of that.
