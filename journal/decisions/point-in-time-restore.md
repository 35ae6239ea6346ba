# The archive and restore to a point in time

## Problem

A backup had no log, so a restore lost everything since. `archive --once` copied the log, but nothing read it, its units had no positions, and only an operator could run it.
Except under "Measurements", the options below were judged by reading and by tests, and the rejected ones were not built.

## Who writes

| Option | Verdict |
| --- | --- |
| A replica, through the log fetch | Spares the primary the compression, but needs an election of its own, and a replica cannot tell that it has everything |
| **The leader, from its own log** | Chosen. The entries are in memory, and a quorum confirms "complete until now". Followers poll its progress, so that their retention waits too |

A deposed leader can still be uploading. The first format numbered its units, and let each discard what follows its predecessor: a late upload would have discarded the new leader's entries.
Conditional writes could fence that, but not every S3 server or network file system has them. Instead the order of writing no longer matters. The surviving log ends at the highest term and index, and the rest follows
from the predecessors, as in Raft. The names hold all that this needs, so one listing replaces a request per unit. At a unit every 3 s that is 200,000 names a week, so a new leader lists only from the checkpoint in `head`.

Names cannot show that the newest units are lost, nor that an idle shard's archive is complete. `head` does both, for one more request every 9 s.

The writer computes positions and checkpoints by replaying what it writes. Taking them from the source would have needed a new request for `archive --once`, and has no state in the middle of a catch-up.
These checkpoints lack the replicated states except the forks. That is intended: a restore starts a new log, and must not carry production's topology or keys into a drill.

## Quarantines

A restore is a replica without a primary, so it gets the same marks and cannot compare. The first idea was a record "these tables were equal at position P". It is wrong on paper: if the replicas were cloned after a first cause,
the record of a second cause would also lift the first. A record therefore has the first position of the compared replica's mark, and covers only the causes from there. A clone writes no record, so the absence of one is the refusal,
and a failover at any step can only refuse more. A replica stores that position, so a restart during a quarantine keeps it.

The record is a command and not a transaction, as the other records are, because a transaction would move positions and the GTID set in every cluster, with or without an archive.

## Drills

A drill with production's `archive.url` would have become the newest log of that shard, and the next restore would have chosen it. `owner` admits only a restore that replaces the owner, by the topology's rule.
A drill with production's secrets and some of its addresses joins production's gossip, and its clients are sent there. Hiding the topology from them would have left the nodes connected, so `restore` refuses to create such a shard.

## The S3 client

Amazon's SDK and MinIO's client were not tried. `aws-lightweight-client-java` is one small jar without dependencies, and takes its key as a value, so no default chain exists that could contact a metadata service.
The cost is that instance roles need another program to write `s3.yaml`. Its own transport has no write timeout, so it sends through the JDK's `HttpClient`, with one timeout for a whole attempt.

## Measurements

`benchmarks/restore.sh DIRECTORY PORT --workload single-row --key-skew 0.6 --rate 3000 --duration 40s --warmup 5s --orders 50000`, on 4 cores of a machine whose load was 150 to 1,100. The host withheld 2.7 cores during the load.

- The shard was saturated at 1,191 commits a second. The archive's lag, sampled twice a second, was at most 3.3 s. The effect on commits was not measured.
- Eight restores of 68,293 transactions, which include the load of the table, applied 3,425, 4,687, 7,105, 5,994, 6,314, 3,737, 6,607 and 12,269 a second.
- The last five were meant to compare worker counts, `GTID_ONLY` and the commit order. Their build had failed, so they ran the same code, and the fastest "variant" was noise.

Three later runs on a 32-core machine without other load (`--rate 5000 --duration 25s`, 140,066 transactions) applied 7,684, 4,905 and 8,978 a second, while its vCPUs waited 162, 157 and 32 s for the host.

The goal of 10,000 a second is therefore missed. The applier pays a commit and two table updates per transaction ([replica-apply-cost.md](replica-apply-cost.md)). No reader waits for a restore, so it could merge
hundreds of transactions into one and add their GTIDs afterwards. That is the next thing to try.
