# A kill after DISABLE KEYS led to a clone

Found by the independent tester of histories, after the reload of a dump. `ALTER TABLE ... DISABLE KEYS` has an XID but commits nothing in InnoDB. The rewind lost its GTID, and the
node took that gap for a missing commit.

Every DDL statement now has a [checkpoint](crash-marks-all-copies.md), whose recovery file restores all GTIDs up to it. A list of such statements was rejected, because it can be incomplete.

Test: `RecoveryPointIT.needsNoApplierForUnconfirmedStatement`. The cost is that of the checkpoint.
