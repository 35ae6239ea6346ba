# One kill during DDL left a shard without a primary

Found by the independent tester of the failover fixes; [refusing to promote marked copies](quarantined-copy-becomes-primary.md) introduced it. A primary was killed
while `CREATE TABLE ... SELECT` waited for its acknowledgment. The statement was in the log, so all three copies applied it and quarantined the table. None could become
primary, although no client had seen a result.

InnoDB flushes its log at a DDL commit, whatever `innodb_flush_log_at_trx_commit` is. So DDL that a former primary has in its binlog and lacks after its rewind was never
confirmed. That node now applies it without a mark, becomes primary, and repairs the others.

| Rejected option | Why |
| --- | --- |
| Take any missing DDL with the server's own UUID | An old disk lacks confirmed DDL too. Its binlog does not have it |
| The same for row transactions | They are confirmed before the flush |

Test: `UnconfirmedDdlIT`. Cost: a rewind reads the last binlog file, of up to 128 MiB. The proof is kept only in memory, so a second crash before the statement is applied,
or a power loss that truncates the binlog, still needs the operator.

[A checkpoint of prepared transactions](crash-marks-all-copies.md) later replaced this fix and its costs.
