"""Records XA, DDL, large and unlogged writes under faults during a recovery, and checks the record.

Usage: run_recovery_faults.py OUTPUT_DIRECTORY [options]. Each episode combines several faults, such
as a partition, a crash of the primary and a second crash during its recovery. Only a replica's disk
is ever lost, so the shard must recover from each episode without an operator (W5).
check_recovery_record.py names the other promises. With --control there is no fault.
The further episode `fill_disks` mounts a tmpfs for each node, and so needs root.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

from check_recovery_record import check_record
from cluster_control import ClusterControl
from lib.harness import (
    Cluster,
    HttpClient,
    Subscription,
    assert_no_violations,
    is_retryable,
    run_check,
    signal_processes,
    start_thread,
    wait_until,
)
from lib.mysql_client import Connection, MySqlError

UNKNOWN_XID_ERROR = 1397
SCHEMA_SQL = """
    USE bars; CREATE DATABASE migrations;
    CREATE TABLE accounts (id INT PRIMARY KEY, version INT);
    CREATE TABLE ledger (id INT PRIMARY KEY, account INT, padding LONGTEXT, KEY (account));
    CREATE TABLE counters (id INT PRIMARY KEY, version INT);
    CREATE TABLE children (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES counters (id));
    CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;
      INSERT INTO counters VALUES (1, 0); END;
    INSERT INTO counters VALUES (1, 0), (2, 0);
    INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)"""
# MySQL omits the first UPDATE from its binlog, which quarantines the table.
UNLOGGED_SQL = """
    SET autocommit = 0; LOCK TABLES bars.counters WRITE;
    UPDATE bars.counters SET version = version + 1 WHERE id = 1; CALL bars.insert_duplicate();
    UPDATE bars.counters SET version = version + 1 WHERE id = 2; COMMIT; UNLOCK TABLES"""
# Each statement, and the column count and row count of each table after it.
MIGRATIONS = [
    ("DROP TABLE IF EXISTS a, b", {}),
    ("CREATE TABLE a (id INT PRIMARY KEY)", {"a": [1, 0]}),
    ("INSERT INTO a VALUES (1), (2)", {"a": [1, 2]}),
    ("DROP TABLE IF EXISTS b", {"a": [1, 2]}),
    ("RENAME TABLE a TO b", {"b": [1, 2]}),
    ("ALTER TABLE b ADD c INT, ALGORITHM = COPY", {"b": [2, 2]}),
    ("ALTER TABLE b ADD d INT, FORCE, ALGORITHM = INPLACE", {"b": [3, 2]}),
    ("TRUNCATE b", {"b": [3, 0]}),
    ("INSERT INTO b (id) VALUES (3)", {"b": [3, 1]}),
    ("OPTIMIZE TABLE b", {"b": [3, 1]}),
    ("CREATE TABLE a (PRIMARY KEY (id)) SELECT * FROM b", {"a": [3, 1], "b": [3, 1]}),
]
EPISODES = (
    "crash,partitioned_crash,repeated_crash,crash_with_peers,interrupted_switchover,term,clone"
)


class Clients:
    """Runs the writers and consumers, and appends their results to record.jsonl."""

    def __init__(self, control: ClusterControl) -> None:
        self.cluster, self.nodes = control.cluster, list(control.nodes.values())
        self.output = open(options.output_directory / "record.jsonl", "w", buffering=1)
        self.output_lock, self.is_stopping = threading.Lock(), False
        self.transaction_ids = itertools.count(1)
        self.migration_index = 0

    def write_record(self, kind: str, **fields: object) -> None:
        with self.output_lock:
            self.output.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")

    def connect_primary(self) -> Connection:
        while True:
            for node in self.nodes:
                with closing(self.cluster.connect_http(node, 0.5)) as client:
                    if client.request_json("/health/primary")[0] == 200:
                        with suppress(OSError, MySqlError):
                            return self.cluster.connect_mysql(node)
            time.sleep(0.1)

    def repeat_write(self, write: Callable[[Connection], None], max_delay_s: float) -> None:
        while not self.is_stopping:
            with suppress(OSError, MySqlError), self.connect_primary() as connection:
                while not self.is_stopping:
                    write(connection)
                    time.sleep(random.random() * max_delay_s)
            time.sleep(0.05)

    def write_transaction(self, account: int, mode: str, connection: Connection) -> None:
        transaction_id, xid = next(self.transaction_ids), f"'account-{account}'"
        [size_bytes] = random.choices([10, 400_000, options.large_bytes], [500, 10, 0.5])
        changes = (
            f"UPDATE bars.accounts SET version = version + 1 WHERE id = {account}; INSERT INTO"
            f" bars.ledger VALUES ({transaction_id}, {account}, REPEAT('x', {size_bytes}))"
        )
        outcome = "unknown"
        try:
            if mode == "plain":
                connection.execute_sql(f"BEGIN; {changes}; COMMIT")
            elif mode == "one_phase":
                connection.execute_sql(
                    f"XA START {xid}; {changes}; XA END {xid}; XA COMMIT {xid} ONE PHASE"
                )
            else:
                outcome = "aborted"
                try:
                    connection.execute_sql(
                        f"XA START {xid}; {changes}; XA END {xid}; XA PREPARE {xid}"
                    )
                except (OSError, MySqlError):
                    self.resolve_transaction(f"XA ROLLBACK {xid}", is_prepared=False)
                    raise
                time.sleep(random.choice([0, 0, 0, 0.05, 0.3]))
                if random.random() < 0.2:
                    self.resolve_transaction(f"XA ROLLBACK {xid}", is_prepared=True)
                    return
                self.resolve_transaction(f"XA COMMIT {xid}", is_prepared=True)
            outcome = "committed"
        finally:
            self.write_record("write", id=transaction_id, mode=mode, outcome=outcome)

    def resolve_transaction(self, sql: str, is_prepared: bool) -> None:
        """Repeat sql until a primary has run it, or does not know its xid."""
        while True:
            try:
                with self.connect_primary() as connection:
                    try:
                        connection.execute_sql(sql)
                        return
                    except MySqlError as error:
                        if error.code != UNKNOWN_XID_ERROR:
                            raise
                    # A closing session can still own the xid.
                    time.sleep(0.2)
                    rows = connection.execute_sql("XA RECOVER; SELECT @@read_only")
                    if rows.pop() == (b"0",) and all(row[3].decode() not in sql for row in rows):
                        self.write_record("unknown_xid", sql=sql, is_prepared=is_prepared)
                        return
            except (OSError, MySqlError):
                is_prepared = False
                time.sleep(0.05)

    def write_unlogged_update(self, connection: Connection) -> None:
        outcome = "unknown"
        try:
            connection.execute_sql(UNLOGGED_SQL)
            outcome = "committed"
        finally:
            self.write_record("unlogged_write", outcome=outcome)
        [[version, gtid_set]] = connection.execute_sql(
            "SELECT version, @@gtid_executed FROM bars.counters WHERE id = 1; COMMIT"
        )
        request = {"shard": 0, "gtid": gtid_set.decode(), "timeout_ms": 500}
        with closing(self.cluster.connect_http(random.choice(self.nodes), 2)) as client:
            status, reply = client.request_json("/v1/wait", request)
        if status == 200:
            self.read_row("counters", 1, int(version), reply["token"])

    def run_migration(self, connection: Connection) -> None:
        """Run the next statement. The previous one can have an unknown outcome."""
        tables = read_migrated_tables(connection)
        if connection.execute_sql("SELECT @@read_only") != [(b"0",)]:
            raise ConnectionError("the server is no longer the primary")
        next_index = (self.migration_index + 1) % len(MIGRATIONS)
        allowed = [MIGRATIONS[index][1] for index in (self.migration_index, next_index)]
        self.write_record("schema", actual=tables, allowed=allowed)
        if tables == allowed[0]:
            connection.execute_sql(MIGRATIONS[next_index][0])
        self.migration_index = next_index

    def handle_event(self, consumer: str, event: dict) -> None:
        row, table = event.get("after") or {}, event["source"]["table"]
        row.pop("padding", None)
        self.write_record(
            "event", consumer=consumer, token=event["token"], change=[event["op"], table, row]
        )
        if table == "accounts" and event["op"] == "u" and random.random() < 0.2:
            start_thread(self.read_row, table, row["id"], row["version"], event["token"])

    def read_row(self, table: str, row_id: int, min_version: int, token: str) -> None:
        node = random.choice(self.nodes)
        request = {"token": token, "table": f"bars.{table}", "keys": [{"id": row_id}]}
        with closing(self.cluster.connect_http(node, 2)) as client:
            status, reply = client.request_json("/v1/read", {**request, "timeout_ms": 1000})
        if not is_retryable(status, reply):
            self.write_record(
                "read", node=node["id"], request=request, min_version=min_version, reply=reply
            )

    def start_writers(self) -> list[threading.Thread]:
        modes = ["plain", "plain", "one_phase", "two_phase", "two_phase", "two_phase"]
        writes = [
            (partial(self.write_transaction, account, mode), 0.06)
            for account, mode in enumerate(modes)
        ]
        writes.append((self.run_migration, 0.3))
        if options.quarantine:
            writes.append((self.write_unlogged_update, 3))
        return [start_thread(self.repeat_write, *arguments) for arguments in writes]

    def record_final_state(self, node: dict) -> None:
        with self.cluster.connect_mysql(node) as connection:
            rows_by_table = {
                table: [
                    list(map(int, row))
                    for row in connection.execute_sql(f"SELECT id, {column} FROM bars.{table}")
                ]
                for table, column in (
                    ("ledger", "account"), ("accounts", "version"), ("counters", "version")
                )
            }
        self.write_record("final", node=node["id"], **rows_by_table)


def read_migrated_tables(connection: Connection) -> dict[str, list[int]]:
    return {
        name: [
            len(connection.execute_sql(f"SHOW COLUMNS FROM {name}")),
            len(connection.execute_sql(f"SELECT id FROM {name}")),
        ]
        for name in [row[0].decode() for row in connection.execute_sql(
            "USE migrations; SHOW TABLES"
        )]
    }


def crash_node(control: ClusterControl, node_id: str) -> None:
    """Kill only MySQL, kill the node, or reboot its machine."""
    fault = random.choice(["kill_mysql", "kill", "reboot"])
    print(f"  {time.strftime('%T')} {fault} {node_id}")
    if fault == "kill_mysql":
        signal_processes(control.get_mysql_pids(node_id), signal.SIGKILL)
        return
    control.kill_process(node_id)
    if fault == "reboot":
        control.delete_marker(node_id)


def wait_for_detail(control: ClusterControl, node_id: str, text: str, timeout_s: float) -> None:
    """Return once the status of node_id contains text, or after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline and text not in control.get_status(node_id).get("detail", ""):
        time.sleep(0.05)


