# `adopt` installed wrong rows and missed open XA transactions

**Found by** the independent tester of the operator's tools.

**Symptoms.** Under writes that update a keyless row twice in one statement, 62 of 275 rows differed from the source's on all three
nodes. An XA transaction that was open at the cutover later committed on the source only.

**Causes.** The copy caught up by native replication, and only GTID sets were compared. `super_read_only` stops neither `XA PREPARE` nor `XA COMMIT`.

**Fix.** On a source that has run `XA START`, `SourceFence` kills all sessions after it has set `super_read_only`, waits for their end, and only
then looks for prepared transactions. `CopyComparison` compares all definitions and table checksums. If they differ, or cannot be
compared, the read-only source is cloned again, which is exact.

| Rejected option | Reason |
| --- | --- |
| Feed the copy through `TransactionRewriter` | It is exact only with the capture's attributes, quarantines and repairs, none of which a foreign source has |
| Compare while the source accepts writes | The writes made during the comparison would be unverified, and as many as before |
| Compare only tables whose schema is a risk | Unlogged changes and sessions with another `binlog_format` do not show in the schema |
| Refuse on a difference | Such a workload could never be adopted without stopping it first |
| Kill only sessions listed in `INNODB_TRX` | That view is a cache, which frequent readers keep stale |

**Tests.** `CutoverIT.sourceConfirmsNoTransactionThatWasOpenAtTheCutover` and `shardHasExactlyTheRowsOfTheSource`.

**Cost.** Writes pause for a scan of all tables, and for a second clone after a difference. Users of a source with XA are disconnected
once. The account needs `CONNECTION_ADMIN` and `SYSTEM_USER`, which the documented `GRANT ALL` includes.
