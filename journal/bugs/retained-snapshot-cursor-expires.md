# A retained snapshot cursor expired at a keyless table

**Found by** the independent tester of the clients. A snapshot outlasted the retention, resumed once, and got `POSITION_EXPIRED` at a table that had never had a key.

**Cause.** `KeyRemovals` searches the log from the snapshot's start for statements that can have removed a key, and the cursor kept nothing of earlier searches.

**Fix.** The cursor ends with a mask of 61 bits, in which each table of such a statement sets the bit of its name's hash. After the start has expired, only tables with a set bit are refused.
A list of names was rejected, because it has no bound. A cursor without the mask, as an earlier node or Java client encodes it, counts as having all bits.

**Test.** `SnapshotKeyRemovalIT.deliversAKeylessTableAfterTheStartHasExpired`.

**Cost.** One more integer in a cursor. A keyless table is still refused if DDL during the snapshot has redefined or renamed it, or a subscribed table with the same bit.
