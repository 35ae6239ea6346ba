# A failed statement's trigger makes MySQL log other rows than it keeps

**Found by** the earlier random tests of plain MySQL; admitted as X2 and X3.

**How it showed.** A trigger or function creates or drops a temporary table, its statement fails, and the transaction commits. Token reads on all three nodes returned
the rolled-back rows, and the keys then waited for an operator. With `ROLLBACK TO` in the trigger, reads missed rows that the primary kept.

**Cause.** On plain 9.3.0 the failed statement's events look like any other's, with a table map and `STMT_END`. In the second case it has no events.

**Fix.** `FailedStatementDetector` keeps the programs that `check` names. If there are any, it reads the waiting writers' metadata locks, which name their functions and written tables.
A transaction that used such a program is marked if its session's `Handler_rollback` has changed since the previous lookup. No cache takes the rows of a marked transaction.

| Rejected | Reason |
| --- | --- |
| Quarantine every write of the table | A busy table would never have a failover target |
| Refuse the trigger | MySQL has no hook that gives an SQL error, so each refusal is a failover |
| Count failed statements in the performance schema | It is exact, but needs statement instruments on every shard from its start |
| Send a `cascade` without values instead of the row events | The counter names no statement, so the transaction's saved rows would lose their events too |

**Test.** `DefectQuarantineIT`: a trigger through a procedure, a function, `ROLLBACK TO` with and without XA, and writes that must cause no quarantine.

**Cost.** Only on a shard with such a program: one query per group commit, and one per transaction that uses it; neither was timed. An explicit `ROLLBACK` counts too,
so sessions that roll back all the time keep those tables quarantined. A session with fewer than 100 statements stays suspect after a rollback, because a pool's reset clears the counters.

**Open.**

- The rolled-back rows have events, which the repair then reverses (`KnownIssuesIT.sendsNoEventOfARowThatAFailedInsertRolledBack`).
- If the failed statement is the transaction's only write, the `ROLLBACK TO` case [logs nothing](mysql-defects-without-a-cure.md). The other case is logged as an [empty transaction](rolled-back-rows-cause-failover.md).
- A reset session that reaches its former rollback count and statement count between two lookups is missed. So is a new program while DDL blocks its read.
