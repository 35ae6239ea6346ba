# The row cache ahead of MySQL

## Problem

The cache followed `visible`. A read-back of a row that the node had already decoded for its event therefore waited for five wake-ups
(feed, receiver, applier, the tracker's connection, the tracker) and for every stall of the replica's MySQL. Waiting reads also cost a
queue entry, a lock and a second flush each, and the latency forbade feeding MySQL in batches. None of that work contributes a byte to the answer.

## Design

The cache's position is C = max(event gate, `visible`), and void while `visible` is. The thread that opens the event gate applies the
transactions first, so a read-back on the node that sent the event does not wait. It decodes nothing that a subscriber or the tracker would not have
decoded a moment later, and at most 1 MiB per transaction. A read that misses waits for `visible` within the same timeout.

The first version took the cache's lock unconditionally. That put a follower's Raft thread, and so every commit, behind the admission of
512-row query results. It now only tries the lock, and a holder applies the transactions when it unlocks. Only in that case can a read-back
arrive before its row and queue for a moment. This was changed on inspection and not measured by itself.

Not built: applying lazily on the listener threads, which would contend for the cache's lock after each commit; and applying at `durable`,
which is safe too but helps no read, because no event exists yet.

## Why it is correct

Invariant: every cached entry equals the committed state at C.

| Case | Argument |
| --- | --- |
| Nothing uncommitted | Both terms of C are at most `durable`, and images come from the committed log. |
| One state per request | A hit validates against one C. A request with any miss is answered by one SQL snapshot alone, never by a mixture. |
| Monotonic tokens | A hit's token is C, a miss's is `fed`. Any copy answers that token from a cache at or after it, or from MySQL once `visible` is. C includes `visible`, so a token beyond the event gate is answered without a primary. |
| Fills | A query reads some state in [V, F]: `visible` at its start and `fed` at its end. A key is admitted at C >= F only if it has no change in (V, C]. Changes after the query's start strike the key as before. Those that the cache had already applied are looked up in the event tail. If they are unavailable, include a clear or exceed 2,048, nothing is admitted. |
| DDL | The cache is cleared when it passes the DDL. Later images carry their own schema, so read-backs continue while the replica's MySQL still executes a long `ALTER`. A query from before the DDL admits neither rows nor its schema. |
| Table descriptions | They are cached per schema epoch. A query for an older token can describe the old table after the cache's clear, so the epoch also changes whenever `visible` advances from below the last clear. |
| XA | The log's decoder gives the rows at `XA COMMIT`, as it does for events. |
| Large transactions, decode errors | They clear the cache, like DDL. |
| MySQL restart | `visible` is void, which clears and voids the cache and fails running queries. The cache restarts empty at the new maximum, which counts as a clear. |
| Stuck applier | Hits stay correct. Misses and waits time out or are hedged, which marks the replica as lagging in the client. `status`, metrics and leader choice still use `visible`. |

`RowCacheTest`'s property moves the event gate, `fed`, MySQL's state and `visible` independently, and the simulation must contain reads ahead of MySQL.
Without the look-back of fills, both fail (`experiments/safety-removals/run.sh fill-look-back`).

## Result

The latency gain was not measured by itself. The change allows [feeding in batches](replica-apply-cost.md#feeding-in-batches), which saves 0.75 cores per replica.
A steady stream of misses suspends that batching. A miss whose keys have not changed since `visible` could skip the wait; that is not built.
