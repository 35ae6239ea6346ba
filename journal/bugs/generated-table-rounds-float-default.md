# A generated `CREATE TABLE` rounds a `FLOAT` default (open)

**Found by** the independent tester of the core: `core/copied_float_default_is_rounded_on_replicas.py`.

**Symptom.** After `CREATE TABLE ... (amount FLOAT DEFAULT 9999.999) SELECT` and a switchover, inserts stored 10000. `check` had passed.

**Cause.** `SHOW CREATE TABLE` and `information_schema` print six digits, and the replicas create the table from that text.

**Not built.** The exact value can be read from a temporary copy of the column, as `CreateTableReader` does for rare labels. That second query does not precede the
writer's next DDL, as `SHOW CREATE TABLE` does. Any printed value can be a rounded one, so every table with a `FLOAT` default would risk its whole correction.

**Test.** Expected failure: `GeneratedStatementsIT.keepsTheSeventhDigitOfAFloatDefault`.
