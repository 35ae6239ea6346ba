# Design journal

Each file records one problem, the options that were tried with their numbers, and the choice. Entries describe the code of their time; [docs/](../README.md#documentation) describes today's. The developers, testers and reviewers that entries mention are models.

Start with the [overall design](decisions/overall-design.md). The [promises](promises.md) are listed with their checks, their [exceptions](bugs/exceptions.md) with a verdict each, and suspected faults as [leads](bugs/leads.md).

## Decisions

### Overall design and the main job

- [Overall design](decisions/overall-design.md)
- [The baseline commit](decisions/baseline.md)
- [Three releases and Debezium on one machine](decisions/one-machine-comparison.md)
- [Figures of earlier commits](decisions/earlier-figures.md)
- [Where the time goes in the main job](decisions/main-job.md)
- [Separate machines, and direct connections against gateways](decisions/fleet.md)
- [The mixed benchmark](decisions/mixed-benchmark.md)
- [Why mixed traffic collapses](decisions/mixed-traffic.md)
- [Garbage collection](decisions/garbage-collection.md)
- [One memory budget, without collections](decisions/memory-budget.md)
- [Start time, and 48 shards on one machine](decisions/launcher-and-local-cluster.md)
- [Containing failures of tasks, shards and connections](decisions/failure-containment.md)

### Log, commits and failover

- [Fitting JRaft to a long, directly readable log](decisions/raft-integration.md)
- [What a Raft entry costs](decisions/raft-hand-offs.md)
- [Capturing the binlog and the catalog](decisions/binlog-capture.md)
- [Packets, rounds and CPU of a commit](decisions/commit-path.md)
- [Commit stalls](decisions/commit-stalls.md)
- [Commits and the applier on machines whose cores are withheld](decisions/starved-commits.md)
- [A primary without fsync](decisions/primary-without-fsync.md)
- [Role state machine](decisions/role-state-machine.md)
- [When a leader loses its term, and how long an election takes](decisions/election-timing.md)
- [Gaps in the fence and in GTID recovery](decisions/fencing-gaps.md)
- [The recovery rule needs two rounds of reports](decisions/recovery-rule.md)
- [A log that may have lost writes forks into a new history](decisions/forks.md)
- [Peer capabilities](decisions/peer-capabilities.md)
- [A slow primary hands over](decisions/slow-primary.md)
- [The pause of a switchover](decisions/switchover-pause.md)
- [Primaries return to their zones](decisions/primary-placement.md)
- [Commits through a lost zone, slow replicas and restarts](decisions/lost-zone.md)
- [Flow control, clones and a stalled disk](decisions/flow-control.md)

### Replicas and equal copies

- [Accepting every statement](decisions/accepting-every-statement.md)
- [Rewriting row transactions for the applier](decisions/transaction-rewriter.md)
- [State that row events do not carry](decisions/state-outside-row-events.md)
- [The cost of applying and tracking transactions](decisions/replica-apply-cost.md)
- [XA transactions on replicas without a binlog](decisions/xa-on-replicas.md)
- [Reading the catalog after DDL](decisions/incremental-catalog.md)
- [Logging catalog changes](decisions/catalog-changes.md)
- [Quarantining tables](decisions/quarantine.md)
- [Quarantining only what can differ](decisions/narrow-quarantines.md)
- [Comparing and repairing copies](decisions/compare-and-repair.md)
- [Two MySQL series](decisions/mysql-versions.md)

### Reads and the row cache

- [The row cache](decisions/row-cache.md)
- [The row cache ahead of MySQL](decisions/cache-ahead-of-mysql.md)
- [One cache effect, and what the cache may conclude from the log](decisions/cache-effects.md)
- [Reads that overlay the log on MySQL](decisions/change-overlay.md)
- [Batched cache reads](decisions/batched-reads.md)
- [Reads of related rows](decisions/related-reads.md)
- [Equal related reads share one miss](decisions/shared-misses.md)
- [Replays whose rows have left the cache](decisions/uncached-replays.md)
- [One row encoding for events, the cache and SQL](decisions/row-encoding.md)
- [Keys, cascades and tokens that identify the right rows](decisions/row-identity.md)
- [Current tokens](decisions/current-tokens.md)
- [Rows that do not fit the heap](decisions/large-row-limits.md)

### Event delivery and gateways

- [Event delivery: tail, replay and large rows](decisions/event-delivery.md)
- [One delivery path, and large transactions that others skip](decisions/shared-delivery.md)
- [Other tables' delay behind a bulk transaction](decisions/bulk-transaction-delay.md)
- [A large transaction beside other shards](decisions/shard-isolation.md)
- [Flush pacing](decisions/flush-pacing.md)
- [Pacing by the link's delay](decisions/link-pacing.md)
- [Snapshots and replays beside live consumers](decisions/background-pacing.md)
- [Overload control](decisions/overload-control.md)
- [Recovering on a saturated link](decisions/overload-recovery.md)
- [Fairness between API keys on the HTTP listener](decisions/http-fairness.md)
- [Snapshots without locks](decisions/snapshots.md)
- [Row filters and column selection](decisions/selections.md)
- [Shape of the binary protocol](decisions/wire-protocol.md)
- [Compact frames](decisions/compact-frames.md)
- [Gateway pools](decisions/gateway-pools.md)
- [The cost of a read-back on gateways and consumers](decisions/hot-path.md)
- [The fan-out on starved machines](decisions/starved-fan-out.md)

### Clients and consumer groups

- [Choosing a replica, and hedged reads](decisions/client-routing.md)
- [Routing by measured delay](decisions/routing-by-delay.md)
- [Catching up from far behind](decisions/client-backpressure.md)
- [The client's Netty and Jackson](decisions/client-dependencies.md)
- [A new process that catches up once](decisions/catch-up.md)
- [Simple consumers after a pause](decisions/read-ahead.md)
- [Subscriptions that name an unknown table](decisions/unknown-tables.md)
- [Consumer groups without a coordinator](decisions/consumer-groups.md)
- [Where a group starts, and what its offset covers](decisions/group-starts.md)
- [Scheduling a group's handlers](decisions/handler-scheduling.md)
- [The Python client](decisions/python-client.md)
- [Debezium compatibility and failed shards in the Kafka connector](decisions/debezium-compatibility.md)

### Operations and security

- [The topology is stored in the cluster](decisions/topology.md)
- [Replacing a machine without a membership change](decisions/node-replacement.md)
- [Moves](decisions/moves.md)
- [Observers](decisions/observers.md)
- [Settings without copied files](decisions/config-overrides.md)
- [One declaration per setting](decisions/setting-declarations.md)
- [Verifying backups and adoptions](decisions/backups-and-adoption-checks.md)
- [The log fetch and the archive's units](decisions/log-fetch.md)
- [The archive and restore to a point in time](decisions/point-in-time-restore.md)
- [The committed log as a replication source](decisions/binlog-source.md)
- [Where service keys live](decisions/api-key-storage.md)
- [Merging API keys between shards](decisions/api-key-merging.md)
- [Column lists on API keys](decisions/column-lists.md)
- [MySQL logins for services](decisions/service-accounts.md)
- [Changing credentials on a running cluster](decisions/credential-changes.md)
- [Failover history, lag in seconds and a lost node in the console](decisions/failover-history.md)
- [Operating from the manual](decisions/operator-trial.md)

### Testing

- [Checking every answer](decisions/answer-checking.md)
- [A sample of the fault campaign](decisions/fault-campaign-sample.md)
- [What random SQL found on a whole cluster](decisions/differential-test.md)
- [Can the tests fail?](decisions/safety-removals.md)
- [Recorded checks of selections, tokens, binlog readers, group controls and moves](decisions/feature-checks.md)

## Bugs

- [A failed `adopt` persisted `read_only = OFF`](bugs/adopt-persists-writable-source.md)
- [`adopt` kept the privilege to choose GTIDs](bugs/adopted-applier-privilege.md)
- [`adopt` installed wrong rows and missed open XA transactions](bugs/adoption-cutover.md)
- [A backup held a quarantined table](bugs/backup-during-quarantine.md)
- [`backup` took a node that had missed a restore for current](bugs/backup-of-old-history.md)
- [`backup` certified a replaced machine's data as current](bugs/backup-of-replaced-machine.md)
- [After a fork, a backup's token was invalid](bugs/backup-token-after-fork.md)
- [The archive trusted one clock, one backup and one mount](bugs/archive-backup-selection.md)
- [A blocked handler stopped more than its key](bugs/blocked-handlers.md)
- [Commands that write bundles failed on a UTF-16 file](bugs/bundles-from-utf16-files.md)
- [A repair deleted a row that the primary had lost by a cascade](bugs/cascade-during-repair.md)
- [A cascade took a difference outside its mark](bugs/cascade-through-undecided-key.md)
- [The expiry metric ignored the authorities](bugs/certificate-expiry-metric.md)
- [A second process overwrote a running node's certificate copies](bugs/certificates-written-before-lock.md)
- [`completion_type: CHAIN` made token reads stale](bugs/chained-transaction-keeps-read-view.md)
- [Replicas skipped rows beside a quarantined table](bugs/child-of-quarantined-table.md)
- [A Java client used only three of the listed gateways](bugs/client-ignores-fourth-gateway.md)
- [A kill after DISABLE KEYS led to a clone](bugs/clone-after-disable-keys.md)
- [A clone of the primary decided undecided keys](bugs/clone-decides-undecided-key.md)
- [A clone missed a quarantine that began and ended during it](bugs/clone-misses-short-quarantine.md)
- [A clone used other addresses and authorities than its node](bugs/clone-uses-outdated-configuration.md)
- [`replace-node` and `rolling-restart` beside a quarantine](bugs/commands-beside-a-quarantine.md)
- [Commands took a copy that needs a clone for exact](bugs/commands-ignore-needed-clone.md)
- [The comparison ignored quotes inside an expression's literals](bugs/comparison-ignores-quotes-in-literals.md)
- [The comparison missed differences in JSON types and in definitions](bugs/comparison-misses-differences.md)
- [The comparison skipped rows whose keys are equal in two partitions](bugs/comparison-skips-equal-keys.md)
- [Concurrent `replace-node` commands emptied a local shard](bugs/concurrent-replacements.md)
- [A replica on a copy of its primary's data directory skipped writes](bugs/copied-data-directory-skips-write.md)
- [A generated `CREATE TABLE` shifted a `TIMESTAMP` default on replicas](bugs/copied-timestamp-default.md)
- [A corrupt file of the log's base was never repaired](bugs/corrupt-snapshot-file.md)
- [A crash of the primary marked all three copies](bugs/crash-marks-all-copies.md)
- [The snapshot cursors of several shards exceeded the request limit](bugs/cursors-exceed-request-limit.md)
- [A damaged node never cloned under a newer MySQL series](bugs/damaged-node-during-upgrade.md)
- [A node with a damaged table file never cloned](bugs/damaged-tablespace-header.md)
- [An upgraded replica kept values that the primary had recomputed](bugs/ddl-algorithm-during-mysql-upgrade.md)
- [DDL beside a restored XA transaction crashed MySQL](bugs/ddl-beside-restored-xa.md)
- [DDL gave replicas other values without a quarantine](bugs/ddl-gives-replicas-other-values.md)
- [A clone deleted the only copy of saved writes](bugs/discarded-writes-deleted.md)
- [A blocked call stopped its shard after a member joined and left](bugs/drain-never-ends.md)
- [An event had the values from before its statement's own cascade](bugs/event-before-own-cascade.md)
- [Conversions of other tables made a token expire for reads](bugs/evicted-conversions-expire-tokens.md)
- [Reads misjudged keys around a partition exchange](bugs/exchange-misjudges-keys.md)
- [The expiry metric missed a root authority](bugs/expiry-of-the-root-authority.md)
- [A failed statement's trigger makes MySQL log other rows than it keeps](bugs/failed-statement-with-unsafe-program.md)
- [A failing delete of a text key stopped the inserts of other keys](bugs/failing-text-key.md)
- [The first connection to a paused replica failed after 6 s instead of 2](bugs/first-connection-to-paused-replica.md)
- [A forced primary overwrote the former primary's rows](bugs/forced-primary-overwrites-marked-copy.md)
- [A node with another shard's data directory took over the shard](bugs/foreign-directory-wins-election.md)
- [A gateway answered a new token from the old history's cache](bugs/gateway-answers-from-old-history.md)
- [A gateway returned another row after the nodes' upgrade](bugs/gateway-keeps-old-nodes-answer.md)
- [An oversized row of a forbidden table ended a subscription through a gateway](bugs/gateway-relays-forbidden-large-row.md)
- [Through gateways, one API key took the snapshots of all keys](bugs/gateway-shares-snapshot-quota.md)
- [A generated `CREATE TABLE` rounds a `FLOAT` default (open)](bugs/generated-table-rounds-float-default.md)
- [A generated CREATE TABLE lacked its options](bugs/generated-table-without-options.md)
- [A new group skipped the commits of its first second](bugs/group-creation.md)
- [Faults of group members, found by reading the code](bugs/group-members.md)
- [A group's offset revealed a key of a forbidden table](bugs/group-offset-reveals-key.md)
- [A group skipped the events of a restored and trimmed shard 0](bugs/group-skips-restored-shard.md)
- [A new group skipped a transaction that was still committing](bugs/group-skips-running-commit.md)
- [An in-place rebuild loses rows, and the primary answers without them](bugs/in-place-rebuild-loses-rows.md)
- [A cascade reaches other rows on a replica](bugs/inexact-cascades.md)
- [Inexact DDL left connected tables unmarked](bugs/inexact-ddl-spreads-to-connected-tables.md)
- [An in-place rebuild hid that its DDL was inexact](bugs/inexact-in-place-rebuild.md)
- [A number that its column cannot hold found a row, or hid another](bugs/inexact-numeric-keys.md)
- [A new primary repeated an XA transaction with another result](bugs/inexact-xa-prepared-again.md)
- [An unexpected failure of a read was not retryable](bugs/internal-read-error.md)
- [An interrupted `cluster add-shard` left a shard without certificates](bugs/interrupted-add-shard.md)
- [An interrupted `restore` or `adopt` led to an empty shard](bugs/interrupted-import.md)
- [A crash during a rename across databases caused a clone](bugs/interrupted-rename-clones.md)
- [An isolated shard accepts a revoked key or a dropped login (open)](bugs/isolated-shard-accepts-revoked-key.md)
- [A Kafka snapshot accepts a misspelled table](bugs/kafka-accepts-unknown-table.md)
- [Adding a table to a Kafka connector dropped the changes of a keyless table](bugs/kafka-added-table-drops-keyless-changes.md)
- [A cascade to NULL stopped a shard's Kafka records](bugs/kafka-cascade-null.md)
- [A Kafka worker's crash before its first offset flush lost deletes](bugs/kafka-first-offset.md)
- [The Kafka connector ignored an offset of `earliest`](bugs/kafka-ignores-named-offset.md)
- [One shard's oversized record fails the whole Kafka task](bugs/kafka-oversized-record-fails-task.md)
- [The Kafka connector does not notice an API key with more tables](bugs/kafka-wider-api-key.md)
- [A read-back returned another row after a key was added in a shadow table](bugs/key-added-in-shadow-table.md)
- [A read returned another row after a table swap had replaced its key](bugs/key-replaced-under-another-name.md)
- [A resumed snapshot omitted and repeated keyless rows with a virtual column](bugs/keyless-snapshot-virtual-column.md)
- [A snapshot could not start a table without a key that was never idle](bugs/keyless-table-never-idle.md)
- [A repair after a known cause overwrites unrelated right rows (open)](bugs/known-cause-overwrites-right-rows.md)
- [A read-back returned another row after a rename of over 64 names](bugs/large-rename-without-conversions.md)
- [The background comparison took over a minute](bugs/late-comparison.md)
- [A former primary that returned late after `force-promote` deleted its rows](bugs/late-former-primary-deletes-rows.md)
- [A login could change its own password](bugs/login-changes-own-password.md)
- [HTTP could not resume a snapshot inside long keys](bugs/long-snapshot-cursor.md)
- [A maintenance statement on a replica without a primary led to a clone](bugs/maintenance-statement-without-primary.md)
- [A Java member ignored a reset after a restore](bugs/member-ignores-reset.md)
- [One key replacement refused reads at every later swap](bugs/mismatch-at-every-swap.md)
- [Empty nodes could not clone a copy that had missed a password rotation](bugs/missed-rotation-blocks-clone.md)
- [MySQL's defects that stay open](bugs/mysql-defects-without-a-cure.md)
- [A restarted MySQL loaded the certificate that its node had refused](bugs/mysql-loads-refused-certificate.md)
- [A kill caused a clone of intact data](bugs/needless-clones.md)
- [A shard that was added or restored during a rotation refused the old password](bugs/new-shard-refuses-old-password.md)
- [A Java client of release 0.1.0 builds an invalid token after a fork (no longer supported)](bugs/old-client-token-after-fork.md)
- [A peer's old disk image readmitted a replaced machine](bugs/old-configuration-readmits-replaced-machine.md)
- [A node of release 0.1.0 refuses an upgraded node's snapshot token (open)](bugs/old-node-refuses-snapshot-token.md)
- [A change that MySQL omitted can have no row event (open)](bugs/omitted-change-without-repair-event.md)
- [An XA transaction that `force-promote` dropped stayed prepared in the log](bugs/omitted-xa-stays-prepared.md)
- [A primary confirmed writes as the only usable copy](bugs/only-copy-confirms-writes.md)
- [A pooled connection could keep an old read view](bugs/open-read-view-in-pool.md)
- [Commands overwrote the certificates of an operator's authority](bugs/own-authority-overwritten.md)
- [A partition comment in `CREATE TABLE ... SELECT` stopped both appliers](bugs/partition-comment-in-generated-table.md)
- [A wait for a pooled connection outlasted its replica](bugs/pool-wait-after-replica-crash.md)
- [Stored positions mishandled an added shard](bugs/positions-without-added-shard.md)
- [A node without a MySQL process reported itself as primary](bugs/primary-without-mysql.md)
- [A trigger or function that sets `foreign_key_checks` left differing copies](bugs/program-sets-foreign-key-checks.md)
- [A Python group at `earliest` passed events that it never handled](bugs/python-earliest.md)
- [A Python group took an added shard for a fork](bugs/python-group-fails-added-shard.md)
- [Silent shards delayed a Python group's other shards](bugs/python-group-waits-for-silent-nodes.md)
- [A reassignment ended a Python member's `INVALID_TOKEN`](bugs/python-member-forgets-fork.md)
- [A running Python member continued after a restore](bugs/python-member-ignores-restore.md)
- [Rows without a table map quarantined all open tables](bugs/quarantine-of-all-open-tables.md)
- [A quarantined copy became primary](bugs/quarantined-copy-becomes-primary.md)
- [A read gave another row after DDL renumbered an exchanged partition](bugs/read-after-partition-exchange.md)
- [A read-back returned the event's own row, and groups skipped events](bugs/read-back-of-removed-table.md)
- [A read gave null for a row whose key DDL had converted](bugs/read-misses-converted-key.md)
- [A valid read failed permanently while a replica applied a type change](bugs/read-refused-during-type-change.md)
- [A read returned another row, or the wrong error, after DDL replaced its key](bugs/read-returns-other-row.md)
- [A read decoded keys with the table's former character set](bugs/read-with-stale-character-set.md)
- [Reads waited for the applier after DDL of a routine](bugs/reads-wait-after-routine-ddl.md)
- [Crash recovery dropped a confirmed `XA COMMIT`](bugs/recovery-drops-xa-commit.md)
- [Crash recovery confused two transactions with one xid](bugs/recovery-with-reused-xid.md)
- [A refused MySQL upgrade caused endless clones](bugs/refused-upgrade-clones.md)
- [A repair displaced an undecided row](bugs/repair-displaces-undecided-row.md)
- [A repair saved other rows than it removed](bugs/repair-saves-inexact-rows.md)
- [`replace-node` took a stopped peer for an exact copy](bugs/replacement-beside-stopped-peer.md)
- [`replace-node` lost an acknowledged write without `--accept-data-loss`](bugs/replacement-forks-without-consent.md)
- [A node that was rebuilt during a rotation refused the old password](bugs/replayed-password-rotation.md)
- [Four generated programs restarted a replica's MySQL](bugs/replica-clones-after-generated-sql.md)
- [A replica kept applier workers that were slower than one thread](bugs/replica-keeps-slow-workers.md)
- [`rolling-restart` stopped a primary that had no successor](bugs/restart-discards-inexact-xa.md)
- [A restored marker, or a node's former machine, voted saved writes away](bugs/restored-marker-votes.md)
- [Open faults in restoring prepared XA transactions](bugs/restored-xa-transactions.md)
- [Resume positions that were still `latest`](bugs/resume-positions.md)
- [A retained snapshot cursor expired at a keyless table](bugs/retained-snapshot-cursor-expires.md)
- [Retention deleted what MySQL had not synced](bugs/retention-passes-unsynced-commits.md)
- [A node that missed a fork served the discarded writes](bugs/returning-node-serves-discarded-writes.md)
- [A node that missed a recovery could vote it away](bugs/returning-node-undoes-fork.md)
- [A duplicate key error beside an unsafe trigger causes a failover](bugs/rolled-back-rows-cause-failover.md)
- [`rolling-restart` used the roles of its start](bugs/rolling-restart-stale-roles.md)
- [A binlog rotation beside a waiting `XA COMMIT` voided the checkpoint](bugs/rotation-voids-checkpoint.md)
- [Row numbers of an in-place rebuild blocked all waits](bugs/row-numbers-block-waits.md)
- [Replicas lacked rows that MySQL discarded before a savepoint](bugs/rows-discarded-before-savepoint.md)
- [A self-join update quarantined its table](bugs/self-join-quarantine.md)
- [Server-sent events of several shards repeated a keyless table's rows](bugs/server-sent-events-repeat-keyless-rows.md)
- [Session defaults in `mysql_options` broke the node's own SQL](bugs/session-defaults-break-node.md)
- [A snapshot that resumed twice omitted a row that a cascade had moved](bugs/snapshot-cascade-before-rename.md)
- [Some valid snapshot cursors do not resume (open)](bugs/snapshot-cursor-refused.md)
- [A snapshot decoded large rows that it did not need](bugs/snapshot-decodes-large-rows.md)
- [A snapshot dropped the deletes between two primary keys](bugs/snapshot-drops-deletes-between-keys.md)
- [A snapshot dropped the events before the rename of a table without a key](bugs/snapshot-drops-keyless-events-before-rename.md)
- [A snapshot omitted one of two rows with equal keys](bugs/snapshot-equal-keys-in-partitions.md)
- [A snapshot omitted a delete after its table's `DROP PRIMARY KEY` had expired](bugs/snapshot-misses-expired-key-removal.md)
- [A resumed snapshot omitted an added table](bugs/snapshot-omits-added-table.md)
- [A snapshot that resumed after a fork omitted rows](bugs/snapshot-omits-rows-after-fork.md)
- [A snapshot omitted a table whose DROP TABLE a fork lost](bugs/snapshot-omits-table-after-lost-drop.md)
- [A snapshot omitted rows under a prefix key in three more collations](bugs/snapshot-prefix-key-cjk-collations.md)
- [A snapshot omitted rows of a table with a prefix key](bugs/snapshot-prefix-key-order.md)
- [One shard's refused snapshot stopped the other shards](bugs/snapshot-refusal-stops-all-shards.md)
- [A snapshot row had a token after a cascade that followed it](bugs/snapshot-row-ahead-of-cascade.md)
- [One `ALTER TABLE` made both replicas restart MySQL indefinitely](bugs/sort-error-restarts-replicas.md)
- [A replica computes a stored column without the writer's variable](bugs/stored-column-with-unlogged-variable.md)
- [A switchover killed MySQL during a long statement](bugs/switchover-kills-mysql.md)
- [A switchover killed MySQL during a large transaction under `LOCK TABLES`](bugs/switchover-under-lock-tables.md)
- [Recurring quarantines block `switchover` (open)](bugs/switchover-under-recurring-quarantines.md)
- [`tail` succeeded without one of its shards](bugs/tail-silent-shard.md)
- [An empty `.prepared` file counted as intact](bugs/truncated-prepared-file.md)
- [A truncated `tidemark.properties` was misread or misnamed](bugs/truncated-state-file.md)
- [Two members owned one shard](bugs/two-owners.md)
- [A copy that missed a comparison became primary](bugs/uncompared-copy-becomes-primary.md)
- [One kill during DDL left a shard without a primary](bugs/unconfirmed-ddl-blocks-promotion.md)
- [A `DEFAULT` expression gave each copy other values](bugs/unreproducible-default.md)
- [A node forgot the key conversions from before its upgrade](bugs/upgrade-forgets-conversions.md)
- [A view had another week format on the replicas](bugs/view-stores-week-format.md)
- [A `where` read omitted a row of the primary (open)](bugs/where-read-misses-row.md)
- [A write without BEGIN causes a failover](bugs/write-without-begin.md)
- [The cascade of an XA transaction matched a surviving child](bugs/xa-cascade-matches-surviving-child.md)
- [An XA transaction gave other events after a failover](bugs/xa-events-after-failover.md)
