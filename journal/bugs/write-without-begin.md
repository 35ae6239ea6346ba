# A write without BEGIN causes a failover

**Found by** the independent tester of the request history.

**How it showed.** After a savepoint under `LOCK TABLES`, the session's next insert into a table that this primary had not written lost its connection, and the shard failed over.

**Cause.** MySQL logs that transaction without a table map and without `BEGIN`. The [lookup of the writer's locks](quarantine-of-all-open-tables.md) took the connection id from `BEGIN`, and threw.

**Fix.** It takes the id from `gtid_owned`, which names the owner of each waiting commit. Treating the tables as unknown was rejected, because both replicas would clone. The other lookups check for `BEGIN` first.

**Test.** The SQL case `write_without_begin_or_table_map`. **Cost.** One more query for such a transaction.
