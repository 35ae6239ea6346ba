# A duplicate key error beside an unsafe trigger causes a failover

**Found by** the independent tester of the recovery fixes.

**How it showed.** With a trigger that creates a temporary table, `BEGIN; INSERT INTO orders VALUES (1), (1); COMMIT` killed the primary's MySQL each time.

**Cause.** MySQL logs the rolled-back row. InnoDB has nothing to commit, so the transaction ends with `COMMIT` instead of an XID event, and the capture refused it as a change of another engine.

**Fix.** If all of its tables use InnoDB, `RolledBackRows` logs it as an empty transaction. Logging the rows with a quarantine was rejected, because they would have events.
Above 256 KiB its first chunks are already in the log. That was at first refused, needlessly: in every release, a complete transaction voids them.

**Test.** The SQL cases `only_failed_insert_with_unsafe_trigger` and `large_failed_insert_with_unsafe_trigger`. **Cost.** One query per table of such a transaction.

**Open,** without a test. It is still refused if an account statement blocks the query, because dropping another engine's rows would lose them.
