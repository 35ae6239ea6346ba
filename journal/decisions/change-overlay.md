# Reads that overlay the log on MySQL

## Problem

A cache miss waited until `visible` reached its token. While replicas repeated an ALTER of 26 s, uncached reads of other tables waited 26 s, with 13 refusals
each. A bulk transaction sent 64,000 reads to the primary. Replaying consumers shared one query queue with the live consumers of their API key.

## Rules

1. V is `visible` before the query and F is `fed` after it. The result is of one state in [V, F], unless MySQL restarted.
2. P is the highest of F, the cache's position at the query's start, and the positions of cached parts. Each part is brought from its own lower bound to P.
3. A key's last logged image in (V, P] is its row at P, whichever state the query saw. Without one, the query's row is. Either can still be changed by a later cascade.
   An exact delete removes it, an exact `SET NULL` removes it from a `where` on those columns, and any other cascade that may match leaves it unresolved.
4. A `where` takes the last change of each row whose before or after image has its values. New rows are merged by `CachePolicy.compareKeys`.
5. An unresolved read is repeated once, without an overlay, when its token is visible. So is a read whose query failed before its token was visible:
   a missing table or an oversized result says nothing about the token's state.

Quarantine marks precede the feed, so no result is held for suspect statements.

## The index

| Option | Memory for 30 s at 1,458 tx/s of 4 rows (computed) | Cost per commit |
| --- | --- | --- |
| Keep the decoded effects after `visible` | 350 MB with two images of 1 KiB | none |
| Hash every key when it commits | 3 MB, but `where` columns are not known in advance | a hash per row |
| Keep positions by table; hash keys when a read needs them (built) | 1 MB, and 3 MB per table and column list that is read | an array append per table |

The index holds 32-bit hashes and ordinals. Rows come from the decoded tail, or from the log by position. Runs of 128 transactions share an immutable sorted array,
so eviction is by whole segments and no query pins a position. A transaction of more than 32 rows has its own segment. At first it had not, and a miss beside a batch job
could hash up to 127 transactions of 500 rows again.

A large transaction is split at event boundaries into blocks of 128 KiB, each with its offset, table maps and a checksum. Its rows cannot be served before all its keys
are indexed, because it can change a row twice. The first read-back then prefetches up to a quarter of the row cache.

A gateway forwards a missed request whole. Its own position never trails a token that it serves, and the node overlays.

## Measurements

Single runs with 30 consumers, on 32 cores with a load average of 45 to 230 from other work. The counters are meaningful, and the times are rough. No answer was wrong.

`--traffic long-alter,old-reads --rate 700 --orders 40000 --warmup 5s --duration 30s`:

| Nodes | Reads on the primary | `NOT_VISIBLE_YET` per second | p99 of cold reads | p99 of cached read-backs |
| --- | --- | --- | --- | --- |
| d0cc66c | 233,661 | 193 | 1,221 ms | 1,028 ms; commits stalled as long |
| Overlay | 0 | 0 | 102 ms | 89 ms |

That ALTER takes only a few seconds. With `--orders 250000 --rate 1000 --consumers 10` and `related-reads,cascades,text-keys,virtual-column,json` added, a replica stayed at one
position for over 27 s and 27,000 transactions. The nodes answered 5,400 misses a second with no fallback, refusal or read on the primary. The read-backs' median in each second
was 4 to 11 ms during that backlog, and 5 to 10 ms in the 25 s before it.

`--traffic bulk-transactions --rate 300 --orders 100000 --warmup 5s --duration 20s`, in which 3 consumers read 100,000 rows back:

| Nodes | Hit rate | Queries | Reads on the primary | Last read-back | Other consumers' maximum | Commits' maximum |
| --- | --- | --- | --- | --- | --- | --- |
| d0cc66c | 61% | 1,217 | 0 | 6.3 s | 4.1 s | 0.6 s |
| Overlay and prefetch | 98.0% | 72 | 2,882 | 4.2 s | 0.6 s | 0.5 s |
| With an index pass of keys only, and no timeout during it | 99.3% | 18 | 0 | 5.6 s | 1.2 s | 1.0 s |

The other consumers' gain comes from delivery, which skips the transaction for them. These runs do not show the subscribers finishing four times sooner. The index pass
took 150 to 170 ms of CPU time for 100,000 rows, but 750 to 1,320 ms of elapsed time.

With `continuous-batches`, the job's subscribers had a p99 of 3.3 s and the others 115 ms, while commits had 89 ms. The primary answered 108 reads. Neither was explained;
the job's own writer may have been behind its schedule.

The two priorities have unit tests but no measurement. Neither have the separate segments or the shortcut in `QueryBound`, which both came from reading the code.

## Rooflines (computed)

- Behind an ALTER of 30 s, a miss costs its query and one binary search in each of 340 segments, about 20 µs. The first miss of a table also indexes its backlog.
- A transaction of 200,000 rows takes its own execution and commit, 0.3 s of indexing, and then 6 million events and reads for 30 subscribers. At the 13 µs of CPU time per
  read-back that `single-row` costs in all, that is at most 78 core-seconds, so fan-out is the limit and the index is not.
- A batch job's transactions enter the row cache when they commit. Its 600,000 read-backs a second need no overlay.

## Wrong guesses

- A read's timeout first applied until its token was visible, as at the gate. Both replicas then refused reads while they indexed, and the primary indexed too.
  The timeout now ends once MySQL has answered.
- The simulation failed at seed 60: a quarantined primary mixed its own rows with logged ones, which is a state of neither. Marked tables are never overlaid.
- `QueryBound` searched the log for MySQL's position after every query. That was cheap only while no query ran far behind the log's tail.
- The loader described a table again for every query once `fed` was 4,096 positions ahead. It now asks the index for DDL of that table.

## Checks

`ChangeOverlayTest` compares with a model of every state. Removing any of eight conditions from `ChangeWindow` made it fail within six schedules: the stored spelling of a key,
ambiguous inserts, ambiguous `where` values, ambiguous cascades, virtual columns under `SET NULL`, the order of a cascade and a write, uncertain cascades, and inexact images.

## Not done

A read that falls back on both replicas is answered by the primary, and its client then treats both as lagging for all tables. Lag per table would keep its other reads on the replicas.
