"""B3, R12: a read-back gives null for an existing row after four kinds of key conversion.

Trigger, no fault: one migration between an event and its read-back. The cases:
- short_text: a shadow table converts an ENUM to a VARCHAR that is too short.
- label_case: an ENUM's labels change case, and then it becomes case-sensitive text.
- padded_text: CHAR to VARCHAR under PAD_CHAR_TO_FULL_LENGTH appends spaces.
- dropped_database: a copy with a VARBINARY key is renamed into the recreated database.

With --control, each migration omits only its trigger.
"""

from functools import partial

from lib.harness import run_check
from migration_cases import Case, build_swap, check_cases

ENUM_COLUMNS = "k ENUM('express', 'post') PRIMARY KEY, label TEXT"
TEXT_COLUMNS = "k CHAR(8) PRIMARY KEY, label TEXT"
MODIFY = "ALTER TABLE {table} MODIFY k "
CASE_SENSITIVE = MODIFY + "VARCHAR(8) COLLATE utf8mb4_bin"
REPLACE = """CREATE TABLE bars.staging (k VARBINARY(8) PRIMARY KEY, label TEXT);
    INSERT bars.staging TABLE {table}; %s; RENAME TABLE bars.staging TO {table}"""
CASES = {
    "short_text": Case(
        ENUM_COLUMNS,
        "('express', 'stored')",
        build_swap("MODIFY k VARCHAR(4)"),
        build_swap("MODIFY k VARCHAR(8)"),
    ),
    "label_case": Case(
        ENUM_COLUMNS,
        "('post', 'stored')",
        MODIFY + "ENUM('EXPRESS', 'POST');" + CASE_SENSITIVE,
        CASE_SENSITIVE,
    ),
    "padded_text": Case(
        TEXT_COLUMNS,
        "('post', 'stored')",
        "SET sql_mode = CONCAT(@@sql_mode, ',PAD_CHAR_TO_FULL_LENGTH');" + MODIFY + "VARCHAR(12)",
        MODIFY + "VARCHAR(12)",
    ),
    "dropped_database": Case(
        TEXT_COLUMNS,
        "('post', 'stored')",
        REPLACE % "DROP DATABASE dropped_database; CREATE DATABASE dropped_database",
        REPLACE % "DROP TABLE {table}",
    ),
}

run_check(partial(check_cases, CASES, True))
