# Fitting JRaft to a long, directly readable log

## Problem

JRaft expects a state machine with a short log behind it. Here the log is the product: hours of it
stay on disk, subscribers read it, and a new follower should receive all of it. Reading the source of
JRaft 1.4.1 showed five mismatches.

| JRaft's behavior | Consequence | What we do |
| --- | --- | --- |
| One snapshot is the restart point, the truncation point and what a lagging follower gets. | A recent one deletes the history. An old one makes each restart replay it. | The log writes a checkpoint per segment. JRaft is shown the newest at start and the oldest afterwards. |
| A proposal can be refused (a full queue, a transfer that later times out) and the next one accepted. | A gap in the binlog order. | Appends carry a sequence number per term, and every copy voids the rest of the term after a gap. |
| Two followers can commit an entry before the leader's disk has it. | An applied entry may be missing from the store, or the store may hold a stale one at its index. | The in-memory tail evicts only stored entries, disk reads stop at the tail, and the writer delays appends once 16 MiB are unstored. |
| It logs a failed write of the term and carries on; a failed read looks like term 0. | A promise that is not on disk, or truncation of good entries. | After any storage error the transport suppresses all responses and the store refuses all changes, until Raft has restarted. |
| It acknowledges entries at or below its applied index without comparing them. | A node whose commits `force-recover` discarded stays a "replica" forever. | Each append is compared with the applied log first. |

The last one was not found by reading. A fault test with the recovery rule removed ended with one
node serving at position 2,591 while the others were at 15,407, which is also what the return of the
dead machine after a forced recovery would have looked like.

## Reflection

The public API cannot read the unsynced last entry, see the entry that starts a term, move the first
index without a new snapshot, step down, or expire the election timeout. The options were a fork,
classes placed in JRaft's packages, our own Raft, or reflection. Our own Raft would have fewer thread
hand-offs and could run inside the simulation, but it gives up a library with years of use. We chose
reflection, in one class (`JraftInternals`) that resolves every member at start.

## Finding a position

An index entry per transaction would cost hundreds of megabytes for the default retention of about
35 million transactions. Runs of consecutive GTIDs are tiny until someone alternates GTID tags. So
there is no index: the position, the GTID set and the highest commit time all grow along the log, and
one binary search over the tail or the checkpoints, followed by a replay, answers all three lookups.
A seek leaves hints every 64 KiB so that a repeated one is cheap. A random seek in a million
transactions takes 6 ms.

The first version verified and copied each record twice, once to find offsets and once to read it.
Offsets now come from the headers alone. Replay went from 702,000 to 923,000 and 952,000
transactions/s, but the first figure is from a busy machine, so the gain is unproven.

## A corrupt old segment

Truncating at the damage and fetching the rest again would heal the copy completely. It also throws
away the newest entries, which may be one of only two copies, to repair history that is hours old. So
damage before the newest checkpoint moves the start of this copy's log instead.

## Electing after a process has ended

JRaft's timer fires every 600 to 800 ms and only then asks whether 600 ms have passed. A killed
process's port refuses connections much sooner. Both followers now treat that as an expired timeout,
and the one with the lower id starts a pre-vote, which fails unless the other agrees.

From SIGKILL of the leader's node; nine kills each, idle shard, one run of each on a machine with a
load average above 40:

| | New leader, median (range) | New primary, median (range) |
| --- | --- | --- |
| Timeout only | 780 ms (635 to 1,146) | 905 ms (741 to 1,234) |
| With refusal | 278 ms (221 to 452) | 472 ms (332 to 737) |

A frozen or unreachable leader still takes the timeout. election-timing.md has the later changes.
