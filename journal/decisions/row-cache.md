# The row cache

A replica must answer 437,000 reads a second, and MySQL manages about 200,000 rows per core-second
even in large batches. So reads come from a cache, which must never be older than a token.

## Consistency

The cache is a subset of the state at exactly one position, at first `visible` and now [the event gate](cache-ahead-of-mysql.md). A reader validates against a
`StampedLock` that only a change of position takes, so it writes no shared memory.

A query's result belongs to some state between the cache's position at its start and `fed` at its
end. The design looked ahead in the log for changes in that range. Deferring is simpler: the query
registers its keys before it starts, each applied change strikes its key, and the remaining keys are
admitted once the cache has reached the upper bound. That needs no log, so gateways use the same code.

Two mistakes:

- `fed` is an upper bound only while semi-sync holds every commit. A fault test lowered the semi-sync
  timeout, and the primary returned a row six positions beyond its token in the 115 ms before the
  health check fenced it. Each query is now followed by one statement that checks the settings and
  that `gtid_executed` is within the committed log.
- The gateway first looked up whether a table is cacheable when an event arrived. A DDL earlier in the
  same batch had not cleared that knowledge yet. It now looks when the transaction is applied. This
  was found by reading the code, not by a test.

## Storage: Caffeine, then a ring of segments

The first store was one Caffeine cache (`experiments/row-cache/RowStore.java`). Two observations ended it:

- A test that read each of a stream of new rows 30 writes later got misses, in a cache that held about
  250. Caffeine admits by frequency after a small window, but a row about to be read back has no
  history, and the rows that all consumers have finished with look popular.
- Lookups were 45% of the listener's CPU, nearly all in dependent loads (table slot, node, composite
  key, key, bytes).

The ring appends records to 256 KiB arrays and evicts the oldest. A lookup reads one index bucket and
one record, no per-row objects remain, and a clear only forgets the table ids. Its cost: a popular row
that never changes is evicted once per lap, which is one merged query.

`CachedReadBenchmark`, 100,000 rows, 256 requests per write, on a shared and loaded machine:

| Store | Listener CPU per read, ns | Share of lookups |
| --- | --- | --- |
| Caffeine | 1,183 to 1,260 | 45% |
| Ring | 1,169 to 1,423 | not profiled |
| Ring, pooled allocator, no leak detection | 1,008 to 1,060 | 35% (with leak detection) |

I expected the ring to halve the cost, and these runs show no gain from it. On this virtual machine the
two remaining cache and TLB misses still take about 400 ns. The ring stays for its eviction order.

On a quiet machine at `7100b18` the same case costs 509 to 543 ns, and 386 to 391 ns with the 1,500 rows
that read-backs touch in a second. Caffeine was not measured there.

## Misses under overload

With a cache of 8 MiB and 437,000 additional random uncached reads a second, on the same loaded machine,
the first scheduler collapsed: 99,000 answered reads a second and a backlog of 100 s. It let one API key
queue 65,536 misses, in linked hash sets. They survived young collections, and the collector's threads
used more CPU than the listener. The changes, made together and not measured separately:

- a queue holds three batches per connection, and further misses are refused at once;
- array queues with lazy removal, and one lock acquisition per batch;
- Connector/J no longer sets `net_write_timeout` before and after each streamed result;
- up to 12 connections on large machines, and a miss on a primary counts as ten reads.

The same load then ran at 469,000 misses a second instead of 199,000, with no failed read instead of
868,000, and a backlog from the warm-up that was shrinking (11 to 7.5 s). The machine's other load
differed between the two runs.

## Pacing queries

With 12 connections, 196,000 misses a second ran as 16,000 queries of 12 keys, and the replicas' MySQL servers used 6.7 cores. Using further
connections only for large batches would hurt a disk-bound server, which needs them for small ones. So beyond a few running queries, starts are
spaced in time. Cores per replica, node plus MySQL, at 219,000 random reads a second and 12 connections; one run on a busy machine that
rotated through the settings every 5 s. The first round still drained a backlog, so its batches were full under every setting.

| Unpaced queries, then interval | Rounds 1, 2, 3 |
| --- | --- |
| No pacing | 4.9, 5.2, 5.5 |
| 4, 0.5 ms | 4.7, 5.0, 4.9 |
| 2, 0.5 ms | 4.7, 4.5, 4.5 |
| 2, 1 ms (chosen) | 4.9, 4.2, 4.3 |
