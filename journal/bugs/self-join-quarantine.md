# A self-join update quarantined its table

Found by the independent tester of the failover fixes. A statement that writes one table through two aliases made both replicas refuse its reads, and blocked a failover until the comparison.

MySQL logs one table map for each alias. A statement whose rows it discards under `LOCK TABLES` [leaves the same events](../decisions/transaction-rewriter.md), so no rule on the log can tell them apart.

The writer still waits when the capture reads those maps. If all its metadata locks on tables are of the types that DML takes, it did not use `LOCK TABLES` in this transaction, and
the capture omits the repeated maps. A new attribute was rejected: nodes of earlier releases would number the events differently, and a large transaction is decoded before its attributes arrive.

Tests: the SQL cases `self_join_update`, `lock_tables_ended_by_begin` and `lock_tables_ended_by_unlock`.

Cost: one query of the performance schema for each such transaction. It is still quarantined under `LOCK TABLES`, with `binlog_transaction_compression`, or if MySQL does not list the writer's locks.
