# A switchover killed MySQL during a long statement

**Found by** the independent tester of failover.

**Symptom and cause.** Offline mode aborted a long `UPDATE`, but its rollback blocked `super_read_only` for more than the 750 ms
that the node allowed. The node took that for a failure and killed MySQL. A lost term had the same effect.

**Fix.** `AwaitingWriters` watches the killed sessions. It keeps the leadership while one commits, for up to `role.mysql_restart_timeout`.
Once they only roll back, it lets the successor start, and steps down when they have ended, or kills MySQL after an hour.

**Rejected.** A longer timeout would block the role thread and stop writes for the whole rollback. Repeating `SET GLOBAL` would leave
one waiting session for each attempt.

**Test.** `NeedlessRecoveryIT.switchoverLetsALongStatementRollBack`. The wait for a long commit has no test.

**Cost.** The former primary does not serve during the rollback.
