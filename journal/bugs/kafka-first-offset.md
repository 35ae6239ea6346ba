# A Kafka worker's crash before its first offset flush lost deletes

**Found by** the independent tester of the connectors.

**How it showed.** A new connector sent its snapshot, and the worker was killed within its first flush interval. Rows were deleted, and the restarted task took a new snapshot. Those rows
kept an `r` record as their last. With `no_data`, the changes between the two starts were skipped after earlier ones had been sent.

**Cause.** The task sent rows before any offset of their shard was durable.

**Fix.** A shard without an offset sends its first heartbeat, which carries the start, and waits until the offset reader returns a position. Each shard has its own subscription, so a waiting one
delays no other and buffers no more than its flow control allows.

The classes of Kafka 4.4's runtime show that the offset reader reads the backing store and not pending offsets, that a task cannot request a flush, and that a dropped record
reaches `commitRecord` without metadata and stores no offset. A shard whose first heartbeat is dropped therefore fails instead of waiting forever.

Rejected: waiting for `commitRecord`, which confirms the record and not its offset. Storing the start in a consumer group, which would outlive an operator's reset of the connector's offsets.

An exception of another class than `ConnectException` during conversion used to fail the whole task, and now fails its shard.

**Tests.** `RecordPollerTest.shardSendsNoRowBeforeItsStartIsStored`, `shardFailsIfTheRecordOfItsStartIsDropped` and `unexpectedConversionErrorFailsOnlyItsShard`.

**Cost.** A new shard's first rows wait for one offset flush, 60 s by default. Stored offsets are unchanged.
