# One key replacement refused reads at every later swap

**Found by** an independent tester of the fixes (`read_refused_after_every_later_swap.py`).

**How it showed.** A job fills a staging table and swaps it with the live one. After DDL had replaced the key of both once, each later swap gave `KEY_MISMATCH` for unchanged rows.

**Cause.** It came with the conversions that follow renames. A table that returns to a name reverts the replacements of the tables that had it meanwhile, including those that the previous swap had logged.

**Fix.** That is right while the two tables have different keys, so `TableMoveTracker` compares their `TableLineage`s. It reverts nothing once both tables have taken the
name since their last replacement, and either both have had the same replacements, or they have equal columns and the returning one was truncated.
The latter equals a drop and `CREATE TABLE ... LIKE`, which was never refused.

| Rejected option | Why |
| --- | --- |
| Revert a replacement only once | A cutover, its rollback and a second cutover would give another row |
| Accept equal replacements at once | A table whose key was renumbered last year looks like this year's renumbered shadow table, so a rollback would give another row |
| Let any `TRUNCATE` end it | The shadow table of a rolled-back migration is truncated and filled with its other keys again |

**Tests.** In `KeyConversionIT`, `givesTheRowAtLaterExchangesAfterAKeyReplacement`, and `refusesAKeyAtEveryExchangeOfTablesWhoseKeysDiffer` for the opposite.

**Cost.** The first `TRUNCATE` of a renamed table logs a conversion. If the same DDL gave the two tables different keys, and they are exchanged a third time without a refill,
that is the [open case](bug-key-added-in-shadow-table.md#open-keys-that-the-filling-statements-renumber) of keys that only the data shows.
Tables whose replacements differ and that are refilled without `TRUNCATE` are still refused at each exchange, until the staging table is created again.
