# Subscriptions that name an unknown table

A misspelled table gave a stream of heartbeats, and a snapshot that ended without rows, which a consumer takes for an empty table.

| Option | Result |
| --- | --- |
| Each node refuses a table that it lacks | Not built. It breaks a table that only some shards have, the replay of a dropped table, and a reconnect during a swap |
| The client asks every subscribed shard once, before the streams open | Chosen. A read of no keys already answers the question, also through a gateway, so the wire protocol is unchanged |

The read uses the token of a subscription from `latest`, so that a replica whose applier lags waits instead of denying a new table. A
refusal is repeated after a second, because a replica learns of a commit after its writer. A shard that does not answer prevents a refusal.

Waiting for a future table from `latest` is documented, so only a new snapshot and `tail` check by default. A consumer group only warns,
because its offsets can precede a `DROP TABLE`. A Kafka Connect task does not check, because it has only some shards.
