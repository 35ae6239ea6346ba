"""B3, R12: a read-back fails permanently after a migration that changes no value.

docs/data-types.md promises the row or null after each of these migrations. No fault is needed.
- added_label: a shadow table appends an ENUM label. A deleted row gives KEY_MISMATCH.
  The control alters the table itself.
- keyword_comment: INT to BIGINT with COMMENT 'as'. Every row gives KEY_MISMATCH.
  The control has no comment.

--control runs the controls.
"""

from functools import partial

from lib.harness import run_check
from migration_cases import Case, build_swap, check_cases

ADD_LABEL = "MODIFY k ENUM('express', 'post', 'pickup')"
WIDEN = "ALTER TABLE {table} MODIFY k BIGINT"
CASES = {
    "added_label": Case(
        "k ENUM('express', 'post') PRIMARY KEY, label TEXT",
        "('express', 'stored'), ('post', 'deleted')",
        build_swap(ADD_LABEL),
        "ALTER TABLE {table} " + ADD_LABEL,
    ),
    "keyword_comment": Case(
        "k INT PRIMARY KEY, label TEXT", "(1, 'stored')", WIDEN + " COMMENT 'as'", WIDEN
    ),
}

run_check(partial(check_cases, CASES, False))
