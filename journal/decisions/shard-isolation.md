# A large transaction beside other shards

## Problem

A transaction of 1 GiB gave a shard on the same disk a commit p99 of 494 ms in its worst second. On separate machines, it raised the
p99 of the other shards' events in consumers of all shards from 31 to between 39 and 56 ms.

## The disk

We merged `perf trace --duration 25` of one shard's processes with a probe that overwrites and fsyncs 4 KiB every 2 ms and reads the device's
counters. The disk wrote about 1.7 GiB/s, and an fsync waited for every write submitted before it. The roofline is therefore 0.6 ms per MiB
of the largest burst, whatever the total.

| Write | Burst | Longest probe before, ms | With write-back |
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
| A hard link to a large relay log, truncated by 4 MiB per 10 ms after MySQL deletes it (`RelayLogReclaimer`) | Chosen. Not applied to binlogs, which an archiver may still be reading. |

`measure_isolation.py` gave these read-back p99s in ms. Other work shared the disk in every run, and least in the fourth with write-back.

| Build | Median second before | Median second during | Worst second during | Transaction, s |
| --- | --- | --- | --- | --- |
| Neither change, alternating with the next row | 9.7, 11.2, 9.5 | 18, 13, 13 | 520, 447, 322 | 49, 43, 43 |
| Write-back | 11.4, 14.5, 13.6, 9.7 | 30, 21, 21, 9 | 170, 79, 166, 132 | 51, 48, 54, 40 |
| Both, afterwards | 10.8, 10.6 | 11, 13 | 55, 45 | 40, 46 |

The first three medians with write-back were worse than those without. Two of them were already worse during the statement, when nothing is
written back, so other work is the probable cause. Switching write-back every 8 s at 1,458 tx/s gave a median second's commit p99 of 5.5 ms
with it and 6.4 without.

We first judged the deletion minor from its 19 ms above. The script also hid it, because its window ended 1 s after the transaction was visible:
it reported 33 ms for the run whose next second had 132 ms. The window now lasts 8 s longer. With the reclaimer, those seconds had at most 18 ms.

What remains is InnoDB. Three servers write about 1 GiB/s to one disk, and lowering `innodb_io_capacity` would limit every busy shard.

## Consumers

`measure_fairness.py` delivers a transaction of 200,000 small rows from one shard to a handler of 50 µs, and times the other shard's events.
The figures are their p99 in ms, from three alternating runs.

| Path | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `poll` | One FIFO queue held a flow control window of 2 MiB | Round-robin in parts of 128 events | 672, 674, 676 | 71, 69, 69 |
| `pollBatch` | The same | The same | 626, 622, 625 | 22, 22, 19 |
| `pollBatch` through a gateway | The same | The same | 636, 683, 673 | 22, 23, 20 |
| Listener | The I/O thread handled a window before it read another socket | One part per event loop iteration | 323, 581, 328 | 15, 15, 15 |
| Group | Over 1,024 tasks in one executor queue | A limit per shard | 159, 155, 154 | 12, 6, 9 |
| HTTP | Several MiB in the socket buffers | `TCP_NOTSENT_LOWAT` of 64 KiB | 687, 800, 684 | 573, 210, 174 |

The large transaction's rate stayed the same, and so did an HTTP replay into a pipe (230 to 330 MB/s). HTTP keeps the receiver's buffer, which
only the consumer controls.

- Splitting batches inside the queue fixed `poll`, but not the listener (558 ms). It also left parts unpolled if a listener polls once per call.
- Round-robin alone fixed a group's backlog (14 ms). But read-backs block until a replica has applied the transaction, 15 s for 1 GiB, so one shard
  could still hold every thread. A shard now gets three quarters of them, which is also the cost when only one is busy.
- Delaying such events until the replica has applied them was not built. It would delay consumers that read nothing back.
- Twelve rows of 32 MiB gave the other shard a p99 of 20 to 173 ms in Java, directly or through a gateway, and 78 to 681 ms over HTTP, on a
  busy machine. A frame or a line is not interleaved with others, and that is unchanged.
