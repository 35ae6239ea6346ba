# Merging API keys between shards

## Problem

Only `keys create` and `keys revoke` wrote a shard's keys. A restored or added shard therefore had none, answered `UNAUTHENTICATED`, and
stopped every consumer of all shards. Both commands also failed while any shard was down.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Shard 0 owns the keys | Its restore loses them all, and its outage blocks every change. |
| Keys in backups | A restore brings back revoked keys, and an added shard has no backup. |
| A version number per name | Two shards can assign the same number while they are apart. |
| A majority of shards decides | A cluster of two shards has no majority with one down. |
| Keys and revoked hashes as two growing sets | Chosen. A hash is random and never reused, so merging needs no order and no clock. |

The cost is one hash per revoked key forever, and that a partition can give two keys one name. `revoke` removes both.

## When a key is unknown

The first design stored a flag "has synchronized once" in the log. It fails for a shard that was merely down during `keys create`, and for two
restored shards that synchronize with each other. A key can exist on any single shard, so a node now rejects an unknown key only while its last
poll of every shard succeeded, and for 3 s after that round. `keys create` waits those 3 s if it missed a shard. As a result, a mistyped key
gets 503 instead of 401 while a shard is down. Known and revoked keys are unaffected.

## Traffic

Polling all shards every second would be 6,768 requests/s in a fleet of 48 shards. A node polls one shard per second in turn, plus those that have not answered,
and sends a digest, so that the usual response is empty.

## Rolling upgrade

Until all three nodes of a shard have `KEY_MERGES`, the shard commits no merge and records no revoked hash, because its nodes would reach different
states. `keys revoke` then still fails if it misses a shard, and gateways still reject a key that such a shard lacks.
