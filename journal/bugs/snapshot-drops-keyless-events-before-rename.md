# A snapshot dropped the events before the rename of a table without a key

**Found by** the independent tester of the fixes to reads: a table without a primary key had been delivered, received a row, and was renamed to an
unsubscribed name while the subscriber was slow or disconnected. The `ddl` event arrived, the earlier `c` did not, and the snapshot ended without an error.

**Cause.** The [fix for omitted tables](snapshot-omits-added-table.md) marks such a table for another scan. `SnapshotScanner` put that state into a chunk that
also covered the events before the statement, and `SnapshotReader` withholds the rows without a key of an incomplete table.

**Fix.** One chunk without rows ends just before each statement that moves rows, with the earlier state, and another ends at the statement.
Refusing the snapshot was rejected, because it can be completed correctly. Undoing the earlier fix would omit the rows of a table that replaces a scanned one.

The same chunk could pass DDL that redefined the current table's key, so a resume from its cursor did not scan that table again. It now restarts the table.

**Tests.** In `SnapshotIT`, `deliversChangesOfAScannedTableWithoutAKeyBeforeItsRename` and `restartsATableWhoseKeyIsRedefinedBeforeAnotherTableIsRenamed`.

**Cost.** Two chunks without rows for each rename, and a repeated scan of the current table if any DDL on it directly precedes a rename. No format changed.
