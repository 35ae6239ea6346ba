# A resumed snapshot omitted and repeated keyless rows with a virtual column

**Found by** the independent tester of the clients, with `DATE(created_at)`, a writer outside UTC, and deletes before the resume. After an insert the resume failed with `INTERNAL`.

**Cause.** The cursor counts rows in the order of their hashes, and a resume undoes the log with its row images. Those have the writer's virtual values, and so other hashes than the selected rows.

**Fix.** If a virtual column can depend on the session, rows are hashed and compared by their stored columns. The cursor records that, in a form that an earlier release refuses.
Doing so for all virtual columns was rejected, because it changes cursors that are right. Computing the images' values in MySQL would need a query per change.

**Test.** `SnapshotIT.resumesATableWithoutAKeyWhoseLogHasOtherVirtualValues`.

**Cost.** Inside such a table, a new cursor needs an upgraded node, and a cursor of an earlier release fails with `INVALID_REQUEST` if the table has changed. The undone part of the log is read twice.
A row that is restored from the log has the writer's virtual values, as its following event does.
