# A new primary repeated an XA transaction with another result

**Found by** a lead from reading the code, and reproduced. An XA transaction had prepared a cascading delete, and a second writer committed a child row with `foreign_key_checks=0`.
After a switchover, the new primary prepared the delete again, and its commit removed that acknowledged row from all copies.

**Cause.** A replica evaluates an XA transaction's quarantine causes at its commit. A promotion runs the rows earlier, and evaluated none.

**Fix.** A promotion evaluates them, and quarantines the tables instead of preparing the transaction. A switchover waits for the transaction's end, and fails after its timeout.
Marking replicas at each prepare would not cover a later unchecked write, and would refuse reads of rows that are right.

**Test.** `QuarantineIT.inexactXaTransactionIsPreparedAgainOnlyAtAnOperatorsCommand`.

**Cost.** A former primary discards its prepared transactions, so a failover or a stop of all nodes beside such a transaction needs `force-promote`. So does one that is prepared in the
milliseconds between a switchover's check and the end of writes, and a cascading one that is older than the retained log. A switchover also refuses a cascading one that is more than 20,000 transactions old.
