# A replica on a copy of its primary's data directory skipped writes

**Found by** the independent tester of the operator's tools: `operations/copied_data_directory_skips_write.py`.

**Symptom.** A lost disk was replaced by a copy of a stopped peer's. After `OPTIMIZE TABLE` on that replica, it confirmed waits without three
acknowledged rows, and became primary without them.

**Cause.** The copy included `auto.cnf`, so both servers had one `server_uuid`. The statement took the primary's next GTID, and the applier skipped the
transaction that the log then had under it.

**Fix.** A server's UUID ends with its `server_id`, which differs among a shard's nodes. Before each start, the node replaces any other UUID by a new random one.

| Rejected option | Reason |
| --- | --- |
| A new UUID at every start | GTID sets would grow with each restart of a later primary |
| A UUID derived only from the node's id | Two clusters, or a shard and its restore, would share GTIDs |
| A file that names the owner of `auto.cnf` | Two files cannot be replaced atomically |

**Test.** `ReturningNodeIT.copyOfThePrimarysDiskSkipsNoWriteAfterAMaintenanceStatement`.

**Cost.** A server's UUID changes once at the upgrade, unless it happens to have that ending, so a shard's GTID set gains up to three entries. Tokens do not contain it.
