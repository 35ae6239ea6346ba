# Recurring quarantines block `switchover` (open)

**Found by** the `sql` fault profile.

**Cause.** Each cause marks the replicas again before the previous repair has lifted their marks, and a marked copy must not become primary.

**Not fixed.** The refusal is retryable and loses nothing. Only stopping the writers ends it. SIGTERM to the primary does that, because it has to stop anyway;
`switchover` promises a short pause, and so does not disconnect users for the length of a repair.

**Test.** `KnownRepairIssuesIT.switchesOverWhileQuarantinesRecur` is expected to fail.
