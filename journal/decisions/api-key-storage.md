# Where service keys live

**Problem.** A key must be revocable without a restart on up to 1,000 machines, and shards share no coordinator.

| Option | Why not |
| --- | --- |
| A file that nodes reload | A revocation is only as complete as the operator's file distribution. |
| The command sends the change to every node | A node that is down misses it, and accepts the key again when it returns. |
| Signed keys that carry their tables | Creation needs no state, but revocation needs the same replicated list. |
| One shard's log holds all keys | Every other shard would depend on that shard at its start. |
| **Each shard's log holds a copy** | Chosen. |

A node applies the log before it serves, so it cannot miss a revocation. The price is that a change is not atomic across shards. Commands are
idempotent, `keys list` shows how many shards have each key, and `keys revoke` continues past an unavailable shard and then fails.

The first version answered `UNAUTHENTICATED` for any unknown key. A restarting node has not applied its log yet, so it would have given valid
keys a non-retryable error during every rolling restart. It now answers `UNAVAILABLE` for all but the built-in keys until it has caught up.

One window remains: a partitioned replica keeps answering token reads, as the design requires, and does so with the keys that it last knew.
