# DDL beside a restored XA transaction crashed MySQL

**Found by** the independent tester of the core. After a switchover beside a prepared cascading delete, `ALTER TABLE` of the child failed an assertion of InnoDB, and `TRUNCATE` did not wait.

**Cause.** A `BINLOG` statement takes no metadata lock on the tables of its checks and cascades.

**Fix.** The restored transaction first locks the metadata of all tables that foreign keys connect to its own.
The lock is a read lock: a write lock failed every promotion if a parent was in a `READ ONLY` database, as the tester of this fix found.

**Test.** `XaTranslatorIT.restoredCascadeBlocksDdlOfItsChildTable`.

**Cost.** DDL of a connected table that the original had not locked also waits for the transaction.
