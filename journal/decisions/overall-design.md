# Overall design

The figures here come from the experiments that preceded the code: MySQL 8.4.2 on one 32-core machine.

## Problem

MySQL sends a transaction to binlog readers before InnoDB commits it. At 1,500 tx/s, a read made right after the binlog event was stale on the primary 31% of the time and on a replica 98% of the time. A 1 s sleep does not close the gap: with replicas paused for 1.5 s at intervals, 14% and 29% were still stale. After `WAIT_FOR_EXECUTED_GTID_SET`, none of 282,000 reads was.

## Decision 1: gate events, and make reads wait for a token

| Option | Result | Verdict |
| --- | --- | --- |
| Sleep | Stale, as above | Wrong |
| Debezium, Kafka and a GTID wait per batch | p99 69 to 93 ms on 11 to 13 cores; two of six runs collapsed | Right until a failover. Each waiter holds a connection. |
| The same, but re-read until a version column matches | p99 42 to 47 ms on 12.4 cores | The best alternative. Needs a version column everywhere, and is unsafe across a failover. |
| Hold events until every replica has applied them | Not built | One lagging replica stops the stream. |
| One watermark across shards | Not built | One shard stalls all. |
| Per-shard event gate and per-copy read gate | Chosen | One waiter per server; a queue ordered by position wakes only ready reads. |

A token carries a history id and a checksum. A bare file offset loses its meaning at a failover, and a bare position can be satisfied by another history.

## Decision 2: Raft outside an unmodified MySQL

Failover by an outside controller over native semi-sync can lose acknowledged writes, and native replicas acknowledge without an fsync.

| Acknowledger, 32 writers | tx/s |
| --- | --- |
| Native, no fsync | 2,600 to 3,600 |
| Native, `sync_relay_log=1` | 160 to 370 |
| External process with group fsync | 2,100 to 2,400 |

So the Raft leader is the only acknowledger. Withholding the acknowledgment is the fence, and replicas receive only what is committed. A modified MySQL would save a hop, but users would have to run our build.

## Decision 3: SOFAJRaft

Three processes, fsync on, 1,458 entries/s of 800 B, on a noisy machine where differences under 2x are unproven.

| | Ratis 3.3.1 | JRaft 1.4.1, own store and transport | MicroRaft 0.9 |
| --- | --- | --- | --- |
| Commit p50 / p99, ms | 3.2 / 12 | 1.8 / 6.8 | 1.3 / 4.2 |
| SIGKILL to next commit, ms | 1,281 | 777 | 1,609 |
| Long log | 280 B of heap per entry | on disk | all in heap |
| Repairs a wiped follower under the same leader | no | yes | no |

MicroRaft was fastest but keeps its log in the heap. With the leader down, one follower lagging and the other wiped, stock JRaft lost 1,000 acknowledged entries, which is why the recovery marker exists.

## Decision 4: a row cache in each node

MySQL answers 19,000 point reads, or 200,000 batched rows, per core-second. One replica must carry 437,000 reads/s. A separate cache such as Valkey (900,000 rows per core-second) would need its own gate and another hop. The node already decodes every row image, so it keeps them.

## Decision 5: our own binlog decoder

`mysql-binlog-connector-java` 0.42.1 decodes negative `TIME` wrongly, turns partial JSON into null, swallows decode errors, checks no CRC and cannot acknowledge. With `binlog_row_metadata=FULL` each transaction carries its own columns, so there is no schema history to drift.
