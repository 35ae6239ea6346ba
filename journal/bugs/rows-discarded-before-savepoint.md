# Replicas lacked rows that MySQL discarded before a savepoint

Found by the differential test (seed 2, on MySQL 8.4.2 and 9.3.0) after its checks had been made strict. Under `LOCK TABLES`, a statement logged some of its rows
and left the last event pending. A failing statement discarded that event. A savepoint, a rollback to it and one more write then gave a transaction that looked complete.

Only table maps without any rows before a savepoint counted as malformed. Now any unfinished statement before one does, and its tables are quarantined. The same
events also result if nothing failed, because the savepoint logs the pending rows without ending their statement, so no narrower rule exists.

Tests: the SQL case `lock_tables_partial_rows_before_savepoint`, and `DifferentialIT`. Cost: the harmless form now gives a quarantine and a `cascade` event, which
the case `lock_tables_savepoint` expects.
