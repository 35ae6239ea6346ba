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
| False alerts | The background pass reported a snapshot from before a finished repair | It ignores those |

## Stored columns of keyless tables

The update that forces a logged value must find its row without that value, so it costs a scan and reaches the oldest of several duplicates.
Searching with the whole image failed with error 1032. Forcing every keyless table would make each insert into a log table scan it. The feed therefore forces
tables of up to 1,000 rows; at the 1.2 µs a row of `RewrittenApplyBenchmark`'s scans, that is about a millisecond. Duplicates with differing
stored values still differ, and end in a clone, so the generator gives tables with duplicates only expressions that depend on no setting.

## Reproduced on plain MySQL 9.3.0

With a `BEFORE` trigger, `INSERT IGNORE` of NULL computes a virtual column before NULL becomes 0. Its index then has NULL where `SELECT` computes 1. Deleting and
inserting the row again fails an assertion in `row0ins.cc`. The test counts such events, and its indexed expression now uses `IFNULL`.
