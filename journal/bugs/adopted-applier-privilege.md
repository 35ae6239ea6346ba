# `adopt` kept the privilege to choose GTIDs

**Found by** the independent tester of the operator's tools (`adopted_applier_account_makes_replica_skip_write.py`).

**How it showed.** An adopted account with only `REPLICATION_APPLIER` committed an empty transaction on a replica under the primary's next GTID. The replica skipped that write, and answered its token without the row.

**Cause.** That privilege allows `SET gtid_next`, and was not among the reserved ones.

**Fix.** It is reserved. Shards that were adopted earlier need a `REVOKE`, which the changelog names.

**Test.** `AdoptionIT.preflightNamesEachObstacleAndChangesNothing`.
