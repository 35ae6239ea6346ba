# A resumed snapshot omitted an added table

**Found by** the independent tester of reads: resumed from its last cursor with one more table, a snapshot ended without that table's rows.

**Cause.** The hash of the selected tables follows the table cursor, so a cursor between two tables had none, and counted as unchanged.

**Fix.** Such a cursor has a table cursor for the empty name, which the decoder removes. A new format version was rejected, because earlier Java
clients decode and encode every cursor, and earlier nodes resume them; both treat the empty name as a table that does not exist.
Without a list of tables, the hash is that of the API key's tables. An earlier cursor without a hash still counts as unchanged:
scanning everything again would refuse each table without a primary key.

Reading the same code gave more ways to omit or repeat rows, or to fail:

| Trigger | Result | Fix | Test in `SnapshotIT` |
| --- | --- | --- | --- |
| An unsubscribed table is renamed to a scanned name, as online schema change tools do | Its rows were omitted | It counts as unscanned | `rescansATableThatAnUnsubscribedOneReplaces` |
| A table loses its key, and is then renamed | Rows that had events were repeated without a key | `KeyRemovals` follows renames | `refusesToRepeatRowsOfATableThatLosesItsKey` |
| A table's scan starts again, and it then loses its key | The same, because the cursor looked unstarted | The cursor keeps the key's fingerprint | `refusesATableThatLosesItsKeyAfterItsScanHasStartedAgain` |
| A view is renamed to a scanned name | It was refused as a table without a key | Only base tables are scanned | `skipsARenamedView` |
| A table without a key is written and renamed between two tables' chunks | Its events would be delivered, and then its rows | The rename is delivered before the next table is selected | None: it needs both within one chunk's interval |

**Tests.** `SnapshotIT.deliversATableThatIsAddedAtAnyCursor` and `ScanStateTest`.

**Cost.** A cursor between two tables is about 20 bytes longer.
