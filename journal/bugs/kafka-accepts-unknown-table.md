# A Kafka snapshot accepts a misspelled table

**Found by** a tester in the code, and reproduced by a developer with a task outside a worker.

**Symptom.** A new task with `tables=shop.ordres` starts without `UNKNOWN_TABLE`.

**Cause.** It subscribes to each shard alone, and one shard need not have every table.

**Fix.** A task asks all shards for the tables that no stored offset covers, so a table that was dropped later fails no restart. `require.tables=false` waits for a future table.

**Test.** `UnknownTableIT.refusesAMisspelledTableInKafka`.
