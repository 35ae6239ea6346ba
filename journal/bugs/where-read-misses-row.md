# A `where` read omitted a row of the primary (open)

**Found by** the differential test, with seed 2304 on MySQL 8.4.2.

**Cause.** A `BEFORE UPDATE` trigger replaced the parent of its own row. The cascade deleted the row, and the update restored only its clustered record.
The table then fails `CHECK TABLE`, and `SELECT` through the index misses the row on a standalone server too.

**Not fixed.** The comparison reads through the primary key and finds the copies equal, so a quarantine would only move the reads to the wrong copy.
Reading without the index would scan the table for each read. `ALTER TABLE ... FORCE` rebuilds the index.

**Test.** `KnownRepairIssuesIT.whereReadFindsARowWhoseTriggerReplacedItsParent` is expected to fail.
