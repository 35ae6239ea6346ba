# State that row events do not carry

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
| Refuse tables with such expressions | They are correct for all writers that keep the default, and each refusal costs a failover |
| Remember each connection's last logged zone | A guess: connection ids repeat, and a session can change its zone back |
| Read the waiting session's zone from `performance_schema.variables_by_thread` | The likeliest full fix. It needs the performance schema, which nodes turn off, and a query in the commit path |

A second set of statements found that MySQL escapes backslashes in the `CREATE TABLE` that it generates for `CREATE TABLE ... SELECT`, but logs
the session's `NO_BACKSLASH_ESCAPES`. Replicas got other `ENUM` labels and defaults. The feed clears that mode for generated statements.

## Tablespace files

`DISCARD TABLESPACE` deletes the file before it logs the statement, and needs only `ALTER`. Replicated, it removed the table's rows from all
three copies. The capture now refuses it. A rewind cannot restore the file, so a node whose MySQL reports a missing tablespace at its start
clones a peer. That check needs no marker, and so also covers a crash before the refusal. `innodb_file_per_table=OFF` would let MySQL refuse
the statement without a failover, but no dropped table would return its disk space.

DDL above 256 KiB is logged in chunks, and bypassed this check and the one for `AUTO_INCREMENT`. The capture now keeps the first 8 MiB for them.
