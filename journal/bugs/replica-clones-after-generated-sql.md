# Four generated programs restarted a replica's MySQL

Found by an independent tester with random SQL on MySQL 9.3.0. Each program was run once more on one cluster, and two of them repeated it. Both caused a clone,
and the tables were quarantined until then.

| Trigger | Cause | State |
| --- | --- | --- |
| `CREATE TABLE ... ROW_FORMAT = COMPRESSED SELECT` | The exact definition kept `START TRANSACTION` only if that ended a line of the logged text. Without it, the applier fails with error 1778 | Fixed by searching the statement's tokens. Test: the SQL case `create_select_row_format` |
| A write to a quarantined table with an explicit `FTS_DOC_ID` column | InnoDB refuses the upsert of a used document id with error 182 | Fixed by applying such a table's writes as logged: `QuarantineIT.writeToAQuarantinedTableWithAnExplicitFtsDocIdCausesNoClone`. The repair of a row that does differ still needs a clone, because no statement can insert a used id |
| The other two | Not repeated | Unexplained |
