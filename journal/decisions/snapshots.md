# Snapshots without locks

## Problem

A replica's query sees an unknown position between `visible` before it and `fed` after it. The rows must join the stream
with no gap and no key going backwards, and resume on another copy.

## Rows go at the start of the window

Rows whose key changes in the window are dropped, because their events carry whole rows. The rest could go at either end of
the window. At the end, a row that a cascade deleted in the window would be revived, since cascades have no row events. At
the start, the cascade follows the row. A cascade that updates rows needs [a second query](../bugs/snapshot-row-ahead-of-cascade.md).
`ChunkReconcilerTest` checks these rules against a model.

The first version had two bugs, both found by review:

- `ON UPDATE CASCADE` on a primary key column moved a row from the unscanned keys to the scanned ones, and it was never
  delivered. Restarting the table on each such cascade would never finish under steady updates, so the next chunk first
  reads the rows with the cascade's new values.
- The end could be reported before the event that replaced a dropped row. The cursor now carries the highest window end.
  The long fault set found this too: two rows were missing at a reported end, and their events followed one and three positions later.

## Cursors

Only MySQL can derive a scan position for a collated key, and it does so once per chunk. A line's cursor therefore holds the
chunk's start and the last key, and a resume reads that chunk again to find the key. A node that forwards an HTTP stream
can derive every line's cursor from the batch's.

Restarting a table on any DDL would never finish under periodic migrations. It restarts only when a fingerprint of the key's order changes.

## Tables without a primary key

| Option | Result |
| --- | --- |
| Refuse them | One such table would block a snapshot of the whole database |
| One streaming query, and a synthetic truncate on resume | An event that describes no write, and a read view held for as long as the consumer takes |
| Deliver the state at one exact position in row hash order; restore it on resume by undoing the log | Chosen. It costs one full scan per memory-sized range, so the size is limited |

## Figures

On a 32-core machine with `StreamThroughputIT`'s table, three passes each: 344,000 to 436,000 rows/s to the Java client, and 211,000 to 242,000
over HTTP, where two thirds of the node's profile samples were in writing lines.

Separate benchmark runs with and without a snapshot were too noisy to compare: the p99 of the runs without one ranged from
87 to 967 ms on a host short of CPU. The test now alternates 5 s phases in one run. The median per-second p99 of 100 live consumers
was 12.1 ms alone and 14.3 ms beside an unthrottled snapshot, in one run with overlapping quartiles. Pacing came later; see [background-pacing.md](background-pacing.md).
