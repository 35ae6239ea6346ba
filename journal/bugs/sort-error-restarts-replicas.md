# One `ALTER TABLE` made both replicas restart MySQL indefinitely

**Found by** the independent tester of the core: `core/sort_error_restarts_replicas_forever.py`.

**Symptom.** A session raised `sort_buffer_size` and ran `ALTER TABLE ... ORDER BY` on texts of 300 KB. Neither replica served again.

**Cause.** MySQL does not log that variable, so the applier failed with error 1038. `ApplierMonitor` counted it as a temporary lack of memory, for which a node only restarts MySQL.

**Fix.** It is an error of the statement. The applier runs that statement again with a buffer of up to 1 GiB, by the mechanism that already existed for `old_alter_table`.
If that fails too, the replica quarantines the table and is cloned. The first attempt changed only the classification, which cloned both replicas every time.

The other resource errors depend on the disk, the buffer pool or concurrent sessions, and not on the writer's variables. They were not tried.

**Test.** `sql-cases/alter_with_large_sort_buffer.sql`.

**Cost.** A connection that opens on the replica just as the applier restarts gets that buffer limit too.
