# A `DEFAULT` expression gave each copy other values

Found by the independent tester of the core: `ADD COLUMN ... DEFAULT (PS_CURRENT_THREAD_ID())` differed on each copy without a quarantine.

The capture trusted every expression that MySQL accepts for replication. It now trusts a `DEFAULT` in `ALTER TABLE` only if all of its functions are on a list
of reproducible ones. A list of unsafe functions was rejected, because each MySQL release adds functions. The next tester got past the first version with a quoted name, which now counts as unknown.

Tests: the SQL case `default_of_thread_id` and `TableAlterationTest`. Cost: one comparison after such DDL with a harmless function that the list lacks.
