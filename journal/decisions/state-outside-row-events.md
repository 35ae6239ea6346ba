# State that row events do not carry

The guards and the verifier described here have been replaced: see [accepting-every-statement.md](accepting-every-statement.md).

## Scheduled events

An applier stores every created or altered event as `REPLICA_SIDE_DISABLED`, whether the user enabled or disabled it. Events therefore
stopped at the first failover, and a replica could not tell which ones to enable.

| Option | Verdict |
| --- | --- |
| Enable every replicated event at promotion | Wrong: it also enables those that the user disabled |
| Keep the enabled events in the logged catalog | Not built. The catalog is a separate entry, so a leader can fail between a confirmed `DISABLE` and its catalog |
| Feed the statement with another server id if the event is enabled | Chosen. MySQL stores that id as `ORIGINATOR` in the statement's own commit, and clones and backups carry it. No format changes |

An `ALTER EVENT` without a status also overwrites the originator, so for it the feed waits for the applier and reads the previous one.
A promotion enables the events without logging that. Three things went wrong on the way:

- `ALTER EVENT` replaces the definer and the character set in which the body is parsed. The node repeats both, and sends the name in that
  character set. `PREPARE` would have converted it, but does not support the statement.
- A daily event ran twice when the failover fell into the second of its `STARTS`. The promotion now waits for that second to end.
- MySQL does not log that a preserved one-time event has run. An overdue event is disabled, since skipping is safer than repeating.

## The writer's time zone

A script ran about 40 groups of unusual statements and compared dumps, events and reads on all copies. The assumption that a replica stores the
logged value of a stored generated column was wrong: it computes the value again, in the session that `BEGIN` describes. `BEGIN` has a time
zone only if the first changing statement used one. Otherwise the applier kept the zone of an earlier transaction, so one session with its
own zone gave other writers' rows different values on the replicas. The `BEGIN` that the feed made for an XA commit had no variables at all.

The feed now adds the server's zone to a `BEGIN` without one, and copies the variables of `XA START`. Writers that keep the server's zone
are exact. A writer with its own zone still is not, if MySQL does not log that zone:

| Option for that case | Why it was not built |
| --- | --- |
| Make the applier keep the logged value | `Rows_log_event::unpack_current_row` recomputes each generated column that has an index or a written base column, and has no switch (read in a fork of MySQL 8, observed on 8.4.2) |
| Give replicas ordinary columns | A promoted replica would no longer compute them |
| Remember each connection's last logged zone | A guess: connection ids repeat, and a session can change its zone back |
| Read the waiting session's zone from `performance_schema.variables_by_thread` | The likeliest full fix. It needs the performance schema, which nodes turn off, and a query in the commit path |

The case was first only documented, because each refusal costs a failover. Such definitions are now refused. On two stock servers, 16 of 30
expressions gave the replica another value. Two guesses were wrong: `WEEK(d)` takes its mode when the DDL is parsed, so the definition itself can
diverge, and text with a zone offset is converted to the session's zone without any `TIMESTAMP`. `div_precision_increment` and the locale of
`DAYNAME` come from the session that opened the table, which need not be the writer.

The guard does not parse `ALTER TABLE`. `information_schema` shows a waiting statement's definition under `READ UNCOMMITTED`, with normalized
expressions, so adoption uses the same analysis. Only what the committed definition lacks is refused, which keeps older tables alterable.
`DependentExpressionIT` compares each verdict on a stored column with the values that MySQL computes in three sessions.

One cost remains. An account statement that starts to wait just before that read blocks it, and its timeout of 5 s causes a failover; the guard
therefore reads only tables that can have expressions.

A second set of statements found that MySQL escapes backslashes in the `CREATE TABLE` that it generates for `CREATE TABLE ... SELECT`, but logs
the session's `NO_BACKSLASH_ESCAPES`. Replicas got other `ENUM` labels and defaults. The feed clears that mode for generated statements.

Under that mode the writer also misreads the new table's expressions, so the logged text escapes their literals twice (8.4.2 and 9.3.0).
The correction usually hid this, but `SHOW CREATE TABLE` prints the same text when it gets the writer's open table from MySQL's table cache (1 of 16 connections).
The first sign was one failure on 8.4.2, which looked like a difference between versions. `FLUSH TABLES` or `HANDLER ... OPEN` before the read
would let later DDL precede it (not built). `ExpressionLiterals` instead removes one level of escapes if the literals equal the logged ones,
which also covers a lost correction.

