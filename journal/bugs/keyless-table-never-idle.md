# A snapshot could not start a table without a key that was never idle

**Found by** code review, and shown with a real MySQL server and a feed that stays one transaction ahead of it.

**Cause.** Such a table needs a read view at an exact position. The scanner only retried until a window had no change of the table.

**Fix.** After 20 attempts it holds the feed, as a comparison does, for 4 ms and then twice as long each time: up to 2 s on a replica and 64 ms on a primary.
It never replaces a comparison's hold. A table lock was rejected because snapshots take none, and the position cannot be inferred from rows without a key.

**Test.** `SnapshotScannerIT.scansATableWithoutAKeyThatIsNeverIdle`.

**Cost.** On a primary, commits wait during a hold. Snapshots normally run on replicas.
