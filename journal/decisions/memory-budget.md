# One memory budget, without collections

## Problem

Six limiters bounded memory independently: large events, the free heap, query results, connection buffers, HTTP bodies and HTTP headers.
Two learned what was still in use from `System.gc()`. One waiting row caused 21 full collections in 10 s, and under
`-XX:+DisableExplicitGC` the limit never cleared. The limit on query results existed per shard and thread, so it multiplied on a gateway.

## Options

None of the rejected ones was built; the reasons come from reading the paths that a row takes.

| Option | Result |
| --- | --- |
| Weak references without a requested collection | An idle process does not collect, so a row that was sent long ago would block the next one. |
| Exact counts everywhere, as for Netty's buffers | A row passes through futures that several readers share and any of them can abandon. One missed release refuses every later large row until a restart. |
| Exact counts for holders, and an expiring reference between them | Chosen. |

## Design

A `MemoryBudget` has named accounts with their own capacities, and a total of half the heap. Whatever can hold an array for long, such as a socket's
queue, a cache, a snapshot's chunk or a frame being received, retains it in its account by identity and releases it in its own `close`.
A producer that passes a large array through a future hands it off: a reference that expires after 500 ms.

That is enough only if nothing uncounted holds a large row for longer. Two places did:

- The future of a subscriber that stopped polling. A large batch's future now completes without it, and the subscriber looks in the cache again.
- The client's queue of a relayed subscription. `UpstreamReader` closes a subscription that leaves a large frame unread, and resumes it at the next poll.
  Before, such a consumer held the limit and delayed the others.

A waiting row first evicts the cached large batches that no other account shares, because evicting the others frees nothing.

## Cost and evidence

Large rows pass at about an eighth of the heap per 500 ms, or two a second if each is larger. The collection interval set the same limit before.
A thread that is delayed for more than 500 ms between two holders leaves its row uncounted meanwhile.

The check of the free heap is gone without a replacement; [large-row-limits.md](large-row-limits.md) had found that it predicts little.
`LargeRowIT`, `LargeTransactionIT`, `ReplayIT` and `GatewayMemoryIT`, which use heaps of 256 MiB and rows of 32 MiB, passed unchanged at the first attempt.
