# One shard's oversized record fails the whole Kafka task

**Found by** a tester in the code, and reproduced by a developer. **Open.**

**Symptom.** A row of 2 MB in one of two shards fails their task with `RecordTooLargeException`.

**Cause.** The worker's producer refuses the record after `poll` has returned, and the worker then fails the task.

**Why it is open.** The task cannot predict the size, because transformations and converters run after it, and the limits belong to the producer and the topic. An estimate would
stop shards whose records fit. Only `errors.tolerance=all` keeps the task running, and that drops the record. No fix was written.

**Test.** Expected failure: `KafkaConnectIT.oversizedRecordStopsOnlyItsShard`.
