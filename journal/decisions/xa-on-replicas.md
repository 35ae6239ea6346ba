# XA transactions on replicas without a binlog

## Problem

Replicas run with `log_replica_updates=OFF`, because the Raft log is the durable record. The first feed sent
XA events unchanged, and a test of prepare, commit and rollback passed. Two unrelated tests then failed after
a failover: one with a duplicate key on the applier, one with equal GTID sets but different tables.

To isolate it, 31 kinds of statement were applied on a replica (MySQL 8.4.2), which was then killed and restarted.

| Observation | Consequence |
| --- | --- |
| `gtid_executed` went from `1-29` to `1-2:4:6-28`. The missing GTIDs were exactly the three `XA PREPARE`s, resolved or not, and `XA RECOVER` was empty | The feed sent committed prepares again: a duplicate key, or a prepared transaction that holds its locks forever |
| After a promotion, `XA COMMIT` of a transaction that the applier had prepared returned OK and changed the table, but got no GTID | An acknowledged write existed on one copy and had no event |

The first guess, that the GTID of `XA COMMIT` becomes executed before its rows are visible, was wrong: 200
commits read back at `visible` gave no stale read.

## Options

| Option | Verdict |
| --- | --- |
| `log_replica_updates=ON` | Not built. A replica with its own binlog is crash-safe only with fsync, which every workload would pay |
| Fill the GTID holes at each start, and restart MySQL before a promotion with unresolved prepares | Not built. Each XA transaction leaves a row in `mysql.gtid_executed` until the next start, and such a failover takes a server start longer |
| Send the rows as an ordinary transaction at `XA COMMIT`, and prepare again at promotion | Chosen |

The prepare and a rollback become empty transactions. The translated commit is a barrier for the parallel applier,
because the primary computed no dependencies for those rows at that position. A new primary replays each unresolved
prepare with `BINLOG` statements inside `XA START`, through its own binlog, so the log gets a second prepare that
replaces the first. A former primary still holds real prepared transactions; the feed reads `XA RECOVER` when the
replica connects and sends the original statement for those. `XaTranslatorIT` covers both observations.

## Large prepared transactions

Reading the code for a promotion with a 256 MiB heap showed three faults. The feed and the second prepare loaded whole events, and refused
one above a sixth of the heap, so no replica could apply the commit and no node could be promoted. (`CREATE TABLE ... SELECT` shared the
first fault.) Each statement had a timeout of 15 s, which a large `XA PREPARE` can exceed. And the role thread ran the statements itself, so
it checked neither MySQL nor its leadership meanwhile.

The feed now streams these events. `BinlogStatement` writes base64 to the socket as it reads the log, because Connector/J needs the
statement as a string. `RestoringPrimaryState` waits for it without a timeout, and kills MySQL if a health check fails or the term ends.
`EqualCopiesIT` covers an update of a 48 MB row and a transaction of 1 GiB. On a busy machine, that promotion took 96 s with one statement per
event and 47 s with statements of 128 KiB (one run each).
