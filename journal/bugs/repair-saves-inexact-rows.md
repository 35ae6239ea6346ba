# A repair saved other rows than it removed

**Found by** the manual's own exceptions, and reproduced.

| Fault | Cause | Fix |
| --- | --- | --- |
| A date, a binary string or a decimal inside JSON was saved as another type. A keyless row with one cost a clone | JSON text has no types | The primary asks the replica for the `JSON_TYPE` of each ambiguous value, and writes a typed literal |
| An automatic repair removed 600 undecided rows without saving them or sending events | Its upserts displaced them through a multi-valued index, or one with an expression beyond ASCII, which it could not search | Any differing row counts as displaceable. A first pass requires that no key is undecided, a second saves all rows and deletes the surplus ones, and a third upserts |
| The comparison took `ENUM('5')` and `ENUM('5"')` for equal | It removed quotes from all definitions | It removes them only from printed expressions |

Searching those indexes was tried first: `information_schema` returned the `é` of an expression encoded three times over, so the text cannot be trusted.

**Tests.** `SavedRowsIT` and `TableQueriesIT.definitionsFollowTheSnapshotAndShowEachChange`.

**Cost.** A table with such an index is read three times per round that repairs it, and one undecided key holds back its other keys.

## Still open

| Fault | Attempt | Expected failure in `KnownRepairIssuesIT` |
| --- | --- | --- |
| A document above 32 KiB in a row above 1 MiB is saved as text. A `BINARY(n)` value, or a `TIME` of 32 hours or more, inside any document is saved as the string that MySQL prints | A large value passes through user variables to bound the heap, and they hold JSON as text. Three expressions on a `BINARY(n)` column of `JSON_TABLE` all gave `VARBINARY`, and a typed literal of 630 hours gave 22 | `savedRowsKeepTheTypesInsideLargeJson` |
| If only one replica is wrong, the repair's event has its row as `before` | Built and removed: `findEventSourceId` named no replica if one agrees with the primary, so no event had `before`. The expected failure passed. But after the primary and one replica lost a row outside the log, as after a defect and a clone, the repair sent no `delete`, so consumers would keep that row. The three copies look the same in both cases; only the history of the key or of the agreeing copy tells them apart | `repairSendsNoRowThatWasNeverSaved` |

The comparison still ignores the types inside JSON, which no token read shows, and table options, routines' `sql_mode` and most of events' schedules. No way to make those differ alone is known,
except the table options that `CREATE TABLE ... SELECT` can lose at a failover.
