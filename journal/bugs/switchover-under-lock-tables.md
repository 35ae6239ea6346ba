# A switchover killed MySQL during a large transaction under `LOCK TABLES`

**Found by** the independent tester of the core (`switchover_kills_mysql_during_locked_load.py`).

**How it showed.** An idle session had inserted a million rows under `LOCK TABLES`, as the reload of a dump does. `switchover` succeeded, but killed the former primary's MySQL.

**Cause.** The disconnected session left the process list before its rollback, and kept its locks. The node saw no writer, and `SET GLOBAL super_read_only` timed out.

**Fix.** A global metadata lock whose owner is not in the process list counts as a rollback. `INNODB_TRX` was rejected, because MySQL does not refresh it while it is polled
more than ten times a second.

**Test.** `NeedlessRecoveryIT.switchoverLetsATransactionUnderLockTablesRollBack`. The fix has no cost.
