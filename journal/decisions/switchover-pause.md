# The pause of a switchover

## Problem

In the [full-size run](slow-primary.md#the-handovers-of-the-full-size-run), 120 to 270 ms passed from the transfer of leadership to the new primary: about 60 for the election and 130 for the promotion. The writers then had to open 128 TLS connections.
In a replay of that run's steal time with 40 handovers, each 100 ms of pause adds 12 shard-seconds of late writes, of the 58 that the 99th percentile allows.

## Where the time goes

Timestamps were patched into each step, and `experiments/link-pacing/run_faults.py` ran three switchovers at 300 tx/s with 128 writers, TLS and a round trip of about 3 ms.
**The three nodes and the writers shared 4 cores of a machine with a load average of 45, and each build ran once,** so the figures show proportions. A comparison on quiet cores gave no result, because its shard did not start.
The floor is an estimate from a round trip of 3 ms, an fsync of 2 ms and a local query of 0.3 ms.

| Step, ms | Floor | Two first promotions, without the warm-up | With it | Two later promotions |
| --- | --- | --- | --- | --- |
| Refusing writes | 6 | 5, 15 | 15, 13 | 2, 12 |
| The election: three durable votes in turn, and the term's first entry | 22 | 46, 130 | 211, 67 | 47, 59 |
| Applying the rest of the log | 0 | 63, 20 | 31, 83 | 54, 52 |
| Stopping the applier, and recording the term | 8 | 26, 57 | 29, 34 | 14, 37 |
| Settings, semi-sync and the capture's connection | 3 | 39, 59 | 30, 55 | 9, 14 |
| **The catalog** | 4 | **92, 84** | **53, 34** | 19, 12 |
| The dump connection | 3 | 25, 31 | 39, 35 | 22, 5 |
| The watchdog, and allowing writes | 1 | 5, 26 | 11, 37 | 4, 5 |
| **Until the node is the primary** | 47 | 301, 422 | 419, 358 | 171, 196 |
| The client learns of it | 2 | 5, 16 | 8, 13 | 10 |
| Its first connection | 27 | 81, 60 | 77, 66 | 121 |
| Its last connection | 110 | 1,149, 1,272 | 1,140, 1,070 | 656 |

**Only the catalog's gain of about 45 ms exceeds the noise, and the pause remains far above its floor.** The client learns of the move at once. Its handshakes are the largest cost: about 9 ms each, in sum over both ends, on these cores.

## Changes

| Change | Gain by itself |
| --- | --- |
| `CaptureWarmup` reads the catalog and the programs on a replica, and scans, annotates and encodes its next 20,000 transactions | The catalog's, above. The effect on the 10 s of compilation after a promotion is not measured, and the leader's Raft code stays cold |
| The watchdog's process starts while the capture attaches | Not measured apart |
| The unsafe programs are read while the capture attaches, and no longer by the first commit | Not measured apart. A rename before the first write could then have hidden a trigger, which a test now covers |

## Not built

| Option | Why not |
| --- | --- |
| Connections to the replicas ahead of time | A promotion ends all sessions, so that none blocks the applier or keeps a reader's locks. It would have to spare idle sessions, and each writer would hold three connections. **It is the only option that removes the handshakes** |
| A voter stores the term and its vote in one write | It would save two fsyncs. But after a crash JRaft grants a stored vote without comparing logs, and the log can grow between an early comparison and the write |
| Attaching the capture while the applier stops | It saves at most the 30 ms of that step, and the catalog would be read before the feed has ended |
