# A crash of the primary marked all three copies

Found by the independent tester of the failover fixes with `cluster stop` beside self-join updates, and by the tester of histories with a kill after `OPTIMIZE TABLE`.
The shard took no writes until `force-promote`, and confirmed rows that MySQL had not logged were lost, although every disk was intact.

## Cause

The primary [does not flush at each commit](../decisions/primary-without-fsync.md), and its rewind rolled back every prepared transaction. It then applied them from the log like a replica.
If one of them quarantines its table, no exact copy was left.

## Fix

Before the capture proposes such a transaction, it flushes InnoDB's log and the binlog, and writes a checkpoint file. Whatever the log can contain is thus durably prepared on the primary.
A node with a checkpoint waits for a current log before its rewind. It replaces the binlog by a file with only the GTID and commit events of the checkpoint's transactions that the log has.
MySQL's own recovery commits those, and rolls back the rest. That also covers unconfirmed DDL, whose [special case](unconfirmed-ddl-blocks-promotion.md) is gone.

| Rejected option | Why |
| --- | --- |
| Both fsyncs at every commit | A shard then [missed the peak rate](../decisions/primary-without-fsync.md). It would need the same recovery for commits that await their acknowledgment |
| Flush after the commit | MySQL confirms a transaction as it commits it |
| Call an unconfirmed transaction exact | It does not help a confirmed one, and needs a durable record of confirmations |
| Truncate the real binlog | Recovery rejects a transaction for which MySQL omitted `BEGIN`, and matches old `XA COMMIT` events to a reused xid |

A wrong guess: that every transaction in the binlog is prepared. After a transaction that ends with a savepoint under `LOCK TABLES`, MySQL can log the session's next one without `BEGIN` and without an XID.
Recovery recorded its GTID and lost its rows. The recovery file now ends before it.

## Tests

`RecoveryPointIT`, `InexactPromotionIT.changeSurvivesKillDirectlyAfterItsCommit` and `UnconfirmedDdlIT`. `DifferentialIT` has no operator any more. The `sql` and `repair` profiles accept
`force-promote` only after the loss of the primary's disk, and the simulation also for the second case below.

## Cost

Four fsyncs, during which the capture proposes nothing, for each group commit with a cause of a quarantine, DDL, a two-phase XA statement or more than 256 KiB. The capture analyzes every other
transaction as the feeds do. Neither cost has been measured. After a crash in a term with a checkpoint, MySQL starts only once the shard has a leader.

## What stays open

1. **The primary's disk is lost before the repair** (`LostExactCopyIT`). The acknowledgment cannot wait for the repair: it is what commits the rows, and until then no other session can read them,
   not even under `READ UNCOMMITTED`, because the writer holds `LOCK TABLES ... WRITE`. MySQL confirms the commit in the same step. A transaction in the binlog can be refused only by killing MySQL, which would
   let any writer cause failovers, also with harmless statements that log the same events. A fix needs a proxy between the writer and MySQL that delays the confirmation.
2. **The appliers fail on a transaction that showed no cause, and the primary crashes before InnoDB has flushed it** (`QuarantineSimulationTest.applierFailureNeedsNoOperatorAfterCrashOfPrimary`).
   Only a flush at every commit would cover that. The transaction that MySQL does not prepare has the same outcome.
