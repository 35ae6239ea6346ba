# A maintenance statement on a replica without a primary led to a clone

**Found by** reading the code.

**How it showed.** A replica gives `REPAIR TABLE` a GTID of its own. If MySQL restarted before a primary had logged that GTID, the node needed a clone. With both
replicas in that state and no primary, neither would find a donor.

**Cause.** The node removed such GTIDs at a start only if its visibility tracker had caused the restart, and not after a failed promotion or a kill.

**Fix.** Every start removes them, and the flag is gone. Setting the flag in more places would not survive the end of the node.

**Test.** `ReturningNodeIT.needsNoCloneAfterMaintenanceStatementWithoutPrimary`.

**Cost.** Each start reads the beginning of the last binlog file. A clean shutdown stores the GTID in MySQL's table, so that case is not covered.
