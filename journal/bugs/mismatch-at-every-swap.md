# One key replacement refused reads at every later swap

**Found by** an independent tester of the fixes (`read_refused_after_every_later_swap.py`).

**How it showed.** A job fills a staging table and swaps it with the live one. After DDL had replaced the key of both once, each later swap gave `KEY_MISMATCH` for unchanged rows.

**Cause.** It came with the conversions that follow renames. A table that returns to a name reverts the replacements of the tables that had it meanwhile, including those that the previous swap had logged.

**Fix.** That is right while the two tables have different keys, so `TableMoveTracker` compares their `TableLineage`s. It reverts nothing once both tables have taken the
name since their last replacement, they have equal columns, and the returning one was truncated.
That equals a drop and `CREATE TABLE ... LIKE`, which was never refused.

| Rejected option | Why |
| --- | --- |
| Revert a replacement only once | A cutover, its rollback and a second cutover would give another row |
| Accept equal replacements | Built and removed: the same DDL can give two tables different keys, so a third exchange would give another row |
| Let any `TRUNCATE` end it | The shadow table of a rolled-back migration is truncated and filled with its other keys again |

**Tests.** In `KeyConversionIT`, `givesTheRowAtLaterExchangesOnlyAfterATruncation`, and `refusesAKeyAtEveryExchangeOfTablesWhoseKeysDiffer` for the opposite.

**Cost.** The first `TRUNCATE` of a renamed table logs a conversion. Tables that are refilled without `TRUNCATE` are still refused at each exchange, until the staging table is created again.
