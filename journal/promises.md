# Promises

Up to [the additions since e2265c8d](#additions-since-e2265c8d), this list is a frozen record of the brief and the manual at commit 80b3936. The testers' scripts cite its ids, and [exceptions.md](bugs/exceptions.md) has the exceptions.

## The brief

- **B1** "A write counts as saved once the client receives its commit acknowledgment. It then survives loss of any one copy per shard." (brief, Promises)
- **B2** "Every delivered event describes a saved write. No event is ever retracted after a failover." (brief, Promises)
- **B3** "A read carrying an event's token returns that write or a newer version, never missing or older data. Otherwise it waits, or fails with a retryable error." (brief, Promises)
- **B4** "Events for the same key arrive in commit order. Redelivery after reconnect is allowed, and the tokens make duplicates detectable." (brief, Promises)
- **B5** "During partitions or failover, events and token reads may be delayed or refused, but never wrong." (brief, Promises)
- **B6** "A 200 ms replica acknowledgment stall at 70,000 commits per second leaves about 14,000 events on the wrong side of the gap. One slow group commit must not freeze the watermark for unrelated shards." (brief, Failures that bite at scale)
- **B7** "Read-backs fan out: 300 consumers reading back 70,000 events per second means over 20 million reads per second. Sending them all to primaries melts those primaries, so replicas must answer token reads." (brief, Failures that bite at scale)
- **B8** "During failover, events already emitted must never describe transactions the new primary lacks." (brief, Failures that bite at scale)

## Writes and failover

- **W1** A commit that returns success is fsynced on two of the shard's three disks; a primary without a quorum neither confirms nor shows a write. (docs/writing.md, docs/architecture.md)
- **W2** A replica refuses writes, and a former primary confirms none, XA statements included. (docs/writing.md, CHANGELOG.md)
- **W3** A commit with an unknown outcome is either on the whole shard with its events, or nowhere; error 1290 or 1213, or a failure before `COMMIT`, means not committed. (docs/writing.md)
- **W4** A stall or failure in one shard does not delay another shard's events or reads (tested bound: 5 s). (docs/concepts.md, docs/testing.md)
- **W5** A single fault needs no operator beyond restarting the node, which rewinds, catches up or clones, also with an old or empty disk or a corrupt log (tested bound: 2 minutes). (docs/runbook.md, docs/testing.md)
- **W6** An election starts after 1 s without contact, a leader without a quorum steps down after 1.25 s, and shorter stalls cause no failover. (docs/log-format.md, CHANGELOG.md)
- **W7** A primary whose disk stalls fails over within 2 s; an unresponsive MySQL causes a failover after 1.5 s and is restarted within 30 s. (CHANGELOG.md, docs/configuration.md, docs/runbook.md)
- **W8** A node with under 8 MiB free stops MySQL and gives up the primary role, and recovers by itself once space is freed. (docs/runbook.md)
- **W9** A switchover finishes running commits and restarts no process; writers get error 1290 or a disconnect. (docs/operating.md)
- **W10** MySQL dies with its node, and its shutdown confirms no commit without a quorum, even while the node is paused or SIGTERM reaches the whole process tree. (docs/architecture.md)
- **W11** A new primary lists every unresolved prepared XA transaction in `XA RECOVER` before it admits users. (docs/replication.md)
- **W12** A scheduled event runs only on the primary, and with synchronized clocks at most once per due time. (docs/writing.md)
- **W13** Flow control holds the faster replica's backlog near 0.4 s, gives writers no errors, and delays nothing below the apply rate. (docs/flow-control.md)
- **W14** The generated HAProxy configuration routes port 6400 + S to shard S's primary, keeps connections through a stall under 1 s, follows DNS changes and starts while a host does not resolve. (docs/operating.md)

## Events and tokens

- **E1** No event is released before its transaction is durable on a quorum and visible on the primary. (docs/concepts.md)
- **E2** A shard's events arrive at least once, in commit order, and the string order of its tokens is commit order. (README.md, docs/concepts.md)
- **E3** A token means the same event on every copy, and an event's or heartbeat's token resumes on any copy without skipping anything. (docs/http-api.md, docs/testing.md)
- **E4** A malformed, damaged or foreign token or cursor fails with `INVALID_TOKEN`. (docs/http-api.md, docs/visibility-gap.md)
- **E5** After a fork, tokens up to it stay valid, tokens of lost transactions fail with `INVALID_TOKEN`, and subscriptions and groups continue. (docs/concepts.md)
- **E6** Rebooting two nodes at once, or `cluster stop`, loses no token, and tokens after any fork or restore sort after all earlier ones. (docs/concepts.md, docs/consumer-groups.md)
- **E7** `total_order` counts from 1, and `event_count` includes the events that a filter omits. (docs/http-api.md)
- **E8** A slow subscriber delays nobody, and gets `POSITION_EXPIRED` only when no copy retains the log after its token. (docs/delivery.md, docs/http-api.md)
- **E9** Subscribers of other tables pass a large transaction without waiting for its decoding. (docs/delivery.md)
- **E10** No transaction stops a shard or a stream: an undecodable one gives a `cascade` event without values, or the `ddl` event `/* undetermined change */`, and reads stay exact. (CHANGELOG.md, docs/quarantine.md)

## Reads and cache

- **R1** All rows of one request, over any tables of the token's shard, come from one committed state at or after the token; `null` means absent in that state. (docs/concepts.md, docs/http-api.md)
- **R2** A response's token, passed to the next read on any copy, gives a state at least as new. (docs/concepts.md)
- **R3** Tokens never expire for reads, and without a primary replicas still answer the tokens that they have made visible. (docs/http-api.md, docs/runbook.md)
- **R4** A `where` on the leading columns of a B-tree index returns all matching rows, under the columns' collations, in primary key order, and is never truncated. (docs/consuming.md)
- **R5** A `where` on other columns, with a null value, or on a table without a primary key is `INVALID_REQUEST`. (docs/consuming.md)
- **R6** The cache never changes a result: cached rows, absences and `where` results follow inserts of equal keys, cascades and DDL. (docs/row-cache.md)
- **R7** A read does not wait for a replica's applier, except in the cases that the manual lists. (docs/reads.md)
- **R8** Cache misses of live consumers go first, and replaying consumers get at least every ninth query. (docs/reads.md)
- **R9** Identical misses share one query, and a waiting read uses no thread and no MySQL connection. (docs/limits.md, docs/concepts.md)
- **R10** A wait for a token or GTID set names a MySQL server that shows it, which is a replica unless none can serve within the timeout. (docs/http-api.md)
- **R11** Keys compare as in MySQL and are never rounded or truncated: a value that the column cannot hold finds no row, and a wrong type is `INVALID_REQUEST`. (docs/data-types.md)
- **R12** After a primary key is reordered, extended or shortened, an old key gives its row or `null`; an ambiguous, replaced, dropped or renamed key, or a search over 1 s, gives `KEY_MISMATCH`. (docs/data-types.md)
- **R13** A key that is not found and has a character with several encodings in its character set is `INVALID_REQUEST`. (docs/data-types.md)

## SQL, schema changes and data types

- **D1** The primary accepts the DDL and expressions that a single MySQL server accepts, in any client character set. (docs/schema-changes.md)
- **D2** For every column type and character set of MySQL 8.4 and 9.x, an event, a cached read, an uncached read and a snapshot give the stored value that `SELECT` returns in UTC and `utf8mb4`. (docs/data-types.md)
- **D3** Values have the documented JSON forms and Java getters, zero dates are delivered as they are, and rows include invisible and generated columns. (docs/data-types.md)
- **D4** An event's key is the primary key, else the first unique `NOT NULL` index, else null, and different rows always have different keys. (docs/data-types.md)
- **D5** Every row change, also by a trigger, gives `c`, `u` or `d` in order; a key update, even from `'a'` to `'A'`, gives `d` and then `c`. (docs/data-types.md)
- **D6** Rows undone by a savepoint or `XA ROLLBACK`, temporary tables, account statements and system schemas give no events; XA rows appear at the commit. (docs/data-types.md, docs/schema-changes.md)
- **D7** `TRUNCATE` gives `t`, DDL gives one `ddl` per affected table or one without a table, and `CREATE TABLE ... SELECT` gives `ddl` and then a `c` per row. (docs/data-types.md)
- **D8** An event has the columns of its own time, also in a replay, and reads reflect a DDL's row changes at its token. (docs/data-types.md)
- **D9** Each parent change that can cascade is followed by a `cascade` event, which has values only if they name exactly the changed rows; reads are exact in every case. (docs/data-types.md)
- **D10** On a replica, an unindexed stored generated column of a keyed table always has the primary's value, and other expressions do if writers share their settings. (docs/schema-changes.md)
- **D11** Replicas reproduce multi-table writes with cascades, triggers that change `foreign_key_checks`, updates of keyless tables and savepoints under `LOCK TABLES`. (CHANGELOG.md)
- **D12** DDL whose result can differ between copies, such as adding `AUTO_INCREMENT`, succeeds, and its table is quarantined until compared and repaired. (docs/schema-changes.md)
- **D13** Another engine gives an InnoDB table and a warning, or error 3161 under `NO_ENGINE_SUBSTITUTION`; `RESET BINARY LOGS AND GTIDS`, `RESET REPLICA`, `FLUSH LOGS` and `OPTIMIZE LOCAL TABLE` fail with 1227. (docs/schema-changes.md)
- **D14** Temporary tables work on replicas, and `OPTIMIZE`, `ANALYZE`, `REPAIR` and `FLUSH` on a replica neither restart nor clone it. (docs/schema-changes.md, CHANGELOG.md)
- **D15** Flyway, `pt-online-schema-change --recursion-method=none`, and a dump and reload with the documented `mysqldump` options work. (docs/schema-changes.md, docs/writing.md)
- **D16** A transaction of a refused kind, such as DDL text above 8 MiB, is rolled back everywhere, and its writer gets a connection error. (docs/replication.md)
- **D17** No lookup by the capture delays commits by more than 2 s. (docs/replication.md)
- **D18** The first writes after a start of MySQL obey foreign keys, and on versions whose in-place rebuild loses rows DDL copies the table by default. (docs/mysql-versions.md)

## Quarantine, comparison and repair

- **Q1** A replica quarantines a table that may differ, and the primary serves its reads until the copies are equal, usually within seconds; writes, events and other tables are unaffected, and no operator is needed. (docs/quarantine.md)
- **Q2** A quarantine mark is stored before MySQL receives its cause, survives restarts, follows a rename and is copied by a clone. (docs/quarantine.md)
- **Q3** A quarantining replica answers waits, and uncached reads and snapshots of that table, with `UNAVAILABLE`; the Java client, gateways and the HTTP API then use the primary. (docs/quarantine.md)
- **Q4** A replica that cannot apply a transaction goes on serving its other tables, and clones when no other node is recovering. (docs/quarantine.md)
- **Q5** `switchover` to a quarantined target fails after 10 s, and a quarantined leader waits up to 15 s to pass leadership to a reachable better copy. (docs/quarantine.md)
- **Q6** A quarantined copy that becomes primary raises `TidemarkPrimaryQuarantined`, and no automatic repair overwrites the returning former primary's rows. (docs/quarantine.md)
- **Q7** A node that must clone a donor with marks that it lacks, or that has keys awaiting `repair`, keeps its old data in `mysql-preserved`. (docs/quarantine.md)
- **Q8** `check` compares definitions and rows beside writes, starts the repair of a difference, and exits with 1 if a copy differs or could not be compared. (docs/repair.md)
- **Q9** `check` and `adopt --check` warn of each trigger or function that can run `ROLLBACK TO` or create or drop a temporary table, without changing the exit status. (docs/mysql-defects.md)
- **Q10** The background comparison finds a difference in a small table in under a minute, and a large table delays no small one. (docs/mysql-defects.md, docs/repair.md)
- **Q11** A repair takes about a second for a small table, and goes on after a restart or failover. (docs/repair.md)
- **Q12** If the primary may be the wrong copy, the key stays undecided, replicas answer all other keys, and `TidemarkRepairNeedsOperator` fires. (docs/repair.md)
- **Q13** `repair --from` makes that node primary and returns when all three copies of the table equal its own; after an interrupt the remaining keys are undecided again within 15 s. (docs/repair.md)
- **Q14** Each row that a repair overwrites is first saved in `repairs/`, in a file that restores it and is never deleted. (docs/repair.md)
- **Q15** Each repaired key gives an ordinary event, and a repair fires no trigger or cascade. (docs/repair.md)

## Snapshots

- **S1** A copy built by applying a snapshot's lines in order equals the shard at each token from the first line without a `cursor`. (docs/snapshots.md)
- **S2** No key goes backwards: an `r` event holds the row as of its position in the stream. (docs/snapshots.md)
- **S3** A snapshot takes no row or table lock, writes nothing, skips views, and scans tables in name order and rows in key order. (docs/snapshots.md)
- **S4** Every token or cursor inside a snapshot resumes it on any copy, also after a failover; resuming with other tables scans all of them again. (docs/snapshots.md)
- **S5** A change of the scanned table's primary key, a rename or partition exchange between scanned and unscanned tables, or a cascade into primary keys sends the affected rows again; other DDL lets the scan continue. (docs/snapshots.md)
- **S6** Each row of a keyless table is delivered exactly once, as of one position, also across resumes, followed by all later changes. (docs/snapshots.md)
- **S7** A snapshot fails with `INVALID_REQUEST` for a keyless table that is too large (before its first row) or is changed by DDL, `TRUNCATE` or a cascade between scans, a table that loses its key, or a prefix key with an inconsistent collation. (docs/snapshots.md, docs/data-types.md)
- **S8** A new snapshot of a table that no subscribed shard has fails with `UNKNOWN_TABLE`. (docs/snapshots.md)

## Consumer groups

- **G1** Each shard has one owner at a time, and its offset, committed every 750 ms, survives failovers. (docs/consumer-groups.md)
- **G2** An offset never passes an event whose handler threw or was interrupted; it is retried, with delays of up to 10 s. (docs/consumer-groups.md, client-core/src/main/java/io/tidemark/client/GroupConsumer.java)
- **G3** Events of one key, collation-equal keys included, are handled in commit order; a keyless table is one key, and DDL, truncate and cascade events run alone. (docs/consumer-groups.md)
- **G4** A slow, failing or hot key delays no other until a buffer limit or an event that runs alone, and from parallelism 2 one blocked shard does not stop the others. (docs/consumer-groups.md)
- **G5** Events with equal ordering keys run one at a time in commit order across tables, and each row stays in order if its ordering key changes. (docs/consumer-groups.md)
- **G6** The offset passes an event that the filter rejects, and an exception from the filter counts as a handler failure. (docs/consumer-groups.md)
- **G7** After `maxAttempts` an event goes to the dead-letter handler, which is retried without limit; without one, the member leaves and `awaitTermination` throws. (docs/consumer-groups.md)
- **G8** A batch handler gets one batch per shard at a time, in commit order, and a failed batch is retried one event at a time. (docs/consumer-groups.md)
- **G9** Unfinished events stay within `maxBufferedBytes` plus one batch per shard, or twice that after gaining shards. (docs/consumer-groups.md)
- **G10** A member starts no handler after 3 s without confirmation, a deposed leader confirms nobody, and a commit with another epoch fails with `OWNERSHIP_LOST` (409). (docs/consumer-groups.md)
- **G11** Shards move 1.5 s after a join, at the next heartbeat after a close, 3 s after a death or pause, and 60 s after an ignored release request. (docs/consumer-groups.md)
- **G12** `close` finishes accepted events, commits and leaves, and interrupts handlers after `drainTimeout`. (client-core/src/main/java/io/tidemark/client/GroupConsumer.java)
- **G13** The start is stored before the first event is handled, and `latest` means the group's creation, also for a shard that was down then. (docs/consumer-groups.md)
- **G14** An existing group starts a restored or added shard at its first event or with a snapshot, or gets `POSITION_EXPIRED`. (docs/consumer-groups.md)
- **G15** A member that names other tables fails with `INVALID_REQUEST` and the difference; `set-tables` keeps the offsets. (docs/consumer-groups.md)
- **G16** A permanently failed shard appears in `getShardFailures()`, is retried every 5 s (after `INVALID_TOKEN` it awaits a reset) and stops no other shard. (docs/consumer-groups.md)
- **G17** A reset fences the owners and restarts running members; a token resets only its shard, `snapshot` also delivers the backlog, and an expired time or backlog fails with `POSITION_EXPIRED`. (docs/consumer-groups.md)
- **G18** Only the creating key or the admin key can join, reset or delete a group until that key is revoked, and only a group without members can be deleted. (docs/consumer-groups.md)

## Java client

- **J1** One subscription delivers no gap and no duplicate across reconnects and failovers, and retries without a time limit. (docs/consuming.md)
- **J2** A subscription from latest receives every transaction that commits after `whenStarted()`, and `getResumePositions()` resumes after everything polled. (client-core/src/main/java/io/tidemark/client/Subscription.java)
- **J3** Resume positions that lack a shard are an error unless a named position covers the rest. (docs/consuming.md)
- **J4** One shard's permanent error is thrown once as `ShardFailedException`, after the events before it, and the other shards continue. (client-core/src/main/java/io/tidemark/client/Subscription.java)
- **J5** `requireTables(true)` gives `UNKNOWN_TABLE` if every subscribed shard lacks a table for a second, and refuses nothing while a shard does not answer. (docs/consuming.md)
- **J6** `readRow(event)` gives that change or a newer one, and null only for a deleted row; after DDL removed the table or key it gives the event's own row, or throws for a keys-only event. (client-core/src/main/java/io/tidemark/client/TidemarkClient.java)
- **J7** Shards are served round-robin, so none waits for another's backlog, and a consumer that is far behind catches up in bounded memory. (docs/consuming.md)
- **J8** The client leaves a closed replica at once, a silent one after 0.3 to 0.6 s and a lagging one after about 0.5 s, and one that is repeatedly slower than the other within seconds; clients return gradually after its recovery. (docs/consuming.md)
- **J9** The client hedges at most 5% of reads, uses the primary only while no replica can serve, and never because a replica is slow, behind or `OVERLOADED`. (docs/consuming.md)
- **J10** A read throws `RetryableException` after `requestTimeout`, in which a process pause counts as at most 0.5 s; requests beyond `maxPendingRequests` fail with `OVERLOADED`. (docs/consuming.md)
- **J11** The client is thread-safe, a blocking read on its I/O thread throws, and `close` fails its open subscriptions and pending requests. (docs/consuming.md, client-core/src/main/java/io/tidemark/client/TidemarkClient.java)
- **J12** The client runs on Java 17 with only the SLF4J API, beside any Netty or Jackson, and under Spring Boot 3 and 4. (docs/consuming.md, CHANGELOG.md)
- **J13** The primary data source waits through a failover up to its timeout, and aborts connections to a former primary, even a frozen one. (docs/writing.md)
- **J14** `getCommitToken` covers every commit that has returned on the connection, on any copy. (client-core/src/main/java/io/tidemark/client/JdbcClient.java)
- **J15** `openReplicaConnection` shows the token's transaction and all before it, and fails within 2 s with SQLSTATE class 08 if the replica stops answering, but not for a slow query. (docs/writing.md)
- **J16** `InMemoryClient` supports subscriptions, snapshots, reads and groups without a cluster. (docs/consuming.md)

## HTTP

- **H1** Any node answers for any shard, forwarding to its replicas, and a recovering node answers `UNAVAILABLE`. (docs/http-api.md)
- **H2** Unknown parameters, body fields, paths and methods are `INVALID_REQUEST`, and every error has the documented status, code and `retryable` flag. (docs/http-api.md)
- **H3** A stream sends a heartbeat per shard at its start and at least once a second while idle. (docs/http-api.md)
- **H4** A set of `from` tokens that lacks a shard is an error unless a named position covers the rest. (docs/http-api.md)
- **H5** A stream never ends successfully; one of a single shard ends with an `UNAVAILABLE` line when its node loses the leader or recovers, or after 5 s of silence from another shard. (docs/http-api.md)
- **H6** A stream of several shards continues while any answers, repeats an unreachable shard's last token in heartbeats, and reports a permanent failure in a line with `shard`. (docs/http-api.md)
- **H7** Server-sent events resume from `Last-Event-ID`, with repeats possible for several shards. (docs/http-api.md)
- **H8** A read that does not reach its token within `timeout_ms` (default 5 s, at most 60 s, at least 500 ms if forwarded) gives 503 `NOT_VISIBLE_YET`. (docs/http-api.md)
- **H9** Integers from 2^53 are strings, and `int64=number` or `int64=string` gives all 64-bit integers one form. (docs/http-api.md)
- **H10** `/health/primary` and `/health/replica` need no key, and answer 200 only if the node has that role and knows a leader, otherwise 503. (docs/http-api.md)

## Python

- **P1** The package installs with pip on Python 3.10 or later, and gives every integer as an `int`. (docs/python.md)
- **P2** `subscribe` waits at most 5 s, gives each shard's events in commit order with shards taking turns, and `close()` ends the iteration from any thread. (docs/python.md)
- **P3** `get_resume_positions()` can be stored as JSON and continues after the returned events. (docs/python.md)
- **P4** One shard's permanent failure raises `ShardFailedError`, or appears in a group's `get_shard_failures()`, and the others continue. (docs/python.md)
- **P5** `read_rows` gives each row at its change or later, `None` if deleted, or the event's own row after DDL removed its table or key, and splits oversized requests; `read_related` gives one state. (docs/python.md)
- **P6** A group delivers at least once, never passes a failing event, raises after `max_attempts`, and commits and leaves after `stop()` or `KeyboardInterrupt`. (docs/python.md)
- **P7** A stream resumes on another node after an error or 4 s of silence, without a time limit, and uses the primary only if no replica is healthy. (docs/python.md)
- **P8** A read is retried for `timeout_s` and then raises its last error; a network failure is `UNAVAILABLE`. (docs/python.md)

## Kafka Connect

- **K1** With the cutover's settings, topics, keys, envelopes, tombstones and schemas equal Debezium 3.7.1's, except for the listed differences. (docs/kafka-connect.md)
- **K2** Each record has a token for reads in the header `tidemark.token`. (docs/kafka-connect.md)
- **K3** One key's records arrive at least once in commit order, through failovers and a worker's crash, also inside a snapshot. (docs/kafka-connect.md)
- **K4** An added shard starts with a snapshot or at its first event, and added tables fail by name unless `added.tables.mode` says otherwise. (docs/kafka-connect.md)
- **K5** Unknown and contradictory settings are refused and named by validation, and `key.include.shard` is required with several shards. (docs/kafka-connect.md)
- **K6** Types follow the documented table and modes; an invalid date becomes null with its text in a header, and a value that its field cannot hold fails the shard and names the column. (docs/kafka-connect.md)
- **K7** A failed shard stops at its offset, counts in `FailedShardCount` and is logged every minute while the others continue; the task fails when all have. (docs/kafka-connect.md)
- **K8** Topic names escape invalid characters and fit 249 characters, and cascade and truncate records pass Debezium's transformations, the outbox router included. (docs/kafka-connect.md)

## Gateways

- **Y1** A gateway keeps the same promises as a node, for all shards over one connection, with no change of consumer code. (docs/gateways.md)
- **Y2** When a gateway fails or hears nothing from a shard for 3 s, consumers resume on another gateway (tested bound: 6 s), never on the nodes. (docs/gateways.md, docs/testing.md)
- **Y3** New and revoked API keys take effect on a gateway at its next poll, every 2 s. (docs/gateways.md)
- **Y4** A gateway loads a new certificate within about a second, and follows a new authority without a restart. (docs/gateways.md)
- **Y5** A gateway delivers an event up to 1/3 of its heap and a result up to 1/7; larger ones fail with `REQUEST_TOO_LARGE`, and subscriptions to other tables continue. (docs/gateways.md)
- **Y6** Gateways clear their caches when a comparison finds a difference. (docs/row-cache.md)

## Backup, restore and adoption

- **A1** `adopt` keeps the source's data, accounts, plugins and GTID history, and its only change to the source is that it ends read-only. (docs/adoption.md)
- **A2** `adopt --check` changes nothing, lists every change and every documented obstacle with its fix, and exits with 1 if there is an obstacle. (docs/adoption.md)
- **A3** The source accepts writes until the copy is within 2 s, and is made writable again if a step fails. (docs/adoption.md)
- **A4** A variable or account that would behave differently blocks adoption until fixed or accepted, and so does a reserved privilege until revoked. (docs/adoption.md)
- **A5** An adopted shard's stream starts with the first write after the adoption, and a snapshot gives the earlier rows. (docs/adoption.md)
- **A6** The documented steps return a shard's three data directories to native replication. (docs/adoption.md)
- **A7** A backup is consistent and has every write acknowledged before it started, and its node goes on serving. (docs/adoption.md)
- **A8** Without `--allow-stale`, `backup` fails if the shard has no primary, or the node has quarantined tables or does not catch up within 30 s. (docs/adoption.md)
- **A9** `restore` refuses a damaged backup and leaves no data, and refuses another shard's without `--source-shard`; `--check` only verifies. (docs/adoption.md)
- **A10** A backup of another cluster or of the earlier format restores, with this cluster's accounts and with prepared XA transactions rolled back. (docs/adoption.md)
- **A11** After a restore, earlier tokens fail with `INVALID_TOKEN`. (docs/adoption.md)

## Upgrade, restart, replacement and forced recovery

- **U1** `rolling-restart` restarts one node at a time, replicas first, only while both peers lag by under a second, and Java consumers see no failed read. (docs/operating.md, docs/flow-control.md)
- **U2** SIGTERM makes a primary switch over first, serving for up to 5 minutes until a replica is current, and a node then exits with 143. (docs/operating.md, docs/flow-control.md, docs/cli.md)
- **U3** A started node stays `recovering` until it lags by under a second, and a switchover waits up to 10 s for its target to do so. (docs/flow-control.md)
- **U4** An upgrade one node at a time keeps events, rows, tokens, API keys and group offsets, and clients and servers of different versions work together. (docs/testing.md, docs/wire-protocol.md)
- **U5** A new log format is used only once all three nodes support it, and a node refuses to start on a file of another format version. (docs/log-format.md)
- **U6** A rolling restart upgrades MySQL to a newer series; an older series is refused, as is any other series for `adopt` and `restore`. (docs/mysql-versions.md)
- **U7** No older MySQL replicates from or clones a newer one: a switchover to the only upgraded node is refused, and the last older node reports `MySQL needs an upgrade` and still votes. (docs/mysql-versions.md)
- **U8** After `replace-node`, peers load the new file within a second and reject the old machine, and the new one votes only once both accept it. (docs/operating.md)
- **U9** A rebooted node, or one with an old or empty disk, neither votes nor acknowledges until both peers have reported their logs. (docs/architecture.md)
- **U10** `force-recover` continues from the better of the two running logs, and refuses a shard that has a primary. (docs/operating.md)
- **U11** Two empty nodes rebuild from the remaining copy. (docs/runbook.md)
- **U12** A node never overwrites data of another history, and one whose commits a forced recovery discarded stops serving and keeps its data. (docs/architecture.md, docs/log-format.md)
- **U13** A node clones only for bad data or a gap in the log, never for a kill or a lack of resources, and keeps its old data until the clone is complete if the disk holds both. (docs/flow-control.md, docs/architecture.md)
- **U14** `cluster add-shard` adds an empty shard, which running nodes load within a second. (docs/operating.md)

## Security

- **T1** Off loopback, HTTP and the binary protocol use TLS, and Raft always uses TLS 1.3 with both sides' certificates checked by node id and generation. (docs/security.md)
- **T2** The Java client verifies certificates and host names, also for JDBC, and refuses plain connections off loopback. (docs/consuming.md, docs/writing.md)
- **T3** Everything but health checks and the console's static files needs a valid API key (401), and operator commands need the admin key (403). (docs/security.md, docs/http-api.md)
- **T4** A key receives events and rows only of its tables, and no cascade values from a parent that it may not read. (docs/security.md, docs/data-types.md)
- **T5** A revocation closes the key's connections and streams, and a node that was down learns of it before accepting any service key. (docs/security.md)
- **T6** A shard that was down, restored or added copies keys, revocations, accounts and drops within seconds, and no dropped login returns with a restore. (docs/security.md)
- **T7** While a shard is unreachable an unknown key gets `UNAVAILABLE`, and after 30 s without a leader so do all service keys; built-in keys keep working. (docs/security.md)
- **T8** Credential files have mode 0600, secrets appear in no log or command line, `keys create --output` writes no other secret, and credential commands can run concurrently. (docs/security.md)
- **T9** `tidemark_app` cannot change server settings, accounts or system schemas, or bypass the log. (docs/security.md, docs/concepts.md)
- **T10** `accounts create` returns once serving nodes accept the login, gives only its role's privileges and refuses invalid or taken names; `drop` closes its connections. (docs/security.md)
- **T11** A node fences a server whose global safety setting changed (checked every 50 ms on a primary), and fails over within about 300 ms of a second acknowledger. (docs/architecture.md, docs/concepts.md, docs/security.md)
- **T12** No login fails during a password rotation, and `discard-old` refuses while a node is down or uses the old passwords. (docs/security.md)
- **T13** Nodes and MySQL load a new certificate within about a second without closing connections, and keep the previous one if the new one is invalid. (docs/security.md)
- **T14** Replacing the authority needs no restart of nodes, gateways, the connector or Java clients; an own authority with intermediates works, as does `require_secure_transport`. (docs/security.md)

## Limits and bad input

- **L1** Every queue and buffer of a node is bounded: what can never fit fails at once with `REQUEST_TOO_LARGE`, and what does not fit now with the retryable `OVERLOADED`. (docs/limits.md)
- **L2** Over 10,000 keys, 1,000 reads, 100,000 `where` rows, 16 MiB in a result of several rows or 1 MiB in a request is `REQUEST_TOO_LARGE`. (docs/limits.md, docs/http-api.md)
- **L3** A miss waits at most 3 s for its query (`OVERLOADED`), and a primary reads at most 200,000 keys a second (`OVERLOADED`). (docs/limits.md)
- **L4** A row of up to a seventh of the heap is delivered, so 256 MiB suffices for any change of a 32 MiB row; a subscription ends before a larger one and skips nothing, while all else continues. (docs/limits.md)
- **L5** The heap does not limit a transaction's size. (docs/replication.md)
- **L6** One API key gets at most half of a shared limit or of a node's snapshots, and HTTP threads divide their time equally among keys. (docs/limits.md)
- **L7** Consumers cannot take the file descriptors that Raft, the log, MySQL, health checks and operator commands need. (docs/limits.md)
- **L8** A binary connection is closed for a malformed or oversized frame (4 KiB before authentication), or after 10 s without authenticating. (docs/limits.md, docs/wire-protocol.md)
- **L9** A stalled connection closes after 2 s if buffers are exhausted or 30 s inside a 2 MiB event, and an idle HTTP one after 75 s; a consumer that merely stops polling continues later. (docs/limits.md, docs/http-api.md)
- **L10** A replica kills only the connections whose locks have blocked its applier for 1 s. (docs/writing.md, CHANGELOG.md)
- **L11** The log stays within its retention (twice that while MySQL lags) whatever subscribers do, and binlogs and relay logs stay within their bounds. (docs/log-format.md, docs/flow-control.md)
- **L12** Unknown or duplicate keys, invalid values, the unit `M` and unsafe `mysql_options` in `cluster.yaml` are refused by name, and a running node keeps its last valid files. (docs/configuration.md, docs/runbook.md)
- **L13** A misspelled or repeated field in `client.json` and a header in the host list are errors. (docs/consuming.md, CHANGELOG.md)
- **L14** An unexpected failure stops no timer or live events, and the failure of a dedicated thread ends the process with status 70. (CHANGELOG.md)

## Monitoring and CLI exit status

- **M1** Commands exit with 0 on success, 1 on failure and 2 on a usage error, with results on stdout and logs on stderr. (docs/cli.md)
- **M2** `status` shows roles, watermarks and quarantined tables, shows a node as `down` after a second of silence, and fails if a shard has no primary. (docs/cli.md, docs/quarantine.md)
- **M3** `cluster start` returns when every shard accepts writes and starts only missing nodes; `cluster stop` keeps the data and leaves nothing outside the cluster's directory. (docs/cli.md, README.md)
- **M4** `tail` prints the HTTP event format through failovers, fails if a shard is silent for its first 15 s or a table is unknown, and exits with 1 after a failed shard while continuing the others. (docs/cli.md)
- **M5** `verify` exits with 1 for a violated promise and shows `untested` for one without records; `bench` exits with 1 for a wrong answer or an undelivered event. (docs/testing.md, docs/benchmarking.md)
- **M6** The demo, `mvn verify`, the first consumer and the examples run as written on Linux with JDK 17 to 25, with or without root. (README.md, examples/README.md)
- **M7** The dispatch example dispatches exactly the paid, stocked orders, at least once, and exactly one of a dispatch and a refund succeeds. (examples/README.md)
- **M8** Any API key can read `/metrics`, which exports every documented metric with its stated meaning. (docs/monitoring.md)
- **M9** Each alert of the runbook fires for its condition, among them a certificate 30 days from expiry, a 15-minute quarantine and an expected failover above 2 s for 2 minutes. (docs/runbook.md, docs/security.md, docs/flow-control.md)
- **M10** The console shows roles, lag, quarantines, the last 100 failovers, group lag and only the key's events, and links to other nodes after 2 s without its own. (docs/monitoring.md)
- **M11** Every table has been compared on all three copies since the `compared_at` of `status --json`. (docs/repair.md)
- **M12** A node logs each role change with its cause, and a group member logs each handler failure and each call that has run for 10 s. (docs/monitoring.md, docs/consumer-groups.md)

## Additions since e2265c8d

Listed by a model that wrote none of these features, from the manual and the changelog. B1 to B8 apply to all of them.
A *profile* is a [fault campaign's](../docs/testing.md#profiles) recorded history under load; the runs of `features` and `MoveFaultIT` are in [feature-checks.md](decisions/feature-checks.md).
A class name alone is a test of chosen cases, with at most a single fault. The tests were matched by their names and subjects, and not reviewed.

### Frames

| Id | Promise | Check |
| --- | --- | --- |
| X1 | A compact event, also with `before` as a delta, equals the general one. (wire-protocol.md) | Profile `features`, which requires deltas; `CompactEventCodecTest` |
| X2 | "Unchanged" is answered only if the held row is the current one, in the current history and with the same columns. (wire-protocol.md) | Profile `features`, which requires such answers of nodes and gateways; `UnchangedRowsIT`, `EvictedRowsIT` |
| X3 | zstd and gzip change no event. (delivery.md) | Profile `features`, which requires zstd from nodes and gateways; `CompressedFramesTest`. gzip only in `HttpApiIT`, without faults |
| X4 | Batched reads wait, fail and are answered one by one. (wire-protocol.md) | Every profile's read-backs; `ReadBatchTest` |
| X5 | Extensions are negotiated, so e2265c8d's clients and gateways work with new servers. (wire-protocol.md) | `check-upgrade.sh` |

### Selections and column lists

| Id | Promise | Check |
| --- | --- | --- |
| F1 | A selected stream is the full stream without the events whose `before` and `after` both fail `where`, or that stay inside it and change no column of `changed`, with only its `columns`. (selections.md) | Profile `features`, in Java through nodes and gateways, and over HTTP from every server; `SelectionIT` |
| F2 | `ddl`, `t` and `cascade` events always pass, and a heartbeat's token skips no selected event. (selections.md) | Profile `features` for `ddl` and heartbeats; `SelectionIT` |
| F3 | A selected snapshot and its events give exactly the matching rows. (selections.md) | Profile `features`; `SelectionIT` |
| F4 | A read returns whole rows, or exactly its own `columns`, whatever row the client holds. (selections.md) | Profile `features`; `SelectionIT` |
| F5 | A selection that is invalid, or that DDL has made so, fails by name and skips nothing. (selections.md) | `SelectionIT`, `SelectionLabelIT`, `SelectionTest` |
| F6 | A group stores its selection, and refuses a member with another. (selections.md) | `SelectionIT` |
| F7 | A key with a column list gets no other column, also none that is added later, in events, snapshots and reads, and no DDL text. (security.md) | Profile `features`; `ColumnListIT`. None with Kafka or a restore |
| F8 | DDL that gives a listed name another meaning ends the grant with `PERMISSION_DENIED`. (security.md) | `ColumnListIT`, `ColumnGuardTest` |
| F9 | A key for some tables learns no other table's name. (security.md) | `RestrictionTest`, `ColumnListIT` |

### Current tokens and group controls

| Id | Promise | Check |
| --- | --- | --- |
| C1 | A current token covers every write acknowledged before the call, from any node or gateway; a deposed primary gives none. (consuming.md) | Profile `features`; `CurrentTokenIT` |
| C2 | `Tidemark-Tokens` keeps each shard's later token, and the read `DataSource` shows it. (consuming.md, writing.md) | `TokenSetTest`, `CurrentTokenIT` |
| G19 | After `pause` has returned, no handler starts until `resume`, which continues from the offsets, also through failovers. (consumer-groups.md) | Profile `features`; `GroupControlIT` |
| G20 | `skip` passes that one change and no other. (consumer-groups.md) | The same |
| G21 | A backfill delivers every row of its table, loses no change, and resumes after a failover. (consumer-groups.md) | The same. The profile backfills a table that does not change |
| G22 | A reset to a future time is refused, and `--dry-run` changes nothing. (consumer-groups.md) | `ConsumerGroupIT`, `CommitTimesTest` |

### Binlog readers

| Id | Promise | Check |
| --- | --- | --- |
| N1 | A reader gets exactly the saved transactions, in order, and none that a failover retracts. (binlog-source.md) | Profile `features`, with Debezium's binlog client; `BinlogSourceIT`, `BinlogCasesIT` |
| N2 | All nodes send the same events, and a reader resumes on any by GTID. (binlog-source.md) | Profile `features`; `BinlogSourceIT`, `BinlogFaultsIT` |
| N3 | A reader behind retention, beyond a fork or before an unreproduced quarantine gets error 1236, never a gap. (binlog-source.md) | `BinlogFaultsIT`; profile `features` allows only the first |
| N4 | A snapshot at a binlog address loses no change, and its read lock blocks nobody. (binlog-source.md) | `BinlogSourceIT`, `BinlogFaultsIT` |
| N5 | Only a replication account logs in, and only there. A slow login or a stalled reader loses its connection. (binlog-source.md) | `BinlogSourceIT`, `BinlogFaultsIT`, `ReaderSocketTest` |

### Moves, observers and the topology

| Id | Promise | Check |
| --- | --- | --- |
| V1 | A move loses no write and gives no wrong answer, and finishes after the kill, pause or partition of a participant. (moves.md) | `MoveFaultIT`, `MoveIT`, `MoveSimulationTest`. Only the simulation partitions the new machine during its move |
| V2 | The previous machine, with its disk and file, neither votes nor gives a wrong answer. (topology.md) | `MoveFaultIT`, `MoveIT`, `TopologyIT` |
| V3 | Of two concurrent moves of one voter or to one machine, the second is refused. (moves.md) | `MoveSimulationTest` |
| V4 | Clients, gateways and HAProxy follow moved machines and added shards, and start no added shard at `latest`. (topology.md) | `MoveFaultIT`, `TopologyIT`, `BundleMoveIT`, `TopologyDiscoveryTest` |
| V5 | No write, read, event or failover of another shard waits for shard 0. (topology.md) | Promise 6 in the profiles of two shards; `TopologyIT`, `GatewayPoolIT` |
| V6 | An invalid or concurrent change of the topology or of `config set` changes nothing. (topology.md, configuration.md) | `TopologyIT`, `ConfigCommandsIT`, `TopologySimulationTest` |
| O1 | An observer keeps a replica's promises, and no commit, failover or retention waits for it. (observers.md) | Profiles `observers` and `features`; `ObserverSimulationTest` |
| O2 | An observer with an old or empty disk, or behind retention, serves again by itself. (observers.md) | The same profiles; `ObserverIT` |
| O3 | An observer with a discarded write stops and keeps its data, and its rows never decide a repair. (observers.md) | `ObserverIT` |
| O4 | `nodes promote` forks the shard from an observer, and the lost voters stay out. (observers.md) | `ObserverPromotionIT`, `ObserverIT`. None with a fault at each step |

### Zones, handovers and pools

| Id | Promise | Check |
| --- | --- | --- |
| Z1 | A shard survives the loss of a zone. (zones.md) | Profile `zones` |
| Z2 | Primaries return to their preferred zones, only while the shard is healthy and no hold applies. (zones.md) | Profile `zones`; `PrimaryPlacementIT`, `PlacementSimulationTest` |
| Z3 | The primary role leaves a slow machine, at most 30 times an hour, and loses no write. (operating.md) | Profile `slow`; `SlowPrimaryIT`, `SlowPrimaryPolicyTest`, `StolenCoresSimulationTest` |
| Y7 | A consumer uses its zone's pool, then another zone's, then the replicas, with no gap or duplicate. (gateways.md) | Profile `pools`; `GatewayPoolIT` |
| Y8 | A gateway moves its consumers before it stops, and a dead one leaves the topology after 10 s. (gateways.md) | Profile `pools`; `GatewayRegistrationSimulationTest` |
| Y9 | The gateways' key allows no operator request, and shows no MySQL account. (gateways.md) | `GatewayPoolIT` |
| U15 | `rolling-restart --parallel` restarts several shards at once. (operating.md) | `PrimaryPlacementIT`. None under recorded load |

### Archive

| Id | Promise | Check |
| --- | --- | --- |
| A12 | The archive follows the surviving log through failovers, and its restore equals the primary. (archive.md) | Profiles `archive` and `features`; `ClusterArchiveIT`, `ArchiverTest` |
| A13 | `restore` stops exactly at a token or time. (archive.md) | `PointInTimeRestoreIT`, `RestorePlanTest` |
| A14 | A damaged unit, a gap, a discarded token or a target inside a quarantine is refused, and leaves no data. (archive.md) | `PointInTimeRestoreIT`, `ClusterArchiveIT`, `UnitFormatTest` |
| A15 | No commit waits for the archive, and voters keep what it lacks up to twice the retention. (archive.md) | `ClusterArchiveIT`, `RetentionGuardTest` |
| A16 | Pruning keeps every target within `archive.retention`, and another cluster writes and deletes nothing there. (archive.md) | `ShardArchiveTest` |
| A17 | After exit status 0, `archive --once` has every earlier acknowledged write, unless it printed a gap. (archive.md) | `ArchiveIT` |

### Overload, quarantine and clients

| Id | Promise | Check |
| --- | --- | --- |
| L15 | Overload delays events without errors: commits go first, then live consumers, replays and snapshots. (overload.md) | `AdmissionControllerTest`, on a model. None recorded under faults |
| L16 | A key over its quota gets later events, and beyond a second's worth `OVERLOADED`. (overload.md) | `OverloadIT` |
| L17 | The throttle check refuses while flow control limits commits or a replica has a backlog. (overload.md) | `OverloadIT`, `JobThrottleTest` |
| W15 | One lagging replica does not slow commits. This narrows W13. (flow-control.md) | `FlowPolicyTest`, `LaggingReplicasIT` |
| Q16 | A quarantine covers every table that can differ, and not its unaffected relatives. (quarantine.md) | Profiles `sql` and `repair`; `NarrowQuarantineIT` |
| D19 | DDL logs only the changed tables' part of the catalog. (replication.md) | `IncrementalCatalogIT`, `CatalogChangeTest`; every profile's random DDL |
| T15 | A new `writer` login lacks `LOCK TABLES`, and an `admin` login can see and kill sessions. (security.md) | `AccountsIT` |
| K9 | The connector supports `exactly.once.support=required`. (kafka-connect.md) | None with Kafka's transactions |
| P9 | A Python group has dead letters, and does not use the primary because replicas are slow. (python.md) | `PythonClientIT` |
