# What a Raft entry costs

## Problem

The library comparison measured 2.4 cores for three JRaft nodes at 1,458 entries/s, against a budget
of 6.2 cores for the whole shard. The work itself is tiny: 800 bytes copied, checksummed and encrypted.

## Roofline

An entry needs three fsyncs at 57 µs of CPU each, which is 0.25 cores, and six packets. Its latency is
at least one fsync of 0.14 ms and one round trip. The rest is thread wake-ups. In `perf`, 56% of the
samples are in the kernel, 20% in `finish_task_switch` alone, and 24% in compiled Java.

## Measurements

`experiments/raft-hand-offs/run.sh`: three nodes in one process, TLS, one disk, 1,458 open-loop
entries/s, on an otherwise idle 32-core AMD EPYC virtual machine. Three 8 s runs each, in rotation.
Each row removes one change from the default.

| Variant | Commit p50, ms | Known to a follower, p50, ms | Cores |
| --- | --- | --- | --- |
| Default | 0.76, 0.79, 0.79 | 0.89, 0.93, 0.95 | 1.53, 1.51, 1.56 |
| JRaft's timers, which tick every millisecond | 0.77, 0.70, 0.77 | 0.91, 0.81, 0.93 | 1.61, 1.53, 1.65 |
| Pool threads send each append | 0.87, 0.74, 0.88 | 1.07, 0.88, 1.05 | 1.68, 1.53, 1.66 |
| A pool thread handles each acknowledgment | 0.95, 0.78, 0.97 | 1.11, 0.91, 1.16 | 1.75, 1.50, 1.78 |
| No cache of recent entries | 0.90, 0.84, 0.88 | 1.08, 1.01, 1.05 | 1.66, 1.58, 1.62 |
| No commit notice | 0.71, 0.68, 0.75 | 1.30, 1.27, 1.34 | 1.24, 1.30, 1.30 |
| All five removed | 0.94, 0.87, 0.94 | 1.94, 1.51, 1.91 | 1.80, 1.71, 1.84 |

The default's p99 was 1.6, 1.8 and 2.3 ms at the leader and 1.9, 2.1 and 2.7 ms at a follower. With
all five removed it was 1.8, 1.7 and 1.9 ms, and 3.2, 3.5 and 3.5 ms. In the second rotation the three
threading changes gained nothing, so their gains of 0.1 to 0.2 cores each are likely but not proven.
The commit notice costs 0.25 cores and saves followers 0.4 ms at p50 and about 1.5 ms at p99. It
stays, because it is on the path of every read-back.

The cache matters because JRaft reads the previous entry back from storage for every append.

## The disk

`AppendCost.java`, per 900-byte append, three runs:

| Method | p50, µs | CPU, µs |
| --- | --- | --- |
| Growing file | 244, 238, 218 | 96, 93, 99 |
| Zero-filled with 1 MiB writes | 146, 165, 155 | 64, 64, 69 |
| Zero-filled with 16 KiB writes (chosen) | 137, 137, 147 | 56, 57, 61 |
| `O_DIRECT` with `O_DSYNC` | 163, 128, 156 | 57, 52, 62 |

We expected `O_DIRECT` to win clearly. It did not, and it would make every replay read from the device.
The size of the zero writes was a surprise: `ext4_block_write_begin` stood out in the profile, which
we attribute to the large page cache folios that large writes create.

## Not adopted

- **Delaying the third fsync by 2 ms**, on the leader or on one follower, since a quorum needs only
  two. Both are variants of the script. They were measured only on a busy machine, where six runs
  of the default alone ranged from 1.06 to 1.72 cores, against 1.09 to 1.62 with a delayed leader and
  0.83 to 1.91 with a delayed follower. That shows no gain, and the delay gives up taking the fastest
  two of three disks. A run on an idle machine could still show one.
- **Bypassing JRaft's proposal and apply threads.** Not built. It would remove four wake-ups per
  entry, an estimated 0.2 cores, but would run JRaft's private methods on threads that they were not
  written for.

What remains is about 1 ms of CPU per entry across the shard, six times the fsyncs' share, and
batching amortizes it: with 1,024 entries in flight the same nodes commit 147,000 and 179,000
entries/s. Fewer, larger entries are the remaining lever.
