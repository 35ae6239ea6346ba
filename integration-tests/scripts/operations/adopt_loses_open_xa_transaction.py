"""A1, B1: the source confirms an XA commit after `adopt` has succeeded, and the shard lacks it.

Trigger: an unprivileged writer has run XA START, INSERT and XA END when `adopt` makes the
source read-only. It is not prepared, so neither `adopt --check` nor `adopt` reports an
blocker. The writer sends XA PREPARE and XA COMMIT before the operator stops the source (step 4
of docs/adoption.md).

Failure: `adopt` prints "Writes are stopped" and exits with 0, the source then confirms the
commit, and no node of the shard has the row.

With --control, the writer commits before `adopt`.
"""

import os
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from lib.harness import assert_true, run_check, wait_until
from lib.mysql_client import Connection, MySqlError

IS_CONTROL = "--control" in sys.argv
SETUP_SQL = """\
CREATE USER admin@'%' IDENTIFIED BY 'admin';
GRANT ALL ON *.* TO admin@'%';
CREATE USER shop@'%' IDENTIFIED BY 'shop';
CREATE DATABASE shop;
CREATE TABLE shop.orders (id INT PRIMARY KEY);
GRANT SELECT, INSERT ON shop.* TO shop@'%';
INSTALL PLUGIN clone SONAME 'mysql_clone.so';
"""


def start_source(cluster, server_program, port):
    init_file = cluster.temporary_directory / "setup.sql"
    init_file.write_text(SETUP_SQL)
    command = [
        server_program,
        "--no-defaults",
        f"--basedir={server_program.parents[1]}",
        f"--datadir={cluster.temporary_directory / 'source'}",
    ]
    command += ["--user=root"] if os.geteuid() == 0 else []
    subprocess.run([*command, "--initialize-insecure"], check=True)
    return subprocess.Popen(
        [
            *command,
            f"--port={port}",
            "--bind-address=127.0.0.1",
            "--socket=",
            "--loose-mysqlx=OFF",
            "--gtid-mode=ON",
            "--enforce-gtid-consistency=ON",
            "--default-time-zone=+00:00",
            "--character-set-server=utf8mb4",
            "--collation-server=utf8mb4_0900_ai_ci",
            f"--init-file={init_file}",
        ]
    )


def connect_writer(port):
    with suppress(OSError, MySqlError):
        return Connection(f"127.0.0.1:{port}", "shop", "shop")


def commit_transaction(writer):
    """Return whether the source confirmed the commit."""
    try:
        writer.execute_sql("XA PREPARE 'order'")
        writer.execute_sql("XA COMMIT 'order'")
        return True
    except (OSError, MySqlError):
        return False


def check_adoption(cluster):
    nodes = cluster.wait_for_nodes()
    server_program = Path(f"/proc/{nodes[0]['mysql_pid']}/exe").resolve()
    cluster.run_command("stop")
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    port = cluster.base_port + 30
    password_file = cluster.temporary_directory / "admin.password"
    password_file.write_text("admin\n")
    adopt_arguments = [
        "adopt",
        "--config",
        cluster.directory / "cluster.yaml",
        "--shard",
        0,
        "--source-port",
        port,
        "--user",
        "admin",
        "--password-file",
        password_file,
        "--revoke-privileges",
    ]
    source = start_source(cluster, server_program, port)
    try:
        writer = wait_until(lambda: connect_writer(port), "start of the source", 60, 0.5)
        writer.execute_sql("XA START 'order'; INSERT INTO shop.orders VALUES (1); XA END 'order'")
        is_confirmed = IS_CONTROL and commit_transaction(writer)
        if cluster.spawn_launcher(*adopt_arguments).wait() != 0:
            assert_true(not IS_CONTROL, "adopt failed without an open XA transaction")
            return "adopt refused a source with an open XA transaction"
        is_confirmed = is_confirmed or commit_transaction(writer)
    finally:
        source.kill()
        source.wait()
    cluster.run_command("start")
    nodes = cluster.wait_for_nodes()
    row_counts = {
        node["id"]: len(cluster.run_sql(node, "SELECT id FROM shop.orders")) for node in nodes
    }
    assert_true(
        not is_confirmed or all(row_counts.values()),
        (
            "adopt exited with 0 and the source then confirmed XA COMMIT of 1 row, "
            f"but the row counts of the shard are {row_counts}"
        ),
    )
    return f"commit confirmed: {is_confirmed}, row counts: {row_counts}"


run_check(check_adoption)
