# Leads that did not lead to a fix

| Lead | What was tried | Verdict |
| --- | --- | --- |
| A large row is uncounted after its hand-off of 500 ms, so the heap may run out | `reads/large_rows_beside_pauses.py`: 120 pauses of 0.6 s, rows of 32 MiB and a heap of 256 MiB. It got 21 rows, 25 events and 247 retryable refusals | Not reproduced |
| A large prepared XA transaction blocks a promotion without a timeout | Read the code | Not a bug: every node would have to prepare it, so a timeout could only repeat the work |
| Keys that are equal in two partitions may break a repair or the cache | Damaged and read such keys on a cluster | Not reproduced. [The comparison skipped rows](comparison-skips-equal-keys.md), which is fixed |
| An overdue one-time event is disabled without running | Read the code | Not a bug: the promise is at most once, and MySQL does not log that it ran |
| `ReleaseArchiveIT` once lost its leader while the only follower was starting, at a load average near 70 | `failover/starting_follower_costs_leadership.py`: eight restarts each, on four cores of a busy machine. The longest commit took 81 ms on 80b3936 and 94 ms now | Not reproduced, and a start shows no stall of its own. A leader now also [waits for its follower's MySQL](only-copy-confirms-writes.md) before it takes a write |
| Clients took 5.84 s to fall back from killed gateways | Read the code | It concerned a fallback that was never merged |
| Failovers without a fault, and stalls of 2.5 to 14 s | [Overload and pauses](../decisions/election-timing.md) | Unexplained. A leader that alone gets no CPU for 1 s is replaced, which fits but was not shown |
| A virtual `WEEK(dt)` column created under `default_week_format=3` made both replicas need a clone | Repeated it. They were cloned in turn, and all copies were equal after 15 s | Not a bug: the primary stores `week(dt,3)` and an applier `week(dt,0)`, and a clone is the repair of a definition. [Views](view-stores-week-format.md) lacked the quarantine |
| `GroupService` keeps the shard count of its start after `add-shard` | Read the code | Not a wrong answer: each shard still has one owner, but the members' shares can be uneven until the nodes restart |
| A binlog rotation beside a waiting `XA COMMIT` may void the checkpoint | `failover/rotation_beside_xa_commit_discards_checkpoint.py` | Reproduced and [fixed](rotation-voids-checkpoint.md) |
| A server-sent event's id for several shards can exceed the header limit with long snapshot keys | Resumed two shards with keys of 20,000 bytes | Reproduced and [fixed](cursors-exceed-request-limit.md) |
| The Kafka connector does not notice a widened API key if `tables` is unset | Restarted a task with a key for more tables | Reproduced, and [fixed](kafka-wider-api-key.md) |
| An empty `.prepared` file counts as intact | `core/corrupt_prepared_file_changes_events.py --empty` | Reproduced and [fixed](truncated-prepared-file.md) |
| A foreign data directory beside an empty peer, which accepts any history | `operations/foreign_data_directory_beside_empty_peer.py` | Not reproduced. The foreign node ignores the third node's report, and so never joins Raft. The shard has no primary until that directory is removed, and then keeps its data. Not tried: `force-recover` while the third node is down, where nothing names the right history |
| A replica whose disk filled during a large `UPDATE` had not recovered 60 s after space was freed | Updates of 36 MB of rows beside a replica on a tmpfs with 20 to 170 MiB free. Five of seven stopped its MySQL | Not reproduced: it had the rows 2.0 to 6.2 s after space was freed |
| The rewind of a binlog needs free space | Filled the disk of a primary that had a checkpoint | Not a bug: MySQL's start needs space too. The node was a current replica 3.6 s after space was freed |
| `openReplicaConnection` waits before it connects, so a replica that restarts in between may be stale | Held a client between both steps, killed all nodes, and started the replica 15 s before its peers. 1,158 connections were refused, and the next 20 showed all 500 rows | Not reproduced: MySQL stays in `offline_mode` until it has applied a current log. Not tried: a fork that loses the token's position during the pause |
| `backup` compares positions but not histories | Restored two nodes beside a partitioned one | Reproduced and [fixed](backup-of-old-history.md) |
| Server-sent events of several shards repeat rows of a keyless snapshot | Resumed after each row | Reproduced and [fixed](server-sent-events-repeat-keyless-rows.md) |
| A cascade's `DECIMAL` with another scale may fail a Kafka task | Read the code | Not a bug: the event has no values if the scales differ |
| An oversized record fails a whole Kafka task | A row of 2 MB in one of two shards | Reproduced and [open](kafka-oversized-record-fails-task.md) |
| A misspelled table in a Kafka snapshot gives no `UNKNOWN_TABLE` | Started a task | Reproduced and [fixed](kafka-accepts-unknown-table.md) |

## Seen once or only in the code, and not examined

- A standalone MySQL 8.4.2 crashed in `DROP DATABASE` under `NO_BACKSLASH_ESCAPES`. A table's expressions had literals with quotes and backslashes.
- With an `ENUM` of 20,000 labels, the repairs of all tables stalled for 40 s or more. It was seen twice.
- The applier errors 1114 and 1206 may restart MySQL indefinitely.
- A shard that is restored and force-recovered on only two machines never enables `FORKS` or `LOG_FORMAT_2`.
- A node with old secrets that clones a peer which was rebuilt during a rotation may lose its login at `discard-old`.
- `rolling-restart` with a command takes a momentary `down` for the restart.
- Changing `lower_case_table_names` may cause endless clones.
- `adopt --check` does not check the catalog against the entry limit of 16 MiB.
- `ReplicaLagCheck` and `ClusterPasswords` compare positions without histories, as `backup` did.
- Beside replicas of d0cc66c, an upgraded primary accepted a `CREATE TABLE ... SELECT` with a stored column that depends on the time zone, and the copies differed.