## The writer's `sql_mode`

Two of those 16 differences came from a `sql_mode` change inside the transaction, of which the binlog has no trace. A trigger's stored mode is enough.

| Option | Verdict |
| --- | --- |
| Refuse the definitions | It would exclude almost every expression on a `CHAR` or temporal column |
| Feed the base columns and the logged value as two row events | Not built. The applier still recomputes indexed columns and before images (read in 8.0.40's `log_event.cc`) |
| Search for a mode that reproduces the row, and log it | Not built. It needs the evaluation below plus a new log format |
| Replay the events into a copy of the table with `BINLOG` | Exact, but not built. A write to a real table waits for the global read lock of a switchover, which waits for the unacknowledged commit |
| Evaluate in a temporary table on the primary, and refuse a difference | Chosen. Tests run it under the global read lock, beside a waiting account statement and beside a waiting `ALTER` |

The temporary table has the expressions as virtual columns. Rows are inserted under a permissive mode and selected under the transaction's,
because a strict insert would change an old `2027-00-01` and refuse a harmless update. Values come from the row image's bytes. JSON is
sent as text inside a `JSON_REPLACE` of each scalar that text changes: the decimal `1.50` becomes a double, and MySQL parses some doubles inexactly.
The first version used constructors, which were up to ten times as long, and so fell back to plain text above 256 KiB and refused valid writes.

`ExpressionVerifierIT` replays 560 seeded transactions through MySQL's applier, and each verdict must equal the outcome. Verification adds
0.7, 0.9 and 1.5 ms to a lone commit, and lowers a large transaction from about 200,000 to 55,000 rows/s (three rounds, busy machine).
An allowlist exempts common expressions. `DATE(dt)` and a few similar forms skip the query for a valid date that cannot round up to the next minute.
That gave 201,000, 189,000 and 185,000 rows/s and 623, 569 and 478 lone commits/s, beside 51,000, 56,000 and 48,000 and 423, 390 and 370 for
`LAST_DAY(dt)`, which still needs the query (alternated).
A promotion now waits for the dictionary query of all expressions, which took 121 ms for 2,000 tables beside the catalog's 53 ms (one run, busy machine).

With a `CHECK` and two generated columns in each of 2,000 tables, a promotion took 85 s (one run, busy machine). MySQL joined `TABLE_CONSTRAINTS`
and `CHECK_CONSTRAINTS` by visiting every table of the database for each constraint, although the views alone took 76 and 39 ms. Each table also
needed a query for its columns and one per virtual column, of 2 and 5 ms. The join is now in Java, and columns and indexes are read in bulk.
Three promotions then took 1.8, 1.1 and 1.2 s. The two changes were not timed separately.

Wrong guesses, all found by the tests:

- `STR_TO_DATE` takes its mode from the session that opened the table, not from the statement. On a replica that can be any reader, so such
  rows are evaluated in two tables, opened under the most and the least permissive mode.
- A session with `NO_BACKSLASH_ESCAPES` that opens a table misreads the literals of its expressions. The feed clears that mode in `BEGIN`,
  and DDL may not add such a generated column.
- A `TIME` of 24 hours or more can change each time that MySQL converts it to JSON, so it is sent as a string.
- One flag for all tables with unread DDL made the guard read the dictionary too often, and hit the timeout above. It is a set of tables again.

## Variables of `ALTER TABLE`

A script compared all copies after 79 further groups of statements. `ADD COLUMN ... DEFAULT (n / 7)` and `DEFAULT (WEEK(d))` filled replicas
differently, and are now refused from the statement's text. So did `insert_id` and `old_alter_table`. The binlog is the same with and
without them, and the table is locked until the acknowledgment.

| Option | Verdict |
| --- | --- |
| Refuse every statement that they could affect | It would refuse each `MODIFY id INT AUTO_INCREMENT` |
| Log a checksum of the table, and clone a copy that differs | Not built: a table scan and a new log format |
| Read the waiting session's `variables_by_thread` | Wrong guess. It showed `insert_id` as 0 for a statement that had numbered from 50, because the copy clears it. With default sizing, the performance schema also raised the resident memory from 235 to 481 MiB (one run) |
| Read `variables_info` | Chosen. It works with the performance schema off, and records an assignment by any session, also in a routine, a prepared statement or a hint. It names no session and no value, so one assignment counts until MySQL restarts, which the refusal causes |

The variables that an account without global privileges can set were then listed, and the plausible ones tried. That found a worse case, which needs no `SET`:

| Variable | Result |
| --- | --- |
| `innodb_parallel_read_threads` | With the default of 4, `ADD id INT AUTO_INCREMENT PRIMARY KEY` gave three different numberings in three runs, for 20,000 and for 600,000 rows. With 1 they were equal. Earlier tests had too few rows for a second scan thread. Nodes now fix it at 1 |
| `innodb_ddl_buffer_size` | If the primary key stays, the numbers have gaps that move with the buffer size. Nodes fix it. Insert order and a rolled-back update did not change the highest number |
| `innodb_ddl_threads` | No effect on the numbers |
| `sql_quote_show_create` | At 0 the dictionary stores expressions without backticks, so the analysis saw no columns. It now quotes them itself; `mysqldump` sets this variable, so an assignment cannot be refused |
| `max_sort_length`, `sort_buffer_size` | They can change `ALTER TABLE ... ORDER BY` (not tried). The node's readers set both, so numbering sorted rows is refused from the text |
| The two stopword variables | They change a `FULLTEXT` index, but no row: MySQL refuses `MATCH` in generated columns, defaults, index expressions and constraints, and nodes never use it. Refused for a statement that defines such an index; a rebuild of an existing one is not checked |
| `last_insert_id`, `rand_seed1`, `block_encryption_mode` | MySQL itself refuses their functions in a new column's `DEFAULT` |
| `max_points_in_geometry` | It can only make an applier fail, which rebuilds that replica (not tried) |

One scan thread has a cost. On 600,000 rows, `ADD KEY` took 7.5, 8.2 and 8.6 s instead of 5.0, 5.0 and 4.8 s, and `COUNT(*)` took 89, 88 and 89 ms
instead of 41, 29 and 28 ms (alternated, busy machine).

`OPTIMIZE TABLE` also obeys `old_alter_table`, and commits before it is logged, so its refusal clones the former primary.

`OPTIMIZE LOCAL TABLE` changes a stored column in the same way, but leaves no trace in the binlog. The assumption that an ordinary account
can run it was wrong. MySQL 8.4 requires the global privilege `OPTIMIZE_LOCAL_TABLE`, also for `OPTIMIZE PARTITION LOCAL`, in a prepared
statement and in a routine. `super_read_only` refuses it even for `root`, so replicas were never exposed. Adopted accounts could keep the privilege.

| Option | Verdict |
| --- | --- |
| Compare `Com_optimize` or InnoDB's table ids with the log, and clone on a difference | Not built: a check after each read, and a clone for a statement that MySQL can refuse |
| Make the privilege reserved at adoption | Chosen. It costs nothing at run time. MySQL's upgrade script grants it to every `SYSTEM_USER`, so the locked `mysql.sys` and `mysql.infoschema` are exempt |

The other `LOCAL` forms need no global privilege. `REPAIR` and `ANALYZE` were not logged and changed no value. `REBUILD`, `COALESCE`, `ADD` and
`REORGANIZE PARTITION` were logged despite `LOCAL`, so the checks of `ALTER TABLE` apply.

## Tables of earlier releases

A session on a replica that opened such a table changed what the applier stored afterwards, for division, `DAYNAME` and an escaped literal.
The first attempt did not reproduce that, because the two sessions used different instances of the table cache. The zone, the week format and
the encryption mode are read for each row. Watching `variables_info` on replicas would miss an assignment just before a crash, and every
driver sets `sql_mode`. Reads and snapshots of those three kinds of stored column are therefore refused.

## Tablespace files

`DISCARD TABLESPACE` deletes the file before it logs the statement, and needs only `ALTER`. Replicated, it removed the table's rows from all
three copies. The capture now refuses it. A rewind cannot restore the file, so a node whose MySQL reports a missing tablespace at its start
clones a peer. That check needs no marker, and so also covers a crash before the refusal. `innodb_file_per_table=OFF` would let MySQL refuse
the statement without a failover, but no dropped table would return its disk space.

DDL above 256 KiB is logged in chunks, and bypassed this check and the one for `AUTO_INCREMENT`. The capture now keeps the first 8 MiB for them.
