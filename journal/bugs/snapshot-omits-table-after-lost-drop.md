# A snapshot omitted a table whose DROP TABLE a fork lost

**Found by** an independent tester of the fixes. The consumer stopped at an event before the `DROP TABLE`, a recovery lost that statement, and the resumed snapshot ended without the table.

**Cause.** An event's cursor has the start state of the next chunk. That chunk had selected its table after the `DROP TABLE`, so the state had passed the dropped one.

**Fix.** Between two tables, an empty chunk ends before each DDL statement, so no cursor reflects DDL after its token.
Extending `minEndPosition` was rejected, because a keyless table cannot be scanned again.

**Test.** `SnapshotKeyRemovalIT.keepsATablePendingInCursorsBeforeItsDrop`.

**Cost.** One empty chunk for each such statement. A cursor from an earlier release keeps the defect.
