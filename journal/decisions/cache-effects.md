# One cache effect, and what the cache may conclude from the log

## Problem

The `mixed` workload had 43% cache hits and took 13.3 to 13.7 cores, against 5.3 to 6.0 for `single-row`. Children of cascades, tables with a virtual column,
absent text keys and rows above 256 KiB were never cached. Any DDL or transaction above 1 MiB emptied the cache. Three classes decided cacheability, and two derived updates.

## Decisions

**Dependency versions.** A record has the sequence number of its effect, and lists slots of one array. A cascade, or a write of a collated key, stores its number in the slot
of its values, and an older record misses. A query's result gets the number of its lower bound, so cascades during the query need no code of their own.
An index of children would miss the rows that are cached only by key. A miss needs only a bound on the changed rows, so cascades over text columns and of rebuilt parents
use the slots too, and do not invalidate the table.

**`where` entries are key lists in the same ring,** so they need no second memory bound. Each hit checks that its rows still have the values, because a repair's before image
need not be the cached row. Comparing sequence numbers would be cheaper, but would rewrite the entry at each update of a member. It was not built or timed.
A hit of three rows took 536, 620 and 780 ns of CPU time with a copy of each row's values, and 452, 544 and 711 ns with a comparison in place (alternating runs of a
plain loop on a saturated machine). A key in a reused lookup takes 51 to 92 ns. At 437,000 reads a second with two `where` parts each, that is about half a core.
`CacheModelTest` detected each of seven seeded errors in the versions, fills and entries within three schedules.

**Collation keys for printable ASCII, without weight tables.** Equality needs only case folding and padding. The order of two punctuation characters under a Unicode collation is
reported as unknown. `CachePolicyIT` compares 160,000 pairs per collation with MySQL.

**Gateways get annotations, not a second stream.** A stream of whole effects would double the bytes from node to gateway. Effects and events correspond one to one, so a row costs
the two bytes of its policy's number, in the same socket write as its event.

**The decoder thread owns the cache,** which costs no hand-off per commit. A clear must take effect before its caller goes on, so lookups miss while one is pending.

**A parent that one `ALTER` rebuilds and renames** is marked in the catalog before the statement is logged, because MySQL's dictionary does not show the defect to a later leader.
Any `ALTER` with a rename and a comma counts. The mark follows renames, and ends when no cascading key references the table. Log format 1 cannot carry it.

## Wrong guesses

- *A virtual column whose expression ignores the session is logged as `SELECT` computes it.* Not if the table has a trigger. Nine statements that adjust values ran on MySQL 9.3.0 without strict mode:

  | Trigger | Logged rows with a wrong virtual value, of 13 |
  | --- | --- |
  | None | 0 |
  | `AFTER INSERT` or `AFTER UPDATE` | 1, from a multi-table `UPDATE` |
  | `BEFORE UPDATE` | 3 |
  | `BEFORE INSERT` | 7 |

  Each came from NULL in a `NOT NULL` operand. With any trigger, such a column now counts as session-dependent: only query results are cached, until the row changes.
- *Every gateway invalidates a table at a cascade event.* The released one ignores cascades, so the `cacheable` flag of a read result must stay false for children.
- *A source of effects can be asked about past positions.* The gateway's returned no effects for them. Once fills looked back at their completion, an old row could have replaced a newer one.

## Roofline and measurements

Cascades, virtual columns, text keys and deleted rows need no query, so their roofline is the cost of plain tables, plus one array load per cached child.
A row of 2 MiB every 5 s is 25 MB/s for 30 subscribers that read it back.

Single runs of `bench --workload mixed --rate 500 --consumers 60 --duration 10s --warmup 10s --orders 20000` at a load average above 100, so the cores are rough and the latencies meaningless:

| `--traffic` | Hits | Server cores | Wrong answers |
| --- | --- | --- | --- |
| `plain` | 100.00% | 3.79 | 0 |
| `cascades,text-keys,virtual-column,large-rows` | 99.99% | 4.15 | 0 |
| `related-reads`, before misses used the overlay; commits fell 8 s behind, and the primary answered 74 reads | 84.36% | 4.97 | 0 |

Related reads cannot reach the cost of plain ones. The first read of an order needs one query per child table and replica, because a new parent can have orphans that were written
without checks. More than 1% of transactions are an order's first, so p99 includes a query. Tracking the maximum of an integer column would answer new orders from the log. It was not built.
