# A generated `CREATE TABLE` shifted a `TIMESTAMP` default on replicas

**Found by** the independent tester of the core (`copied_timestamp_default_shifts_on_replicas.py`).

**How it showed.** After `CREATE TABLE ... SELECT` under `time_zone = '+08:00'` and a switchover, inserts stored a time 8 hours early. With the earliest `TIMESTAMP` as the default, both appliers failed.

**Cause.** `CreateTableReader` printed the default in the node's zone, and the applier parsed it in the writer's.

**Fix.** It prints UTC, and appends `+00:00` to each nonzero default unless the statement was logged with that zone. Text in the writer's zone would be ambiguous in the hour that the end of daylight saving time repeats. Replacing the event's zone would change the stored columns of the copied rows. Only the text changes, so replicas of an earlier release get the fix from an upgraded primary.

**Test.** `GeneratedStatementsIT.keepsTimestampDefaultsInAnyTimeZone`, which also covers `LIKE` a temporary table, a generated primary key and a named zone.

**Cost.** The `ddl` event shows the offset.
