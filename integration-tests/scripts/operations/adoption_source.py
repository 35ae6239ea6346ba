"""Runs a native MySQL server, and `adopt` for it."""

import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

from lib.harness import Cluster, wait_until
from lib.mysql_client import Connection, MySqlError

SETUP_SQL = """\
CREATE USER admin@'%' IDENTIFIED BY 'admin';
GRANT ALL ON *.* TO admin@'%' WITH GRANT OPTION;
CREATE DATABASE shop;
INSTALL PLUGIN clone SONAME 'mysql_clone.so';
"""


class AdoptionSource:
    """Stops the cluster, deletes the data of shard 0, and runs a source until it is closed."""

    def __init__(self, cluster: Cluster, *server_options: str) -> None:
        nodes = cluster.wait_for_nodes()
        server_program = Path(f"/proc/{nodes[0]['mysql_pid']}/exe").resolve()
        cluster.run_command("stop")
        for node in nodes:
            shutil.rmtree(cluster.get_data_directory(node))
        self.cluster = cluster
        self.port = cluster.base_port + 30
        self.command = [
            str(server_program),
            "--no-defaults",
            f"--basedir={server_program.parents[1]}",
            f"--datadir={cluster.temporary_directory / 'source'}",
            *(["--user=root"] if os.geteuid() == 0 else []),
            *server_options,
        ]
        subprocess.run([*self.command, "--initialize-insecure"], check=True)
        init_file = cluster.temporary_directory / "setup.sql"
        init_file.write_text(SETUP_SQL)
        self.start_server(f"--init-file={init_file}")

    def __enter__(self) -> "AdoptionSource":
        return self

    def __exit__(self, *_exception: object) -> None:
        self.process.kill()
        self.process.wait()

    def start_server(self, *options: str) -> None:
        self.process = subprocess.Popen(
            [
                self.command[0],
                f"--defaults-file={self.write_option_file()}",
                *self.command[2:],
                *options,
            ]
        )
        wait_until(self.is_ready, "start of the source", 60, 0.5)

    def write_option_file(self) -> Path:
        """With --no-defaults instead of a file, MySQL would ignore persisted variables."""
        option_file = self.cluster.temporary_directory / "source.cnf"
        option_file.write_text(
            f"[mysqld]\nport={self.port}\nbind-address=127.0.0.1\nsocket=\nloose-mysqlx=OFF\n"
            "gtid-mode=ON\nenforce-gtid-consistency=ON\ndefault-time-zone=+00:00\n"
            "character-set-server=utf8mb4\ncollation-server=utf8mb4_0900_ai_ci\n"
        )
        return option_file

    def restart_server(self, *options: str) -> None:
        self.process.terminate()
        self.process.wait()
        self.start_server(*options)

    def is_ready(self) -> bool:
        with suppress(OSError, MySqlError), self.connect_mysql():
            return True
        return False

    def connect_mysql(self) -> Connection:
        return Connection(f"127.0.0.1:{self.port}", "admin", "admin")

    def run_sql(self, sql: str) -> list[tuple[Any, ...]]:
        with self.connect_mysql() as connection:
            return connection.execute_sql(sql)

    def spawn_adopt(self, *options: str) -> subprocess.Popen[bytes]:
        password_file = self.cluster.temporary_directory / "admin.password"
        password_file.write_text("admin\n")
        return self.cluster.spawn_launcher(
            "adopt",
            f"--config={self.cluster.directory / 'cluster.yaml'}",
            "--shard=0",
            f"--source-port={self.port}",
            "--user=admin",
            f"--password-file={password_file}",
            "--revoke-privileges",
            *options,
        )
