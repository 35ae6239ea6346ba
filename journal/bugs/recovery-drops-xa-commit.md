# Crash recovery dropped a confirmed `XA COMMIT`

**Found by** the independent tester of the core. [The checkpoint](crash-marks-all-copies.md) introduced it.

**How it showed.** Two commits with different `formatID`s overlapped, and MySQL was killed. The former primary then served, and could lead, without one of the rows.

**Cause.** MySQL's recovery cannot order such xids, and confuses those that are equal up to a zero byte. It missed the commit in the recovery file, but recorded its GTID.

**Fix.** The file resolves no XA transaction and omits the commits' GTIDs. The node commits each one that `XA RECOVER` lists, and only then adds its GTID. One that MySQL has rolled back
stays missing, so the applier supplies it, or a clone if later commits exist. A file of intents detects a second crash between a commit and its GTID, which also causes a clone.

**Tests.** In `RecoveryPointIT`: `neverRecordsGtidOfXaCommitThatRecoveryRolledBack`, `distinguishesBinaryXids`, `doesNotRepeatDurableXaCommit` and `requiresCloneAfterCrashBetweenXaCommitAndItsGtid`.

**Cost.** If such a clone replaces the only exact copy, its data is preserved and the shard needs `force-promote`. The independent tester of the fix reproduced that with one kill,
and equal `formatID`s passed. No cure was built, because MySQL rolls back before the node can connect. Expected failure: `recoversXaCommitsWithDifferentFormatIds`.
