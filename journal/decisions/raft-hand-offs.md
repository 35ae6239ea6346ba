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

## Not adopted at first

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

## The whole commit path

With MySQL, the primary's server, the leader's node and the followers' Raft threads took over 3 cores. Each transaction caused about 7 wake-ups in
MySQL, 9.5 on the leader and 5.6 on each follower, three fsyncs and up to eight packets between nodes. The profiles are flat: a wake-up costs 50 to 100 µs
on this virtual machine whatever the thread then does, so only fewer messages help. Health checks take 0.013 cores, MySQL's spin waits 1.6% of its
samples, and `performance_schema` was already off.

`rotate_variants.py` switches the variant every 3 s on one warm shard. Idle machine, JDK 25, 2 consumers, three rotations; the first was still warming up.
The reference has the first four changes, and each other row differs from it as named.

| Variant | Cores | Commit p50, ms | Read-back p50, ms |
| --- | --- | --- | --- |
| Reference | 2.80, 2.75, 2.59 | 2.14, 2.05, 1.82 | 3.17, 3.18, 2.80 |
| A thread appends proposals | 2.82, 2.76, 2.69 | 2.17, 1.99, 1.69 | 3.21, 3.09, 2.56 |
| A thread fsyncs on a follower | 3.15, 2.86, 2.79 | 2.67, 2.08, 2.05 | 3.82, 3.13, 3.04 |
| A thread applies entries | 3.03, 2.91, 2.74 | 2.43, 2.04, 1.97 | 3.50, 3.12, 3.01 |
| Separate notices of commit and visibility | 2.94, 2.88, 2.79 | 2.06, 2.06, 2.16 | 3.12, 3.10, 3.09 |
| All four, as before | 3.38, 3.02, 2.97 | 2.58, 1.96, 1.87 | 3.52, 2.85, 2.73 |
| The leader waits 3 ms before each fsync | 2.62, 2.40, 2.41 | 2.17, 1.66, 1.74 | 3.17, 2.61, 2.64 |
| Visibility checked every 1.5 ms, waiting for the oldest transaction | 2.52, 2.38, 2.38 | 2.14, 1.82, 1.69 | 3.71, 3.41, 3.23 |
| Visibility checked every 2.5 ms, waiting for all | 2.41, 2.26, 2.17 | 1.94, 1.73, 1.63 | 3.89, 3.69, 3.58 |

We expected four fewer hand-offs to save 0.4 ms per commit. They saved 0.3 to 0.6 cores and no measurable latency.

**JRaft's queues.** Calling its private methods from other threads would race with its own. `JraftQueue` instead ends the three Disruptor threads and
runs the same handlers on the same ring buffers, one thread at a time and only after the publisher has left JRaft's locks.

**A connection for entries.** An fsync on the only event loop would delay heartbeats, so a stall of a shared disk would cause an election. Entries
therefore have their own connection and thread. The cost: during a slow fsync a follower receives nothing, where it used to receive up to 17 appends
and could emit their events. The first version fsynced large appends there too, and refilling an empty follower took 4.4 s instead of 2.5 on the idle
machine. Appends above 64 KiB now go to the disk thread: 4.6 s against 7.4 on a busy machine, one run each.

**The leader's fsync.** While the leader waits, a commit needs both followers instead of the faster one. That is wrong on a slow network or with a
follower down, so `FsyncDeferral` waits 2 ms and backs off exponentially whenever the followers have not committed by then. It saves nothing with a round
trip above 2 ms.

**The visibility interval** trades event latency for CPU, so it is a setting, `role.visibility_interval`.

The rotation that combined the last two with 300 consumers ran while the host withheld 14 cores, and shows nothing.

One closed-loop writer, alternating with native semi-synchronous replication on a busy machine: 425, 441, 436 and 350 commits/s against 474, 479, 440 and 466;
later 393, 271 and 218 against 221, 225 and 338; and 475, 401 and 420 against 510, 481 and 351. The median ratio is 0.93, up from about 0.7. In a trace of system calls, the fsync is the largest step, about a third of the Raft round.

## Slow networks

The capture already proposes a transaction while earlier ones wait. With 3 ms added to each append, uniform keys and a busy machine:

| Variant | Cores | Commit p50, ms |
| --- | --- | --- |
| No added delay | 3.13, 3.03, 3.30 | 1.98, 2.19, 2.54 |
| 3 ms | 2.90, 2.97, 2.96 | 7.07, 7.23, 7.58 |
| 3 ms, at most one entry in flight | 1.91, 1.84, 1.96 | 12.93, 12.29, 13.89 |

So 3 ms of network cost 5 ms. MySQL's source explains a factor of 1.5: the commit stage holds `LOCK_commit` until the last transaction of its group is
acknowledged, and the next group consists of all that arrived meanwhile. Its first member waits for two rounds and its last for one. We expected
`binlog_order_commits=OFF` to remove that, but one run with it gave 7.23, 7.55 and 7.04 ms, which is unexplained; recovery needs ordered commits anyway.
One entry in flight saves a core but adds more than a round, so it is rejected.

Not built: sending entries to one follower late (an estimated 0.4 cores, but it excludes the deferred fsync), attaching the notice to the next append
(the visibility interval saves the same packets and the query too), and a visibility query without Connector/J (an estimated 0.05 cores).
