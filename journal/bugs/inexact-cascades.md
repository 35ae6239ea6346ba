# A cascade reaches other rows on a replica

**Found by** the earlier random tests of plain MySQL; admitted as X7 and X8.

## A parent that one statement rebuilt and renamed

InnoDB ignored its foreign keys until that server restarted, so deletes left orphans, and on only some copies after a restart.

| Tried afterwards on plain 9.3.0 | The cascade runs |
| --- | --- |
| `FLUSH TABLES`; `ANALYZE`, `FORCE`, a comment, an index or a rename of the parent | No |
| `ALTER TABLE child ALGORITHM = INPLACE` | No |
| A comment, an index or a rename of the child | Yes |
| `ALTER TABLE child INSERT_METHOD = NO, ALGORITHM = INPLACE` | Yes, without a rebuild; also on 8.4.2 |

**Fix.** `ForeignKeyReloader` runs the last statement on the primary, and the log takes it to every copy. Until then, such a cascade quarantines its tables.
A quarantine alone was rejected, because it would recur for as long as the table exists.

**Test.** `DefectQuarantineIT.restoresTheCascadesOfAParentThatOneStatementRebuiltAndRenamed`, and `BinlogCaptureIT` for the interval before the reload.

**Cost.** One `ddl` event per child. While a long transaction holds the child, each attempt blocks it for 1 s, every 10 s. A foreign key without a cascading action is not reloaded.

## An unchecked write beside a cascade

A session inserted a child with `foreign_key_checks=0` between another's cascade and its commit. The replicas' cascade deleted that confirmed row, and their reads missed it.

**Fix.** `InexactCascadeDetector` marks a transaction that cascades into a table which another connection wrote unchecked since the transaction's start, if the primary
still has a row that the cascade matches. Its `cascade` events have no values. The first fix trusted the gap locks of `REPEATABLE READ`, but they do not cover a row that sorts before an existing child.
Marking without the lookup was rejected: every delete within a second after a load would be quarantined. That still happens while another session writes the child, whose uncommitted delete hid a row from the first version, and for cascades without known values, temporal or floating-point keys, and transactions above 256 KiB.

**Test.** `DefectQuarantineIT.readsAnUncheckedRowThatAConcurrentCascadeMissed`.

**Open,** by reading: `SET timestamp` to a later time falsifies the start, and a delete of that row can start and roll back within the lookup.