def mount_disk(directory: Path, mounts: ExitStack) -> None:
    """Move directory to a tmpfs, which mounts then unmounts."""
    saved_directory = directory.rename(directory.with_name("saved"))
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", directory], check=True)
    mounts.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    subprocess.run(["cp", "-a", f"{saved_directory}/.", directory], check=True)
    shutil.rmtree(saved_directory)


def fill_disks(control: ClusterControl) -> None:
    """Fill one to three disks for some seconds, and restart the nodes that exit."""
    fillers = []
    for node_id in random.sample(list(control.nodes), random.choice([1, 1, 2, 3])):
        directory = control.get_data_directory(node_id)
        free_bytes = random.choice([0, 0, 100_000, 9 << 20])
        print(f"  {time.strftime('%T')} {node_id} has {free_bytes} bytes free")
        fillers.append(directory / "filler")
        with suppress(OSError), open(fillers[-1], "wb") as filler:
            while (excess_bytes := shutil.disk_usage(directory).free - free_bytes) > 0:
                end_offset = filler.seek(0, os.SEEK_END)
                os.posix_fallocate(filler.fileno(), end_offset, min(excess_bytes, 32 << 20))
    time.sleep(random.choice([0.1, 1, 3, 6]))
    for path in fillers:
        path.unlink()
    time.sleep(1)
    for node_id in control.nodes:
        if not control.is_running(node_id):
            print(f"  {node_id} exited with {control.processes[node_id].returncode}")
            control.start_node(node_id)


