# A pooled connection could keep an old read view

**Found by** code review; it was not reproduced on a running cluster. If the `COMMIT` of a read failed without closing its connection, as a cancelled one
does, the pool passed on the open transaction, and later reads would have seen its old state.

**Fix.** `ReadTransaction` aborts the connection when starting or committing fails, and table descriptions use that class too. A `ROLLBACK` was rejected,
because it can fail in the same way.

**Test.** `ReadTransactionIT`. The cost is one new connection per such failure.
