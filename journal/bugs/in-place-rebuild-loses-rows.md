# An in-place rebuild loses rows, and the primary answers without them

**Found by** the earlier random tests of plain MySQL; admitted as X10.

**How it showed.** After `ALTER TABLE ... FORCE, ALGORITHM = INPLACE` on 8.4.2, a replica had 9,998 of 10,000 rows. A primary that lacked a row answered `null` for it.

**Cause.** The rebuild's scan skips a row if the purge removes its neighbor (MySQL bug 113812). Only replicas quarantined the table, and all copies could lose the same row.

**Fix.** A replica stops its purge during the statement (`PurgePause`), and has no other writer. On a standalone 8.4.2, 12 of 12 rebuilds lost rows, and 0 of 12 with the purge stopped.
The primary marks its own table before it logs the statement (`RebuildMarker`), and answers nothing from it until one replica is equal. A lost key stays refused until `tidemark repair`.
Renames, `ALTER COLUMN` and foreign key clauses no longer count as rebuilds.

| Rejected | Reason |
| --- | --- |
| Stop the purge on the primary | The node learns of the statement after its scan |
| Make replicas copy the table | A copy computes stored columns again, and rejects some statements that run in place |
| Restore a lost row without an operator | A later `UPDATE` or `DELETE` of it matched nothing and was not logged, so the replicas' row can be outdated |

**Test.** `InPlaceRebuildIT`. The replicas meet the real race; the primary's loss is an unlogged delete.

**Cost.** Only on those versions, after DDL that overrides the default. Until the comparison ends, no node serves uncached rows or snapshots of the table, or any wait.
If the primary has lost a row, waits are refused until the repair. With one equal replica the primary serves again, so a node that is down adds no delay.

**Open.** `OPTIMIZE TABLE` under `old_alter_table = OFF` commits before it is logged, so a read in between precedes the mark
(`InPlaceRebuildIT.primaryWithholdsALostRowBeforeOptimizeIsLogged`). On a standalone 8.4.2, `OPTIMIZE TABLE a, b` showed 9,998 of the 10,000 rows of `a`
while it waited for `b`, and the binlog was empty. It was logged even after `KILL QUERY`. Two ways to detect it after each query were tried on that server:

| Attempt | Result |
| --- | --- |
| Look for its metadata lock | It has none on the rebuilt table any more |
| Search `performance_schema.threads` for its text, in the query that follows each read | It missed a statement after a comment of 1,100 bytes. That query took 281 µs instead of 143, and 806 instead of 281 with 500 idle connections (one run on a busy machine) |

The second would slow every uncached read on the primary, also for users who keep the default, and was not built into the node.

**Open,** from the code and without tests. A replica of an earlier release does not stop its purge, nor does one that lacks `sys.sys_config` or whose feed reconnects during the statement.
