# What random SQL found on a whole cluster

## Problem

The rewriter, quarantines and repairs each passed their own tests. `DifferentialIT` runs them together, and its first rounds had several violations each.

| Finding | Cause | Change |
| --- | --- | --- |
| A failover without a fault | After `SAVEPOINT; COMMIT` under `LOCK TABLES`, MySQL logs the session's *next* transaction without `BEGIN` or table maps, and can end it with `COMMIT` like a non-transactional change | The capture accepts it, the feed adds `BEGIN`, and the tables are quarantined |
| Both replicas cloned | Rows without a table map named no table | The capture remembers table ids, or else takes `SHOW OPEN TABLES`. Using only tables in use was built first, and is wrong: the writer has already unlocked them |
| A silent difference after a joined `DELETE` | Another schema's quarantine kept the server `IDEMPOTENT`, which hid error 1032 for a keyless suspect | Such a transaction runs `STRICT`, or quarantines its suspects |
| Error 1032 on keyless tables | The applier recomputes stored columns in a before image too | The before image omits them |
| Stale events and caches after `OPTIMIZE TABLE` | It recomputes stored columns without an event, and is logged after later writes | An undetermined cascade and a quarantine. A `ddl` event was tried first, and came too late for a keyless consumer |
| Unlogged rows never got events | A clone for one table copied them before their repair | A clone waits up to a minute for other repairs |
| Clones for equal definitions | `sql_quote_show_create` is not logged, and changes the quotes in stored expressions | Quotes are ignored |
| A confirmed row was lost with the primary | It was in the log, but without a table map | The capture restores the map from an earlier transaction |
| A keyless update changed another row | After a hash collision, the applier updates the row that it has just rejected. Omitting stored columns from the before image made `(1, NULL)` collide with `(NULL, 1)` | Keyless updates become deletes and inserts. 8.4.2 has this fault and 9.3.0 has not, so before 9.3 a stored column is forced only in rows that cannot collide |
| An undecided key without a fault | The repair had read one replica's mark, and the other's arrived 30 ms later | It reads the marks again |
| Clones after `ALTER TABLE` | A copy checked the orphans of a quarantined table | Such DDL runs unchecked |
| False alerts | The background pass reported a snapshot from before a finished repair | It ignores those |

## Stored columns of keyless tables

The update that forces a logged value must find its row without that value, so it costs a scan and reaches the oldest of several duplicates.
Searching with the whole image failed with error 1032. Forcing every keyless table would make each insert into a log table scan it. The feed therefore forces
tables of up to 1,000 rows; at the 1.2 µs a row of `RewrittenApplyBenchmark`'s scans, that is about a millisecond. Duplicates with differing
stored values still differ, and end in a clone, so the generator gives tables with duplicates only expressions that depend on no setting.

## An orphan after a restart

Once on 8.4.2, the first `DELETE` of a parent after the primary's crash recovery left its child on all copies, although its event had the cascade.
InnoDB's `dd_open_table_one` adds a table to the dictionary cache and only queues its children, which `dd_open_fk_tables` then loads breadth first.
Another session finds the cached table without its referencing keys. In the failed run the parent was itself a child, and a later quarantine of the schema
probably copied the orphan to the replicas. The results on plain MySQL were the same for 8.4.2 and 9.3.0:

| First `DELETE` after a start | Starts with an orphan, per version |
| --- | --- |
| Alone; after a crash with a purge backlog; after a crash with an open transaction (the first guesses) | 0 of 2 each |
| While another session opens the same table | 0 of 2 |
| While another session opens the table's own parent, which has 100 more children | 1 of 3 |
| The same, after the table and its child were opened | 0 of 3 |

`ForeignKeyLoader` therefore opens every parent and child before the applier or a user can write. Opening only the parents would leave the race with a purge
thread, which loads tables too. Opening 1,000 empty children took the `mysql` client 0.9 s on a busy machine.

## A returning former primary

It has rows that its quarantined successor lacks, and served them until the next comparison. Each start of MySQL now copies the primary's inexact tables as `COMPARISON`
marks, which is what that comparison would set. Deriving marks from the log would be wrong while the node can still become primary again. Two rules took a copy
without marks for the better one, and now consider the reason: the rank for failovers, and the preservation of data before a clone.
A primary that is promoted after that start, or does not answer then, still leaves the marking to the comparison.

## Reproduced on plain MySQL 9.3.0

With a `BEFORE` trigger, `INSERT IGNORE` of NULL computes a virtual column before NULL becomes 0. Its index then has NULL where `SELECT` computes 1. Deleting and
inserting the row again fails an assertion in `row0ins.cc`. The test counts such events, and its indexed expression now uses `IFNULL`.

## Two long runs

Each had 16 clusters, with 25,000 statements from each of the seeds 1000, 1050 and so on to 1750; the lower eight ran on 8.4.2. The first found
one violation per series, at seeds 1204 and 1451. The second, at 5a72282e after their fixes, found none. Both replicas log most causes, so a quarantine usually counts twice.

| Second run | 8.4.2 | 9.3.0 |
| --- | --- | --- |
| Statements; schemas; primaries killed | 209,052; 342; 57 | 212,224; 348; 58 |
| Table copies compared | 22,822 | 23,610 |
| Quarantines for a transaction; DDL; an applier error; a comparison | 2,133; 508; 2; 12 | 2,184; 610; 1; 7 |
| Repairs; clone requests | 227; 5 | 228; 2 |
| Quarantined copies promoted; tables that then needed `repair --from` | 34; 5 | 38; 8 |
| Exception: a virtual value of an adjusted NULL | 9 | 14 |
| Exception: stored generated values of a keyless table | 3 | 0 |

That was no proof. The next short run, of seed 2, lost an update without a quarantine. Under `LOCK TABLES` a failed statement discarded the rows, and
`ROLLBACK TO` then discarded the repeated table maps by which we recognize that. What remained was maps, `SAVEPOINT`, and another statement's rows.
MySQL logs pending rows before a query event, so maps directly before one are now malformed too (`lock_tables_failure_before_savepoint.sql`).