def run_episode(control: ClusterControl, episode: str) -> None:
    primary_id, *replica_ids = control.wait_for_shard()
    random.shuffle(replica_ids)
    if episode == "fill_disks":
        fill_disks(control)
        return
    if episode == "partitioned_crash":
        control.set_blocked(True, primary_id, replica_ids[0])
        time.sleep(random.random())
        control.set_blocked(random.random() < 0.7, primary_id, replica_ids[1])
        time.sleep(random.random() * 1.5)
    elif episode == "interrupted_switchover":
        client = HttpClient(control.nodes[primary_id], control.cluster.credentials["admin_key"])
        start_thread(client.request_json, "/v1/admin/switchover", {"target": replica_ids[0]})
        time.sleep(random.random() * 0.7)
        primary_id = random.choice([primary_id, replica_ids[0]])
    elif episode == "term":
        signal_processes(control.get_pids(primary_id), signal.SIGTERM)
        with suppress(subprocess.TimeoutExpired):
            control.processes[primary_id].wait(random.choice([0.2, 0.5, 1, 15]))
        control.kill_process(primary_id)
    elif episode == "clone":
        control.kill_process(replica_ids[0])
        (control.get_data_directory(replica_ids[0]) / "mysql/bars/children.ibd").unlink()
        control.start_node(replica_ids[0])
        if random.random() < 0.6:
            wait_for_detail(control, replica_ids[0], "starting MySQL", 10)
            control.kill_process(replica_ids[1])
            if random.random() < 0.5:  # Writes then resume during a clone of the primary.
                control.start_node(replica_ids[1])
        wait_for_detail(control, replica_ids[0], "cloning", 20)
        time.sleep(random.random() * 12)
    crash_node(control, primary_id)
    if episode == "crash_with_peers":
        for node_id in replica_ids[:random.randint(1, 2)]:
            time.sleep(random.choice([0, 0.3, 0.6, 1.2]))
            crash_node(control, node_id)
    for _ in range(random.randint(1, 3) if episode == "repeated_crash" else 0):
        control.start_node(primary_id)
        wait_for_detail(control, primary_id, "starting MySQL", 10)
        time.sleep(random.random() * 2.5)
        crash_node(control, primary_id)
    for node_id in random.sample(list(control.nodes), 3):
        control.start_node(node_id)
        time.sleep(random.random())
    control.set_blocked(False)


