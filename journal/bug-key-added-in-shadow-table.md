# A read-back returns another row after a key is added in a shadow table (open)

**Found by** an independent tester of the fixes (`read_returns_other_row_after_key_added_in_copy.py`).

**How it showed.** A copy of a table was created without `id`, got that key by `RENAME COLUMN`, `CHANGE` or `ADD ... AUTO_INCREMENT`, and replaced the table. The
read-back of an earlier event returned another order on all three copies.

**Cause.** `ColumnRedefinition` records a replacement only under a column's former name, and nothing for `ADD`.

**No fix was built.** Recording every new name as replaced would also refuse ordinary reads that combine an earlier token with an added column, so it must
apply only when the table takes another table's name.

**Test.** `KnownIssuesIT.refusesAKeyThatDdlAddedToACopy` is expected to fail.
