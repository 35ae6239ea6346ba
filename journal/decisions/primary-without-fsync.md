# A primary without fsync

## Problem

The first run on separate machines committed 1,075 of 1,458 tx/s per shard, and latency grew without bound. The hottest row of the Zipf(0.99) workload gets 86 updates a second, and its lock is held for the whole commit, so the shard saturates when a commit takes 11.6 ms. A commit had three serial waits, each behind the previous group's: the redo fsync, the binlog fsync (1 ms each) and the Raft round (4.4 ms on average).

## Measurements

One shard on three 4-core virtual machines, a round trip of about 2 ms, 1,458 single-row tx/s, 2 consumers, 20 s after a 20 s warm-up. Eight groups of machines ran the variants in rotation. Groups differ a lot in CPU steal, so each variant's three runs are on different groups. Commit p50 / p99 in ms, from the scheduled time.

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| A: both fsyncs, 128 MiB buffer pool, 4 applier workers | 14,418 / 16,384 | 253 / 1,835 | 13.8 / 440 |
| B: A with a 2 GiB pool and 1 GiB of redo | 13,632 / 17,826 | 34.3 / 1,720 | 17,433 / 20,709 |
| C: B with 1 worker | 16.1 / 1,212 | 15.6 / 1,155 | 3,260 / 4,751 |
| D: B with 0 workers | 19,137 / 23,069 | 14,090 / 16,187 | 24,642 / 28,181 |
| E: D without the binlog fsync | 4,424 / 5,734 | 20.2 / 2,359 | 12.9 / 1,028 |
| F: D without the redo fsync | 15.5 / 1,548 | 9.4 / 25.9 | 10.7 / 33.5 |
| G: D without both | 9.8 / 22.5 | 1,045 / 2,425 | 13.2 / 54.3 |
| H: G without InnoDB's log writer threads | 10.8 / 38.9 | 14.5 / 48.1 | 6.7 / 19.2 |

No run with both fsyncs had a p99 under 440 ms. Without them, five of six were under 55 ms. The redo fsync is the larger part. The difference between G and H is within the noise; H is the default because it has fewer thread wake-ups.

## Recovery

The first rewind truncated the binlog before its first uncommitted transaction and let crash recovery commit the rest. Without fsyncs that is wrong: the binlog can name transactions that InnoDB lost, and `gtid_executed` would then claim rows that are missing.

| Option | Verdict |
| --- | --- |
| Keep the truncation, and clone after a reboot | A clone of the whole database for every power loss, and it depends on detecting the loss. |
| Truncate the last binlog file to its header | Still trusts the earlier files and the in-use flag. |
| Delete the binlog | Chosen. InnoDB stores each commit's GTID in its undo log and recovers a prefix. The rewind no longer reads the log, compares checksums or waits for a later term. |

Deleting the binlog has one hazard. A statement without an InnoDB commit, such as `DROP TABLE IF EXISTS` of a missing table, loses its GTID, and the feed would apply it again after later transactions. Such a gap is filled when it is DDL and leads to a clone otherwise. A step-down now fsyncs both logs before it clears "was primary".

The fsyncing design remains available: set `sync_binlog` and `innodb_flush_log_at_trx_commit` to 1 in `mysql_options`.

## Power loss

Five shards on separate machines, 300 order tx/s each for 10 minutes, with 50 power losses of one node, 35 of all three and 55 partitions. A power loss dropped unsynced writes and cleared the recovery marker. There were 75 rewinds and no clone. `verify` found no violation in 903,717 acknowledged writes and 7,197,060 events and reads, and all copies were equal at the end. This run had no DDL; `BinlogRewinderIT` covers DDL after SIGKILL.
