# A crash during a rename across databases caused a clone

**Found by** the independent tester of the core. Beside a quarantine, the clone replaced the only exact copy, and the shard had no primary.

**Cause.** InnoDB warns of the moved file before its recovery of DDL moves it back, and the node took that warning for damage.

**Fix.** A missing tablespace counts as damage only if the next start reports it again.

**Test.** `NeedlessRecoveryIT.killDuringARenameAcrossDatabasesCausesNoClone`.

**Cost.** One more start of MySQL in both cases.
