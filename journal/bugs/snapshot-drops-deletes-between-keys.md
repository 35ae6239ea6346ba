# A snapshot dropped the deletes between two primary keys

**Found by** the independent tester of the clients. While a snapshot was disconnected, a row that its subscriber had was deleted between `DROP PRIMARY KEY` and `ADD PRIMARY KEY`. The snapshot ended without that delete, and without an error.

**Cause.** Events without a key are withheld until their table is complete. The refusal of a table that loses its key ran only if it still had none when it was scanned.

**Fix.** Each chunk is checked. The snapshot fails if it would withhold an update or delete of a table of which the subscriber may have rows, from the scan or from events.
Delivering those events was rejected, because the subscriber cannot match a row without a key against a partial copy. Refusing after every loss of a key was rejected, because the scan covers inserts.

**Limit.** A snapshot that is resumed after the `DROP PRIMARY KEY` has left the retained log has [its own fix](snapshot-misses-expired-key-removal.md).

**Tests.** `SnapshotKeyRemovalIT.refusesToOmitADeleteBetweenTwoKeys` and `continuesAfterChangesWithoutAKeyThatTheScanCovers`.

**Cost.** Not measured. A resume reads the log's DDL since the snapshot's start. Each chunk decodes its events once more for each incomplete table that DDL has redefined.
