# Verdicts on the manual's exceptions

X1 to X51 are the exceptions that the manual made at 80b3936, and X52 to X74 are its contradictions. [promises.md](../promises.md) has the required promises.
The verdicts come from reading the code, the tests and the manual; no test was run for this page.

- **Fixed** names the test, or for a contradiction the page that was corrected.
- **Outside** the required promises: two lost copies, an administrator who bypasses the log, or a delay or refusal that the requirements allow.
- **Open** names the attempt, or says that none was made. No open row has an expected-failure test unless it names one.

| Id | What it is | Verdict |
| --- | --- | --- |
| X1 | After a MySQL defect without a trace in the log, events and reads follow the log until a comparison finds it | **Open** for the open parts of X2 to X10, whose tests show it |
| X2 | A failing statement whose trigger runs `ROLLBACK TO` keeps unlogged rows | [**Fixed**](failed-statement-with-unsafe-program.md) in a logged transaction: `DefectQuarantineIT`. **Open** if nothing is logged: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure: `KnownIssuesIT.readsRowsThatAFailedInsertKept` |
| X3 | A failing statement whose trigger creates or drops a temporary table logs rows that it rolled back | [**Fixed**](failed-statement-with-unsafe-program.md) for reads and copies: `DefectQuarantineIT`. **Open** for events, because nothing names the failed statement. Expected failure: `KnownIssuesIT.sendsNoEventOfARowThatAFailedInsertRolledBack` |
| X4 | A `REPLACE` that cascades to a child whose indexed expression warns is confirmed and not logged | **Open**: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure: `KnownIssuesIT.readsAReplaceWhoseCascadeGaveAWarning` |
| X5 | A rollback of a prefix key's update after an instant `ADD COLUMN` truncates the primary's value | **Open**: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure: `KnownIssuesIT.copiesAgreeAfterARollbackOfAPrefixKey` |
| X6 | A rollback of `JSON_SET` on a large document with a changed key keeps the new value | **Open**: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure: `KnownIssuesIT.rollbackUndoesAPartialJsonUpdate` |
| X7 | After an `ALTER TABLE` rebuilds and renames a parent, each server ignores its cascades until it restarts | [**Fixed**](inexact-cascades.md): `DefectQuarantineIT` |
| X8 | An unchecked insert beside a cascading delete leaves differing copies | [**Fixed**](inexact-cascades.md) at every isolation level: `DefectQuarantineIT` |
| X9 | Stored or indexed expressions written under differing session settings differ on a replica | [**Fixed**](stored-column-with-unlogged-variable.md) for the writer's own variables: `DefectQuarantineIT`. **Open** for settings that MySQL does not show. Expected failure: `KnownIssuesIT.readsAnIndexedColumnOfATableOpenedWithAnotherPrecision` and `readsAnIndexedColumnThatAHintChangedBeforeTheLastStatement` |
| X10 | An in-place rebuild on MySQL 8.4.0 to 8.4.4, 9.0 or 9.1 can lose rows | [**Fixed**](in-place-rebuild-loses-rows.md), with the gaps listed there: `InPlaceRebuildIT` |
| X11 | A read by key misses a row of a table that fails `CHECK TABLE` | **Open**: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure: `KnownIssuesIT.readsARowThatWasExchangedIntoAnotherPartition` |
| X12 | An expression, virtual or `FULLTEXT` index can be wrong unnoticed | **Open**: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure for a virtual column: `KnownIssuesIT.indexOfAVirtualColumnAgreesWithItsRows` |
| X13 | An unindexed virtual column differs between an event and a read | **Open**: [reproduced on plain MySQL, without a cure](mysql-defects-without-a-cure.md). Expected failure: `KnownIssuesIT.readsTheEventsValueOfAVirtualColumn` |
| X14 | A quarantined copy becomes primary and answers without acknowledged changes | **Fixed**: `InexactPromotionIT`, `QuarantineSimulationTest`. A leader of an earlier release still promotes itself |
| X15 | `READ UNCOMMITTED`, and SQL on a replica without a wait, see unsaved or differing rows | **Outside**: those reads carry no token |
| X16 | After DDL removes a table or key, `readRow(event)` returns the event's image, and a group skips the event | **Fixed** for groups: `ReadBackIT.groupSkipsNoEventOfARenamedTable`. **Outside** for the image: it is the token's own write, which the requirements allow. [Throwing was tried and undone](read-back-of-removed-table.md) |
| X17 | Keyless tables, views, ambiguous encodings, oversized rows and `INTERNAL` give permanent read errors | **Fixed** for `INTERNAL`: `HttpServerTest.unexpectedFailureOfAReadIsRetryable`. For encodings the manual was outdated: `KeyConversionIT` reads both forms of a `cp932` character. **Outside** for keyless tables and views, which have no key to read. **Open** for oversized rows: no retry can succeed until the heap grows |
| X18 | A response's token is only an upper bound | **Outside**: the row is at or after the request's token |
| X19 | An unlogged change is lost if the primary is lost before its repair | **Fixed** for [a crash or a stop](crash-marks-all-copies.md), with the two exceptions listed there (`InexactPromotionIT`, `RecoveryPointIT`). **Open** for the loss of the primary's disk, after which the shard waits for `force-promote` (`LostExactCopyIT`). A change without a trace is lost silently (`KnownRecoveryIssuesIT.unloggedChangeSurvivesTheLossOfThePrimary`) |
| X20 | After a switchover, two copies overwrite the third's undecided keys | **Fixed**: `RepairIT.choiceOfOneTableDoesNotDecideAnother`, and `UncomparedCopyIT` for a copy that was down or empty during the comparison |
| X21 | Saved rows alter JSON or omit displaced rows, and `mysql-preserved` is replaced | **Fixed** for `mysql-preserved` (`MysqlDataDirectoryTest.keepsEveryPreservedCopy`), displaced rows (`RepairIT.savesRowsThatAUniqueIndexDisplaces`, `SavedRowsIT`) and types inside JSON (`SavedRowsIT`). **Open** [after an attempt](repair-saves-inexact-rows.md) for large documents, `BINARY(n)` values and long times. Expected failure: `KnownRepairIssuesIT.savedRowsKeepTheTypesInsideLargeJson` |
| X22 | After two failures, a new primary drops a prepared XA transaction | **Fixed**: the first failure marks the copy, so that takes `force-promote` (`QuarantineIT.operatorPromotesReplicaAfterXaTransactionThatNoReplicaCanPrepare`). `BlockingXaIT` shows the omission, and [other XA faults](restored-xa-transactions.md) are open |
| X23 | `force-recover`, two lost disks or a restore lose acknowledged writes | **Outside**: two lost copies. A returning node now keeps those writes (`ReturningNodeIT`) |
| X24 | An administrative account bypasses the log | **Outside**: an administrator |
| X25 | A second semi-synchronous replica releases commits without a quorum | **Outside**: it needs an administrator's grant of `REPLICATION SLAVE` |
| X26 | A `mysqld` that gets SIGTERM confirms commits without a quorum | **Fixed** before 80b3936, whose manual was outdated: `RoleRecoveryIT.confirmsNothingWhenMysqlShutsDownWhileItsNodeIsFrozen` |
| X27 | One bundle on two machines votes twice; a restored marker or memory snapshot hides an old disk | [**Fixed**](restored-marker-votes.md) for bundles (`RaftIncarnationIT`) and markers (`RestoredMarkerIT`). **Open** for a memory snapshot, which no node can tell from a pause. Expected failure: `RestoredMarkerIT.memorySnapshotDiscardsNoWrite` |
| X28 | A clone deletes the old data first on a small disk | **Fixed** for data that may hold the only version of a write: `ReturningNodeIT.neitherServesNorDeletesDiscardedWritesWhoseGtidsWereReused`. Corrupt or outdated data is still deleted first |
| X29 | A scheduled event that is due while there is no primary is skipped | **Outside**: no write was acknowledged |
| X30 | A restore erases offsets, and a restore of all shards erases keys and accounts | **Outside**: all copies are lost. **Fixed** for a group that skipped the events of a restored, trimmed shard 0: `GroupOriginTest.restoredAndTrimmedShardDoesNotDecideAlone` |
| X31 | A consumer behind the retention loses its events | **Outside**: it is refused with `POSITION_EXPIRED`, and the requirements set no retention |
| X32 | With `no_data`, Kafka delivery is at least once only after the first stored offset | **Fixed**: `RecordPollerTest.shardSendsNoRowBeforeItsStartIsStored`. A task that restarts earlier has sent no row, and chooses its start again |
| X33 | Rows that a cascade or DDL changes have no row events | **Outside**: the requirements promise no event per row, and reads are exact |
| X34 | A suspect row's event can have values from before a cascade; undecodable rows give events without values | [**Fixed**](event-before-own-cascade.md) where the log determines the values: `CascadeIT`, `CorrectedEventsIT`. **Open** otherwise. Expected failure: `KnownIssuesIT.eventHasTheValuesAfterChainedCascadesOfItsStatement`. **Outside** for events without values, as X33 |
| X35 | Rows without a table map quarantine all open tables, and send `cascade` events for unchanged ones | **Fixed**: `QuarantineIT.rowsWithoutTableMapQuarantineOnlyTheWritersTables` |
| X36 | A repair sends events that no application wrote, with a replica's wrong row as `before` | **Open**: [an attempt](repair-saves-inexact-rows.md) omitted a needed `delete` event. `after` is saved, but `before` may be a row that the primary never had. Expected failure: `KnownRepairIssuesIT.repairSendsNoRowThatWasNeverSaved` |
| X37 | A `ddl` event with generated text, and after a failover the table, can lack table options | [**Fixed**](generated-table-without-options.md): `CorrectedEventsIT`, `GeneratedStatementsIT`. **Open** for index options after a failover at the commit. Expected failure: `GeneratedStatementsIT.keepsTheIndexOptionsWithoutACorrection`. A copied `DEFAULT` expression of a `TEXT NOT NULL` column is missing only from the primary's `information_schema`; `SHOW CREATE TABLE` was equal on all copies |
| X38 | A running handler overlaps with the next owner; a second snapshot repeats a token | **Outside**: both are redeliveries that tokens detect. No handler starts beside another owner (`GroupCoordinatorTest`) |
| X39 | Statements that crash MySQL cause a failover | **Outside**: a delay |
| X40 | A refused transaction causes a failover | **Outside**: a delay, and its writer gets no acknowledgment. Expected failure: `KnownRecoveryIssuesIT.oversizedDdlCausesNoFailover` |
| X41 | An internal error stops a shard's events, and an oversized row ends a subscription | **Outside**: a refusal that skips nothing, although it lasts until an operator acts |
| X42 | With one machine lost and a second rebooted, the shard waits for an operator | **Outside**: two copies have failed |
| X43 | A failover lasts as long as the backlog and the preparation of XA transactions | **Outside**: a delay |
| X44 | Shards delay each other through a shared machine, consumer thread, HTTP stream or gateway | **Outside**: no other shard's watermark waits, and the requirements give each node a machine |
| X45 | The primary takes reads during a quarantine, and a quarantining replica refuses all waits | **Outside**: a retryable refusal by the replica |
| X46 | After a node's loss at full load, the other replica barely clears its backlog | **Outside**: a delay. The 48-shard run was not repeated |
| X47 | Consumers stop without gateways, and a node without a leader refuses service keys | **Outside**: a retryable refusal |
| X48 | An isolated shard accepts revoked keys and dropped logins | **Open**: [any limit makes a shard depend on the others](isolated-shard-accepts-revoked-key.md). The requirements have no promise on access. Expected failure: `AddedShardIT.isolatedShardRefusesARevokedKey` |
| X49 | One machine's secrets open every shard; data at rest is unencrypted; MySQL's TLS is optional | **Outside**: the requirements have no promise on access |
| X50 | Any key sees statuses and metrics, and connections outlive a password | **Outside**, as X49 |
| X51 | Repair files, and the database of an interrupted `bench`, stay | **Outside**: they only take space |
| X52 | MySQL's defects were called the only exceptions | **Fixed**: `concepts.md`, `mysql-defects.md` |
| X53 | "No transaction stops a shard or its events", despite X39 to X41 | **Fixed**: the changelog |
| X54 | All DDL is accepted, yet DDL above 8 MiB is refused | **Fixed**: `schema-changes.md` |
| X55 | A shutdown of `mysqld` confirms commits, yet a watchdog prevents that | **Fixed**: `operating.md`; see X26 |
| X56 | A stalled disk fails over after one election timeout, or six | **Fixed**: `log-format.md`. It is one where the kernel has statistics for the device |
| X57 | Maintenance statements never restart a replica, yet do after 10 s without a primary | **Fixed**: the changelog |
| X58 | Maintenance statements give no events, yet `OPTIMIZE TABLE` can | **Fixed**: `data-types.md` |
| X59 | A quarantine needs no operator, yet undecided keys do | **Fixed**: `quarantine.md` |
| X60 | No repair overwrites a returning primary's rows, yet they are saved as overwritten | **Fixed** after a quarantine: `InexactPromotionIT.exactCopyThatReturnsAfterForcedPromotionIsNeitherReadNorOverwritten`. A change without a trace is overwritten and saved, as `mysql-defects.md` says; see X19 |
| X61 | The versions whose rebuilds lose rows differed between pages | **Fixed**: `mysql-defects.md`, `schema-changes.md` |
| X62 | A read-back after a large transaction waits, or does not | **Fixed**: `consuming.md` |
| X63 | `POSITION_EXPIRED` covers all copies, or the reachable ones | **Fixed**: `http-api.md`, `runbook.md`. A copy that is down may still have the position |
| X64 | An offset passes no failed event, yet passes dead letters and events of removed tables | **Fixed**: X16, `consumer-groups.md` and the Javadoc of `GroupConsumer` |
| X65 | A failing handler holds its shard back, yet delays no other key | **Fixed**: `runbook.md`. It holds the offset back |
| X66 | Every failed shard is retried, yet `INVALID_TOKEN` waits for a reset | **Fixed**: the Javadoc of `getShardFailures` |
| X67 | All listeners use TLS, yet MySQL only offers it | **Fixed**: `configuration.md` |
| X68 | Other changes need a restart, yet nodes load an added shard | **Fixed**: `configuration.md` |
| X69 | A client follows only `ca_certificate`, yet a `JdbcClient` follows its password | **Fixed**: `consuming.md` and the Javadoc of `JdbcClient.connect` |
| X70 | Replicas answer without a primary, yet a node without a leader refuses | **Fixed**: `http-api.md`, `runbook.md` |
| X71 | A waiting read uses no thread, yet a thread runs waiting reads | **Fixed**: `architecture.md` |
| X72 | All versions work together, yet an older Java client gets `INVALID_TOKEN` after a fork | **Unsupported** since e2265c8d is the oldest supported client. For those of d0cc66c, [each change of the server would be worse](old-client-token-after-fork.md). The changelog has the upgrade step |
| X73 | A slow subscriber delays nobody, yet delays large rows on a gateway | **Fixed**: `delivery.md` |
| X74 | The current build and the earlier release are both 0.1.0 | **Fixed** in the manual, which names releases by commit and unpacks each into a new directory. The version stays, because applications depend on the client's coordinates |
