# A duplicate key error beside an unsafe trigger causes a failover

**Found by** the independent tester of the recovery fixes.

**How it showed.** With a trigger that creates a temporary table, `BEGIN; INSERT INTO orders VALUES (1), (1); COMMIT` killed the primary's MySQL each time.

**Cause.** MySQL logs the rolled-back row. InnoDB has nothing to commit, so the transaction ends with `COMMIT` instead of an XID event, and the capture refused it as a change of another engine.

**Fix.** If all of its tables use InnoDB, `RolledBackRows` logs it as an empty transaction. Logging the rows with a quarantine was rejected, because they would have events.

**Test.** The SQL case `only_failed_insert_with_unsafe_trigger`. **Cost.** One query per table of such a transaction.

**Open.** It is still refused above 256 KiB, because its first chunks are then in the log, and if an account statement blocks the query. A failover costs time, and the events would be wrong.
