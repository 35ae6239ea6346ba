# An in-place rebuild hid that its DDL was inexact

**Found by** an independent tester of the fixes. On 8.4.2, `ADD id INT AUTO_INCREMENT PRIMARY KEY, ALGORITHM=INPLACE` numbered the replicas' rows differently. After one kill, a replica became primary, and a read gave another row.

**Cause.** The log had one risk per statement, and that of a rebuild does not keep a copy from becoming primary.

**Fix.** The statement gets both marks. Logging only the inexact one was rejected: a repair would then copy a row loss of the primary to the replicas.

**Test.** `InPlaceRebuildIT.replicaThatNumberedRowsDifferentlyDoesNotBecomePrimary`.

**Cost.** If the copies differ, none is known to be right, so the shard refuses waits until an operator runs `repair`. [A later fix](row-numbers-block-waits.md) removed that for copies that differ only in their row numbers.
