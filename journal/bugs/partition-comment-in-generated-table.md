# A partition comment in `CREATE TABLE ... SELECT` stopped both appliers

**Found by** an independent tester of the reads (`ddl_text_escapes_replica_safeguards.py`).

**How it showed.** A partition's comment had a line that starts with `)`. Both replicas failed with error 1778, and were cloned.

**Cause.** `CreateTableReader` put `START TRANSACTION` after the last line that starts with `)`. `SHOW CREATE TABLE` does not escape line breaks in partition comments or in names.

**Fix.** It uses the first such line outside quotes. The first line of all would be wrong for a column name with that text.

**Test.** A case of `GeneratedStatementsIT.correctsAGeneratedCreateTable` has both. The fix has no cost.
