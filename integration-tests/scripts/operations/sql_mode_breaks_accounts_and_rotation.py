"""T10, T12: with NO_BACKSLASH_ESCAPES in sql_mode, `accounts create` and `passwords rotate` fail.

Trigger: that mode in mysql_options. No fault is needed.

Failure: both commands get a syntax error at every attempt, and the rotation stays incomplete.
AdminSession inherits the mode, in which Connector/J sends a parameter with quotes as a hexadecimal
literal. The ATTRIBUTE clauses of MysqlLogins and PasswordRotation.addPasswords accept none.

With --control, the mode is STRICT_TRANS_TABLES.
"""

import sys

from lib.harness import Cluster, assert_no_violations, run_check
from mysql_options import add_mysql_option

SQL_MODE = "STRICT_TRANS_TABLES" if "--control" in sys.argv else "NO_BACKSLASH_ESCAPES"


def check_commands(cluster: Cluster) -> str:
    if not add_mysql_option(cluster, "sql_mode", SQL_MODE):
        return f"check-config refuses {SQL_MODE}"
    cluster.run_launcher("rolling-restart")
    output_file = cluster.temporary_directory / "checkout.json"
    commands = [
        ["accounts", "create", "checkout", "--role=writer", f"--output={output_file}"],
        ["passwords", "rotate", "--application-only"],
        ["sql", "SELECT 1"],
    ]
    assert_no_violations(
        f"{command[:2]} exited with {exit_status}"
        for command in commands
        if (exit_status := cluster.spawn_launcher(*command).wait())
    )
    return "the account was created, and the password was rotated"


run_check(check_commands)
