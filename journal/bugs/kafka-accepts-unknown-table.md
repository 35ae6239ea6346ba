# A Kafka snapshot accepts a misspelled table

**Found by** a tester in the code, and reproduced by a developer with a task outside a worker. **Open.**

**Symptom.** A new task with `tables=shop.ordres` starts without `UNKNOWN_TABLE`.

**Cause.** It subscribes to each shard alone, and one shard need not have every table.

**Why it is open.** A call of `checkTables` while no shard has an offset was drafted, and not tested. It would also fail a new connector that names a future table, which
80b3936 accepts, and the connector has no counterpart of `require_tables`.

**Test.** Expected failure: `UnknownTableIT.refusesAMisspelledTableInKafka`.
