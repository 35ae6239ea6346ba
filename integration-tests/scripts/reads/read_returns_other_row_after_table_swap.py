"""B3, R12: a read-back returns another row, or null, after an online migration replaces the key.

Trigger, no fault: `new_id` takes the name and role of `id`, but while the table has another name:
in a shadow table, as online schema change tools do it, or between two renames.

Failure: the read-back of the unpaid order returns the paid order, and that of the paid order
returns null.

With --control, the same ALTER TABLE runs on the table itself, and reads give KEY_MISMATCH.
"""

from functools import partial

from lib.harness import run_check
from migration_cases import Case, build_swap, check_cases

COLUMNS = "id INT PRIMARY KEY, label TEXT, new_id BIGINT NOT NULL UNIQUE"
ROWS = "(1, 'paid', 2), (2, 'unpaid', 3)"
ALTERATION = "DROP id, CHANGE new_id id BIGINT PRIMARY KEY"
CONTROL = "ALTER TABLE {table} " + ALTERATION
CASES = {
    "shadow_table": Case(COLUMNS, ROWS, build_swap(ALTERATION, "label, new_id"), CONTROL),
    "renamed_table": Case(
        COLUMNS,
        ROWS,
        "RENAME TABLE {table} TO {table}_offline; ALTER TABLE {table}_offline "
        + ALTERATION
        + "; RENAME TABLE {table}_offline TO {table}",
        CONTROL,
    ),
}

run_check(partial(check_cases, CASES, True))
