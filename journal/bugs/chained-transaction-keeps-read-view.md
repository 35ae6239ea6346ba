# `completion_type: CHAIN` made token reads stale

**Found by** the independent tester of the operator's tools. With that option, 27 of 30 reads gave `null` for an existing row.

**Cause.** The `COMMIT` of a read began another transaction, whose read view the pooled connection kept.

**Fix.** Every connection of a `MysqlEndpoint` sets `completion_type`, which also covers the comparison and the reconciliation of errant GTIDs.
Refusing the option was rejected, because applications may depend on it.

**Test.** `ReadTransactionIT.leavesNoReadViewIfTheServerChainsTransactions`.

**Cost.** One more statement per new connection.
