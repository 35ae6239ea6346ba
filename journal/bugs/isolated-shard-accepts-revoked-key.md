# An isolated shard accepts a revoked key or a dropped login (open)

**Found by** the review of the manual's exceptions (X48).

**How it shows.** A shard misses `keys revoke` or `accounts drop`, and then reaches no other shard. It accepts the credential until it does.

**Why no fix keeps the shards independent.** The shard sees the same in two runs: the others are cut off and have revoked the key, or they are down and have
not. It must refuse in the first. In the second, a failure of other shards must not stop its events, reads or writes (B6 and W4 of [the promises](../promises.md)).

| Rejected option | Reason |
| --- | --- |
| Refuse service credentials after 30 s without another shard | The loss of one of two shards would stop the other. Two shards that are isolated together would still accept the key. |
| Refuse them without a majority of the shards | It bounds the time, but half of the shards then stop the rest, and a revocation needs a majority. |
| Keys that expire | Their renewal is the same dependency. |

The commands name each shard that they missed, and a restart of that shard does not help: the operator must restore its connection or stop it.
No saved write is lost and no answer is wrong.

**Test.** Expected failure: `AddedShardIT.isolatedShardRefusesARevokedKey`.
