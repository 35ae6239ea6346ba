# A repair after a known cause overwrites unrelated right rows (open)

**Found by** reading `CopyTrust`, and reproduced.

**How it showed.** The primary lost a row outside the log. Before a comparison found that, inexact DDL quarantined the table, and its repair deleted the row on both replicas.

**Cause.** After a cause in the log, the primary counts as right for the whole table.

**Not fixed.** Limiting that to the cause's keys is impossible, because the log lacks them: a delete that MySQL omits under `LOCK TABLES` leaves the same three copies, and there the primary is right.
Leaving every such key undecided would need an operator after each of those statements. The overwritten rows are saved.

**Test.** `KnownRepairIssuesIT.repairOfAKnownCauseKeepsARowThatThePrimaryLostEarlier` is expected to fail.
