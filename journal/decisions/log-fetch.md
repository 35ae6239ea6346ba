# The log fetch and the archive's units

## Problem

Observers and the archive both need a shard's committed entries, and neither may be a Raft peer: every peer counts for recovery, retention and flow control.
Segment files cannot be copied instead. They differ between nodes, and can end in uncommitted entries.

## Transport and credential

| Option | Verdict |
| --- | --- |
| A service on the Raft port | Rejected by reading the code. The port accepts only the two voters' certificates. Its 12 inbound loops are sized for them, and a further connection falls back to the main Raft loop. A service's 16 MiB limit is also below the largest entry with its header |
| A frame of the binary protocol | Rejected. It would put an internal format into the public protocol, and into gateways |
| **An HTTP route with the admin key** | Chosen. It has TLS, memory quotas and a client already. An old node answers 404, so no capability is needed |

The log holds all tables and the hashes of keys and passwords, so the built-in key for all tables is not enough. The admin key can already create keys and accounts, so it gains little.
Every node has it in `secrets.yaml`, and so will an observer. The cost: a machine that only archives holds a key that can also switch over. A separate credential would fix that.

## What a source may send

It reads through `EntryReader`, up to the last applied entry, so truncations never reach it. Applied is not always enough: a node that missed a fork has applied entries that the shard discarded.
A node therefore serves only once it has caught up with a leader. One that is cut off afterwards goes on serving, because it can be the last copy, and reports that it is not current.

The first design compared only indexes and terms. It would have called a source that missed a fork a mismatch, and made the reader discard good entries. Terms decide first now: a reader with a later term is ahead, whatever its index.
A second flaw was found on paper. If the good nodes have expired the common entry, a reader that rewinds gets the discarded entries from the cut-off node again, without end. The fetcher now ignores a source with fewer forks than it has seen.

`--once` needs "now". A follower's commit index can be behind an acknowledgment, so the command takes its end from a leader that a quorum confirms, and the entries from a replica.

## Units

- Names by history, term and index alone do not order the units. After a forced recovery, the surviving entry at an index can have a lower term than the discarded one. A sequence number comes first, and also reveals a missing file.
- A fork deletes and rewrites nothing. The next unit names an earlier entry as its predecessor, and one pass over the metadata gives the surviving log.
- The metadata follows the content, in a skippable frame, so a unit is written in one pass and `zstd` reads it.
- Only the first unit and gaps have a checkpoint. A source has prepared XA files only for its oldest one, and the reader cannot compute checkpoints without the replicated states. Deleting old units, and a restore
  that does not read from the start, need periodic checkpoints. Units record no positions either, because those need a replay.

## Measurements

One shard and the command shared 4 cores of a machine whose load was 36 to 54, so the times are upper bounds. The log held the benchmark's orders. The command's start and a run without entries take 0.8 s.

| Run | Log | Wall time, three runs | The command's user CPU | Archive |
| --- | --- | --- | --- | --- |
| Level 3, default rate limit | 433 MB | 6.6, 6.5, 7.0 s | 5.3 to 5.5 s | 181 MB |
| Level 1, default rate limit | 470 MB | 5.8, 5.8, 5.9 s | 3.4 to 3.6 s | 191 MB |
| Level 1, no rate limit | 470 MB | 7.0, 4.7, 4.7 s | 3.4 to 3.5 s | 191 MB |

Level 3 made the command slower than the limit of 105 MB/s. On two units of 67 MB, `zstd -3` took 0.83 and 0.56 s, and `-1` 0.36 and 0.27 s for 0.5 and 3% more bytes. `--fast=1` gave 43 to 54% more bytes.
With level 1 a run copies 94 MB/s after its start, near the limit. Without the limit it reaches 120 MB/s, because one thread fetches, verifies and compresses in turn. That was left, since the limit binds first.

At 200 transactions a second, the commit p99 of alternating runs was 34, 32 and 38 ms alone, and 20, 19 and 51 ms beside an archiver that copied the whole log in a loop. The noise exceeds any effect.
The log was in the page cache. A cold catch-up on the disk that takes the fsyncs was not measured, and is the reason for the limit.
