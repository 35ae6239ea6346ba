# Accepting every statement

## Problem

The only way to refuse a logged transaction is to kill the primary. Three guards, two expression analyzers and a shadow table verifier did that
whenever a replica might compute another value, so an index on `DATE(created_at)` failed over on every start of Flyway. With quarantine and
repair, the capture only has to log what replicas lack, and mark what it cannot know.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where attributes go | Injected binlog events; tagged fields of the entry | Tagged fields. Events stay as MySQL wrote them, and a large transaction's attributes are known only at its last chunk. An entry has the lowest version that holds it, so one capability check decides the format |
| The corrected `CREATE TABLE` | State in the replayer and its checkpoints; a forward scan | A scan to the correction or the next term. It needs no state, and retention never deletes a correction before its statement. Events keep the logged text, so they do not wait |
| Which expressions depend on the session | The exact analyzers, about 840 lines; an allowlist of 130 | The allowlist. A false positive now costs a lookup, not a failover |
| Row numbering | Prove from the log that the physical orders are equal; always compare | Always compare. `insert_id` is cleared before the commit, so no proof is complete |
| Lookups beside a waiting account statement | A prepared statement; an active role; a bounded wait | A bounded wait on another thread, then a quarantine |
| `MEMORY` temporary tables | Enable the engine; substitute it | Substitution. No setting permits only temporary ones, and a permanent one cannot be rolled back |
| A replica's own GTID after `OPTIMIZE` | Restart without the binlog; reset the GTIDs online; an empty transaction on the primary | The empty transaction, with the restart as its fallback. A reset was not tried: a crash during it would cost a clone |
| `RESET BINARY LOGS AND GTIDS` | Survive it; reserve `RELOAD` | Reserve it, and grant the `FLUSH_` privileges instead |

While a `CREATE USER` waited for its acknowledgment on 8.4.2, `SHOW CREATE TABLE`, `SHOW PROCESSLIST` and plain `SELECT`s answered. `variables_by_thread`
and the dictionary's views blocked, prepared or not. With an active role, the views blocked in both of two runs, and `variables_by_thread` in one.

## Cost of the performance schema

MySQL 9.3.0 with `max_connections=1000`, three runs of 16,000 inserts on 8 connections. The machine was overloaded, and the CPU figures show only that the noise exceeds the cost.

| Setting | Resident MiB, idle and after the load | CPU per insert, µs |
| --- | --- | --- |
| Off | 236, 254 | 166; 153; 210 |
| Minimal (chosen) | 248, 261 | 207; 216; 180 |
| MySQL's default | 480, 502 | 161; 174; 137 |

## Wrong guesses

- That MySQL logs `ROLLBACK` after a change to a non-transactional temporary table. In row format it does not.
- That `disabled_storage_engines` covers every table. `CREATE TEMPORARY TABLE ... SELECT` keeps `MEMORY`.
- That `information_schema.PROCESSLIST` is safe to poll. It fails with error 3854 while any statement contains an emoji.
- That setting the client's character set is enough for generated text. MySQL then converts its literals to the logged connection collation.
- That generated text ends with `START TRANSACTION`. It is a table option, and a partition clause follows it.
- That `SHOW CREATE TABLE` is exact. It prints `?` for a label above U+FFFF, so such labels are read from a temporary copy of the column.

## What remains

The catalog is read under a lock on `mysql.user`, which is queued before DDL is acknowledged. An account statement that holds the grant tables first is
acknowledged at once, but MySQL can merge its commit with a later write's, which may need the new catalog. After 2 s that write is logged under the previous
catalog and its tables are quarantined. If the DDL can have changed its cascades, it is refused instead, because a failover costs only time and wrong events cannot
be repaired. No test has produced either case.
