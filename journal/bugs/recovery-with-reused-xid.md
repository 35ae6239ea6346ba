# Crash recovery confused two transactions with one xid

Found by the independent tester of [the checkpoint](crash-marks-all-copies.md), which introduced it. A client reused the xid of a checkpointed `XA COMMIT ONE PHASE`. After a kill, the former
primary committed the second transaction, which was in no log, and served its rows. If the binlog showed the reuse, the node dropped the whole checkpoint instead, and all three copies were marked.

MySQL's recovery matches by xid alone, and InnoDB's prepare can be durable before any of its events, so no scan of the binlog can decide which transaction is prepared.

The recovery file now keeps such an xid prepared and omits its GTID. After the start, a missing GTID shows that the first transaction has not committed, so the node commits it. Otherwise
a prepared transaction is the later one, which the node discards like its other XA transactions. Never committing one-phase transactions was rejected, because it loses their exact result.

Tests: `RecoveryPointIT.rollsBackTransactionThatReusesAnXid` and `keepsOnePhaseCommitWhoseXidIsReused`. Cost: one more small file during a recovery.
