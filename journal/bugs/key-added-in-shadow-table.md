# A read-back returned another row after a key was added in a shadow table

**Found by** an independent tester of the fixes (`read_returns_other_row_after_key_added_in_copy.py`).

**How it showed.** A copy of a table was created without `id`, got that key by `RENAME COLUMN`, `CHANGE` or `ADD ... AUTO_INCREMENT`, and replaced the table. The
read-back of an earlier event returned another order on all three copies. So it did if the table was dropped first, and its successor got `id` afterwards.

**Cause.** `ColumnRedefinition` recorded a replacement only under a column's former name, and nothing for `ADD`.

**Fix.** Each new column name is logged as `ADDED`, which refuses nothing by itself. It gives `KEY_MISMATCH` in two cases: the table takes the name of one that has the
column (`ADDED_IN_COPY`), or a table with that name and column was removed between the token and the addition.

| Rejected option | Why |
| --- | --- |
| Log each new name as replaced | It refuses an earlier token with a new column, as after an ordinary `ADD COLUMN` |
| Apply it to every column of a `where` | A migration that adds a column to a live and a staging table would refuse reads at their next exchanges, although the column identifies no row |

**Tests.** In `KeyConversionIT`, `refusesAKeyThatDdlAddedToACopy` and `refusesAKeyAtEveryExchangeOfTablesWhoseKeysDiffer`. `readsANewKeyColumnWithAnEarlierToken` covers what must still work.

**Cost.** The log has new effect names. Added columns count towards the 4,096 conversions of a checkpoint. `ADD` needs no dictionary lookup.
A table that is dropped, created again and then given its key column by `ALTER TABLE` refuses tokens from before the drop.

## Open: keys that the filling statements renumber

No exact answer is possible. Take the orders (1, paid) and (2, unpaid), and fill the shadow table in one of two ways:

| Query | Meaning | Right answer for key 2 and the earlier token |
| --- | --- | --- |
| `SELECT id + 1, label` | The orders are renumbered | `unpaid`, or a refusal |
| `SELECT id, 'paid' ... WHERE id = 2 UNION ALL SELECT 3, 'unpaid'` | Order 1 is gone, 2 is paid, and 3 is new | `paid` |

`renumbered_copy_equals_refreshed_copy.py` runs both: they give the same 8 events, and so the same tables. Only the writer knows which was meant. That leaves refusing both,
and these ways to do so were rejected without being built:

| Option | Why not |
| --- | --- |
| Refuse after every swap | Each online schema change would stop consumers with a permanent error |
| Refuse if the row differs between the two tables | That refuses each row that a refresh has changed, whose newer version the read promises. It also needs the former table, which the tools drop at once, or all of its events since the token |
| Log and parse the statements' text | A program that computes the keys sends the same `INSERT ... VALUES` in both cases |

`KnownIssuesIT.readsNoOtherRowAfterASwapWithARenumberedCopy` is expected to fail.
