# Some valid snapshot cursors do not resume (open)

**Found by** a developer, who compared the costs of earlier fixes with the [promises](../promises.md). Each refusal replaced a silent omission, and a new snapshot succeeds. No further fix was attempted.

| Case | Promise | Expected-failure test |
| --- | --- | --- |
| [DDL on a keyless table has expired](retained-snapshot-cursor-expires.md): `POSITION_EXPIRED` | E8, S4 | `SnapshotKeyRemovalIT.deliversAKeylessTableWhoseAlterationHasExpired` |
| [A fork lost a write beside the scan, and DDL follows](snapshot-omits-rows-after-fork.md): `INVALID_TOKEN` | E5, S4 | `SnapshotScannerIT.resumesAfterAForkAndDdlThatKeepsTheKey` |
| [An earlier release's cursor is in a changed keyless table with a session-dependent virtual column](keyless-snapshot-virtual-column.md): `INVALID_REQUEST` | S4, U4 | `SnapshotIT.resumesACursorOfAnEarlierReleaseInAChangedTableWithVirtualValues` |
| An earlier node gets a new cursor in such a table | S4, U4 | None: the earlier release's code refuses it |

The refusals of a table that loses its key, or of a keyless one that DDL changes between its scans, break no promise, because S7 lists them.

An earlier release's cursor also keeps that release's omissions [between equal keys](snapshot-equal-keys-in-partitions.md) and [before a lost `DROP TABLE`](snapshot-omits-table-after-lost-drop.md).
It equals a right cursor of another scan, so only that release could show the defect in a test.
