# Replays whose rows have left the cache

## Problem

Sixty consumers that resumed from offsets spread over 180 s read 38,000 rows a second once their rows had left the row cache and the buffer pool, against 1.34 million with
cached rows. Live consumers slowed a hundredfold. The code has four causes:

1. Each read-back is one lookup in MySQL, and consumers at different offsets share none. All of them fill one ring, which drops a row before the next consumer reaches it.
2. Those fills evict the live rows, and the lookups evict the applier's pages.
3. A gateway sends its misses with its current position, so a node takes a replay's for live ones.
4. A gateway merges 512 keys into one read, and a node queries all of them if it lacks one.

## Roofline (estimated)

| Source of a replayed row | CPU per read, beyond the 2 µs of decoding its event | Device reads |
| --- | --- | --- |
| The cache | 0.5 µs | None |
| "Unchanged" from an index of last changes | 0.5 µs | None |
| One entry of the log | 6 µs: a read, its checksum and the decoding | None: the replay reads the same pages |
| The log through a cursor | 100 µs: a block of 64 KiB | None |
| MySQL, in batches | 6 µs, and the miss path's 15 | One page, at 100 µs or more on each of two connections |

So MySQL cannot give half of the cached rate once pages miss, however the keys are batched.

## Options

| Option | Decision |
| --- | --- |
| An index from key to last change, which answers "unchanged" without the row | Built. It needs no log, so gateways use it too |
| That index, and the row from the log | Built, for rows that changed again and for clients that hold no row. It needed a dense index of the log, `IndexedTransactionLookup` |
| Gateways forward each replay miss with its old position | Built, for causes 3 and 4 |
| A second ring for the rows that replays load | Built, with an eighth of the cache. Without it, `EvictionTest` loses live rows |
| Prefetching a delivered batch's keys from MySQL | Not built. It has MySQL's roofline, must hold each consumer's whole window of rows, and loads rows for consumers that read none |
| Cohorts that wait for the oldest consumer | Not built. One slow member would delay all. `ReplayQueue` favors the lowest position instead, and a row's third miss in a short time caches it |
| Writing evicted segments to a file | Not built. It would also cover `where` reads, but doubles the rows on disk, and gateways store no data |

## Why an answer is current

An entry is shared by the keys of equal bucket and tag, and has the last effect on any of them. So if the entry's transaction wrote the key, nothing later did. The answer must then pass
the checks of a cache record: the table's definition began before it, its image is exact, and no cascade or collated insert has touched its slots. "Unchanged" has no row from which to
compute slots, so any later cascade of the table ends it. DDL, large transactions, quarantines and restarts replace the table's definition, and so end all of its entries.

A gateway does not cache a forwarded result, because its position is only an upper bound of its state. It raises the read's position to the last change that it knows.

`CacheModelTest` and `EvictionTest` failed for each of eight removed conditions. `EvictedRowsIT` compares ten kinds of tables with MySQL, on nodes and through a gateway, and counts the queries.

An independent check compared 37,740 reads with MySQL, on nodes and through a gateway with caches of 1 and 2 MiB. Its 21 tables met partition DDL, multi-level cascades, XA, savepoints, triggers,
collated keys and rows above the cache's limit, between a failover, a switchover, an `OPTIMIZE TABLE` and a crash of MySQL. None differed, and none did across retention or a fork.
It found that the index outlives a fork, so a key could match the entry of a lost position, for which a gateway then waited. A lookup now ignores entries beyond the cache's position.

## Measurements

No answer was wrong. Every setup had too few cores, so the rates are far below the roofline, and none shows the live consumers' p99 on a healthy shard.

Three runs of `benchmarks/uncached-reads.sh` at `RATE=2916`, side by side on a quiet machine, with 6 cores for each whole setup and 8 with the gateway. The writers fell behind in all of them, so the backlogs differ.

| Case | Backlog events/s | Reads from the log per second |
| --- | --- | --- |
| Uncached, queries only | 10,800; 17,200; 19,000 | |
| Uncached | 31,000; 35,500; 35,900 | 320 to 670 |
| Uncached, through a gateway | 32,300; 31,100; 26,600 | 170 to 340 |
| Cached | 29,800; 38,800; 45,000 | |

Single runs on 4 cores of a busy machine: 500 tx/s, 12 of 16 consumers resumed after up to 60 s, 60,000 uniform keys.

| Version | Cache, buffer pool in MiB | Backlog events/s | Rows from MySQL or the log per second | Live p99, ms |
| --- | --- | --- | --- | --- |
| Before | 2, 12 | 15,500 | 10,800 from MySQL; 135 refusals | 3,752; commits 3,719 |
| After | 2, 12 | 29,200 | 975 from the log, 23 from MySQL | 2,294; commits 1,327 |
| After | 2, 1,024 | 30,600 | 950 from the log, 17 from MySQL | 1,073 |
| After, keys-only events, so the log by itself | 2, 1,024 | 20,000 | 17,900 from the log, 84 from MySQL | 2,933 |
| After | 256, 1,024 | 70,200 | None | 408 |

With held rows, the index alone answers nine of ten former misses. A read from the log cost about 22 µs in the keys-only run, from cold code.

## Large data

One run each on the 4 busy cores, at only 100 tx/s. With 760,000 rows and a buffer pool of 32 MiB (`large-failover`), the longest commit across a killed primary took 545 ms.
Outside the failover's three seconds, each second's read-back p99 was 30 to 60 ms, against 91 to 350 ms with 40,000 rows (`small`). So the machine's other load decided that comparison. The peak rate is unmeasured.

## Wrong guesses

- That 6 cores carry three nodes, their MySQL servers and 60 consumers at twice the peak rate. Even the cached case fell behind.
- That a buffer pool of 8 to 12 MiB only slows reads. The appliers then took 1.1 cores at 500 tx/s, against 0.4.
- That a cursor could serve the index. Each seek reads and replays a block.

## The age of a row

`read.max_cache_age` drops the rings' addresses and the index's positions of 16 steps ago. That adds one comparison to a lookup. A written row is always new, and one that is only read misses
once per period, as it does once per lap of the ring. A `where` entry ages from its query: the log rewrites that of a queue all the time, and it would otherwise omit an unlogged row for good.

## Not done

- Related reads of a replay, and keys whose last change is unknown, still use MySQL. A restarted process knows no change; it could rebuild the index from the log.
- A returning node or gateway warms nothing. Live read-backs need no warm cache, because each event brings its row, and clients return with a time constant of 8 s. The cost of cold code
  and of a cold buffer pool is unmeasured; the script's `restart` cases are for that.
