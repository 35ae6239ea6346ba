# Commit stalls

## Problem

At 1,458 tx/s most seconds had a commit p99 of 4 ms, but stalls of about 25 ms raised that of a whole run to 6 to 8 ms. The suspects
were binlog rotation, segment allocation, checkpoints, purge, InnoDB's flushing and garbage collection.

## Causes

We merged MySQL's slow query log, the nodes' safepoint logs and a flight recording of their fsyncs into one timeline. During most stalls the
Raft log's fsyncs took 3 to 5 ms on all three nodes, so another writer was using the disk.

| Period | Cause | Change |
| --- | --- | --- |
| 1 s | InnoDB's page cleaner writes a second's pages in one burst, twice because of the doublewrite buffer. With 100 MiB of redo, MySQL 8.4 keeps only about 12 MiB unflushed. | 512 MiB of redo, and no early flushing below 50% dirty pages |
| About 100 s | A binlog rotation fsyncs the whole file while commits wait: 120 ms for 90 MiB. The replicas do the same with their relay logs. | An fsync per 500 group commits, and per 2,500 relay log events |
| 11 s | All three nodes fill a segment at the same entry, so all zero-fill the next 16 MiB at once, and the quorum hides nothing. | 256 KiB at a time, at twice the rate of the appends |
| 3.5 s | G1 pauses of 6 to 14 ms | None here; see flush-pacing.md |

Checkpoints fsynced for 2 to 3 ms and explained no stall.

## Result

`experiments/commit-stalls/list_stalls.py`, 30 consumers, 24 s with one binlog rotation, JDK 25 with ZGC. Commit latency in ms:

| Machine | Before: p50 / p99 / max | After |
| --- | --- | --- |
| Idle | 1.86 / 8.0 / 121 | 1.70 / 3.7 / 12.5 |
| Busy with other work (2 consumers, G1, twice as many binlog fsyncs) | 1.85 / 42 / 171 | 2.18 / 17 / 45 |
| The host withheld 4 to 5 cores | 7.4 / 73 / 189 | 7.8 / 31 / 123 |

The three changes were not timed separately, but their periods separate two of them. On the idle machine, the stalls at the page cleaner's phase went from
13 with up to 26 ms to 4 with up to 10 ms, and the rotation from 120 ms to 12 ms. Zero-filling showed only on the other two machines, with
stalls of 14 to 55 ms, so its gain on an idle disk is unproven.

## InnoDB's options

`page-flush-rate.sh`: one server, a 1 GiB buffer pool, skewed updates, minutes 8 and 9 of one run each on a busy machine. All rows but the
first two have `innodb_max_dirty_pages_pct_lwm=0`.

| Options | Pages written per second | Start after SIGKILL, s |
| --- | --- | --- |
| MySQL's defaults | 461, 451 | 3.5 |
| `innodb_io_capacity=200` | 274, 273 | 3.8 |
| `innodb_adaptive_flushing_lwm=50` | 249, 204 | 3.7 |
| 512 MiB of redo (chosen) | 132, 130 | 4.4 |
| The same with `innodb_io_capacity=1000` | 99, 99 | 4.8 |

The cost is 412 MiB of disk and one second of crash recovery. A lower I/O capacity would limit a busy shard. 1 GiB of redo with later, slower
and smaller flushes gave the same commit p99 on the idle machine (3.8 ms). `probe_fsync.py` showed no clear gain from smaller doublewrite batches.
A workload that changes a different page in each transaction will write about as many pages with any of these options.

## The busiest row

On separate machines, some seconds had a commit p99 of 100 ms although no append took more than 18 ms. We suspected a JRaft timer. With 3 ms added to each
append on one busy machine, the p99 by second was 12 to 38 ms with uniform keys and 22 to 1,606 ms with Zipf 0.99 (one run each). The busiest row gets 86 updates a
second, so commits of 9.5 ms keep it locked 82% of the time, and its queue explains such seconds without any stall.
