"""B3, R12: a read-back returns another row, or null, after DDL gives a shadow table a new key.

Trigger, no fault: a shadow table is created without the column `id`, and filled with unchanged
values. ALTER TABLE then renames `new_id` to `id`, or adds `id`, and the tables are swapped.

Failure: the read-back of the unpaid order returns the paid order, or the reverse. A renamed
column is logged as replaced only under its former name, and an added column is not logged.

With --control, the shadow table starts with `id` and drops it, and reads give KEY_MISMATCH.
"""

from functools import partial

from lib.harness import run_check
from migration_cases import Case, check_cases


def build_case(select_list: str, alteration: str) -> Case:
    def build_migration(columns: str, clauses: str) -> str:
        return (
            f"CREATE TABLE {{table}}_new SELECT {columns} FROM {{table}} ORDER BY id;"
            f"ALTER TABLE {{table}}_new {clauses};"
            "RENAME TABLE {table} TO {table}_old, {table}_new TO {table}; DO SLEEP(3)"
        )

    return Case(
        "id INT PRIMARY KEY, label TEXT, new_id INT NOT NULL UNIQUE",
        "(2, 'paid', 3), (3, 'unpaid', 4)",
        build_migration(select_list, alteration),
        build_migration("id, " + select_list, "DROP id, " + alteration),
    )


CASES = {
    "renamed_column": build_case(
        "label, new_id", "RENAME COLUMN new_id TO id, ADD PRIMARY KEY (id)"
    ),
    "changed_column": build_case("label, new_id", "CHANGE new_id id BIGINT PRIMARY KEY"),
    "added_column": build_case("label", "ADD id INT AUTO_INCREMENT PRIMARY KEY"),
}

run_check(partial(check_cases, CASES, True))
