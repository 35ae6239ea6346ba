# A replica computes a stored column without the writer's variable

**Found by** the earlier experiments with expressions; admitted as X9.

**How it showed.** After `SET div_precision_increment = 15`, a replica's read of an indexed `id / 3` differed from the event.

**Cause.** The applier computes indexed stored columns again, and the binlog lacks four of the variables. It cannot address every row of a keyless table either.

**Fix.** The catalog lists the variables that those columns use. A writer that has changed one of them quarantines the tables, so the primary answers until the copies are compared.
Looking at all variables was rejected, because a locale would then quarantine a table with only a division.
The independent tester of the recovery fixes found that a `SET_VAR` hint escaped this. The hints of the committing statement now count too.

**Test.** `DefectQuarantineIT.readsTheWritersValueOfAnIndexedColumn`.

**Cost.** Three queries per write of such a table. A real difference still needs a clone, and a busy writer with its own value keeps the table quarantined. The catalog has a new optional field.

**Open.** Division takes its precision from the session that opened the table. On plain 8.4.2 and 9.3.0, a session with the default stored 15 digits after a session with 15 had opened it.
That can be any reader, and MySQL does not show which (`KnownIssuesIT.readsAnIndexedColumnOfATableOpenedWithAnotherPrecision`). Nor does it show a value, including `sql_mode`, that is restored before the commit.
The same holds for the hint of an earlier statement (`KnownIssuesIT.readsAnIndexedColumnThatAHintChangedBeforeTheLastStatement`), or one after the first 1,024 characters. The schema alone would quarantine
every write of such a table, and `binlog_rows_query_log_events` would add the text of every statement to every shard's binlog.
`--maximum-div-precision-increment` would change the results of applications' queries, and `sql_mode` has no such option.
