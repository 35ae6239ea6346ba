# A snapshot decoded large rows that it did not need

**Found by** the independent tester of the clients. An oversized row of another table ended a resumed snapshot with `INTERNAL`, and snapshots beside updates of a 32 MiB row exhausted a heap of 256 MiB.

**Cause.** `LogWindows` decoded both images of each row in a chunk's window, outside the memory budget. No heap dump confirmed that as the cause of the exhaustion.

**Fix.** It skips the large objects of large rows, and keeps their keys and cascades. Only the changes that a keyless scan undoes in its own table are decoded whole.
Skipping the transactions of other tables was rejected, because the scanned table's rows would still be decoded.

**Test.** `LargeTransactionIT.resumesASnapshotBesideAnOversizedRowOfAnotherTable`. Only a script shows the exhaustion, which depends on timing.

**Cost.** A keyless scan decodes the transactions that it undoes once more.
