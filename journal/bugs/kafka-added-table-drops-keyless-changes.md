# Adding a table to a Kafka connector dropped the changes of a keyless table

**Found by** the independent tester of the clients (`kafka_added_table_drops_keyless_changes.py`).

**How it showed.** With `added.tables.mode=snapshot`, a connector resumed with one more table. The pending changes of a table without a primary key that it
already streamed never had a record, and the task stayed `RUNNING`.

**Cause.** The connector starts a snapshot of all tables after its offset. A snapshot omits a keyless table's changes until its scan, and cannot know which tables the subscriber has.

**Fix.** During that snapshot, `KeylessChangeMerger` restores those changes from a second subscription, in token order. The offset advances only when both
subscriptions have passed it, and has the earlier tables in `streamed_tables`, so a restart continues the merge. The protocol and the cursors are unchanged.

**Test.** `AddedTablesIT.sendsChangesOfAStreamedKeylessTableAcrossARestartInsideTheSnapshot` and `KeylessChangeMergerTest`.

**Cost.** Until that snapshot ends, each shard reads the log twice, and a batch can wait up to a second for the other subscription's heartbeat. If `tables`
grows inside a snapshot, all earlier tables count as streamed, so an unscanned keyless one gets its changes as well as its rows.

**Groups**, from the code. `set-tables` starts no snapshot. A reset to `snapshot` omits a keyless table's backlog in the same way. That is unchanged: the manual
tells operators to clear that table in the sink, so the backlog would duplicate rows there. The manual now names the omission.
