# A snapshot omitted a delete after its table's `DROP PRIMARY KEY` had expired

**Found by** a developer, in the [earlier fix](snapshot-drops-deletes-between-keys.md), and reproduced on a cluster with 2 MiB of retention.

**How it showed.** A snapshot delivered an insert, the table lost its key, and that statement left the log. The row was deleted, and the table got a key again. The resumed snapshot ended without the delete and without an error.

**Cause.** `KeyRemovals` checked only the tables of the statements that it could still read.

**Fix.** After a resume whose start has expired, any withheld update or delete without a key fails with `POSITION_EXPIRED`. A table whose scan without a key is in progress is exempt, because that scan checks its changes.
Storing the tables in the cursor was rejected, because released clients encode each cursor again and would drop the field.

**Test.** `SnapshotKeyRemovalIT.refusesToOmitADeleteAfterTheKeysRemovalHasExpired`.

**Cost.** Such a snapshot decodes its events once more, which was not measured. It is also refused for an unscanned table that never had a key, if that has an update or delete and [DDL has set its bit](retained-snapshot-cursor-expires.md).
