# A snapshot that resumed after a fork omitted rows

**Found by** the independent tester of the clients. A replica scanned a chunk beside an `UPDATE`, the consumer stopped before its events, and a recovery lost that `UPDATE`. The resumed snapshot ended without its rows.

**Cause.** `ChunkReconciler` drops a row that a later event carries. The cursor records that as `minEndPosition`, but only its token was checked against the lineage.

**Fix.** A resumed scan waits until `minEndPosition` is committed in the history of its token. If that history ends earlier, the keyed tables so far are scanned again, because the cursor does not name the affected ones.
An empty chunk ends at each fork, so that a token before it is not paired with a position after it. Always answering `INVALID_TOKEN` was rejected, because tokens up to a fork stay valid.

**Test.** `SnapshotScannerIT.endsOnlyAfterADroppedRowOrTheEventThatReplacesIt`.

**Cost.** Such a resume repeats those tables. It fails with `INVALID_TOKEN` if DDL has since named a table that the scan has reached.