def record_clients(cluster: Cluster, control: ClusterControl) -> None:
    clients = Clients(control)
    with clients.connect_primary() as connection:
        connection.execute_sql(SCHEMA_SQL)
    subscriptions = [
        Subscription(cluster, [node], 0, "earliest", partial(clients.handle_event, node["id"]))
        for node in clients.nodes
    ]
    writers = clients.start_writers()
    deadline = time.monotonic() + options.duration_s
    while time.monotonic() < deadline:
        time.sleep(1 + random.random() * 3)
        if not options.control:
            episode = random.choice(options.episodes.split(","))
            print(time.strftime("%T"), episode)
            clients.write_record("episode", name=episode)
            run_episode(control, episode)
            control.wait_for_shard()
    clients.is_stopping = True
    wait_until(lambda: not any(writer.is_alive() for writer in writers), "the writers' end", 90)
    wait_until(
        lambda: all(
            control.get_status(node_id).get("quarantined_tables") == []
            for node_id in control.wait_for_shard()
        ),
        "the end of all quarantines",
        90,
        0.5,
    )
    with clients.connect_primary() as connection:
        marker_id = cluster.write_marker(connection)
    for subscription in subscriptions:
        with subscription:
            subscription.wait_for_marker(marker_id)
    clients.write_record("check", exit_status=cluster.spawn_launcher("check").wait())
    for node in clients.nodes:
        clients.record_final_state(node)


def check_recovery(cluster: Cluster) -> str:
    settings = {
        "read": {"cache_bytes": "256KiB"},
        "consensus": {"segment_bytes": "1MiB", "tail_bytes": "64KiB"},
    }
    mysql_options = dict(option.split("=", 1) for option in options.mysql_option)
    try:
        control = ClusterControl(cluster, settings, mysql_options)
        with ExitStack() as mounts:
            for node_id in control.nodes if "fill_disks" in options.episodes else []:
                mount_disk(control.get_data_directory(node_id), mounts)
            with control:
                record_clients(cluster, control)
    finally:
        shutil.copytree(cluster.directory / "logs", options.output_directory / "logs")
        for log in cluster.directory.glob("data/*/mysql.log"):
            shutil.copy(log, options.output_directory / "logs" / f"{log.parent.name}-mysql.log")
    assert_no_violations(check_record(options.output_directory))
    return "no violation"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output_directory", type=Path)
parser.add_argument("--duration-s", type=int, default=200, help="at most 300")
parser.add_argument("--episodes", default=EPISODES)
parser.add_argument("--large-bytes", type=int, default=8_000_000, help="the largest row")
parser.add_argument("--quarantine", action="store_true", help="also run unlogged updates")
parser.add_argument("--mysql-option", action="append", default=[], metavar="NAME=VALUE")
parser.add_argument("--control", action="store_true", help="inject no fault")
options = parser.parse_args()
options.output_directory.mkdir(parents=True)
run_check(check_recovery)
