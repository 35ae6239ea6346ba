# A large transaction beside other shards

## Problem

A transaction of 1 GiB gave a shard on the same disk a commit p99 of 494 ms in its worst second. On separate machines, it raised the
p99 of the other shards' events in consumers of all shards from 31 to between 39 and 56 ms.

## The disk

We merged `perf trace --duration 25` of one shard's processes with a probe that overwrites and fsyncs 4 KiB every 2 ms and reads the device's
counters. The disk wrote about 1.7 GiB/s, and an fsync waited for every write submitted before it. The roofline is therefore 0.6 ms per MiB
of the largest burst, whatever the total.

| Write | Burst | Longest probe before, ms | After |
| --- | --- | --- | --- |
| The primary's binlog, fsynced at the rotation that ends the commit | 1 GiB | 466 | under 15 |
| The relay logs, fsynced every 2,500 events of 8 KiB | 20 MiB on each replica | 52, with the next row | 35, with the next row |
| The replicas' InnoDB pages, redo and tablespace growth | 20 to 45 MiB together | | |
| Deleting the relay logs, on a `discard` mount | 1 GiB each | 81 | 19, when the two did not coincide |
| The Raft log, with 4 MiB in flight; the primary's statement | | under 25 | under 15 |

That is one run each. The binlog cache's temporary file never reached the disk, because this kernel keeps dirty pages for 600 s.

| Option | Verdict |
| --- | --- |
| A lower `sync_binlog` or `sync_relay_log` | Not tried. The first counts group commits, so it cannot split a transaction. The second counts events, so 2 MiB would mean an fsync per 50 ordinary transactions. |
| `fdatasync` in a loop | Not tried. It writes all dirty pages, so its bursts grow on a disk that is slower than MySQL's copy into the page cache. |
| `sync_file_range` | Needs a native library on Java 17. |
| `msync` of 2 MiB at a time (`BinlogWriteback`) | Chosen. |
