# MySQL logins for services

## Problem

All services shared `tidemark_app`, which can run DDL. Another login needed the node's own account on each shard, was missing on an added
shard, and returned from a backup after it was dropped.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| The command runs `CREATE USER` on each primary | It misses shards that are down, added or restored. |
| A file in the bundles | Each change needs a copy to every host, and an old bundle restores a dropped login. |
| A second replicated state with its own polling | It repeats the merging of API keys, and doubles its requests. |
| Accounts in the [list of API keys](api-key-merging.md), and a reconciler | Chosen. A dropped account's random id joins the revoked hashes. |

A partition can give two accounts one name, but MySQL has one login per name. The lowest id wins on every shard, and `drop` removes both.

## Passwords

The log and gateways see the list, so it holds only the `caching_sha2_password` hash. That is SHA-256 crypt with a salt of 20 bytes, where the
crypt format allows 16. Letting MySQL compute it would need a temporary user, and would send it the password. `PasswordHash` computes it instead.
Gateways hold the admin key, so creating an account needs the same proof as a password rotation.

## Logins

Creating a login takes seven statements, and a failover can come between them. After the grants and before the partial revokes, a writer could
change the `mysql` schema. The login is therefore created locked, with its id as an attribute, and the last statement unlocks it and marks it
complete. Any primary can repeat the sequence. The reconciler never changes a login whose id it does not know, so adopted ones are safe.

`DROP USER` leaves open sessions with their global privileges, so each node kills them, and repeats that until it has applied the drop.

## Restore

Leaving a backup's logins to the reconciler would accept a dropped one until the shard reaches another, and forever if there is no other.
`restore` therefore removes them all before the first start. The cost is that restoring every shard at once loses the accounts, as it does the
API keys. `--password-from` creates them again without a new password for the services.
