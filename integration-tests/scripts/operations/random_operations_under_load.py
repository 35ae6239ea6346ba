"""B1-B5, W5, U1, U8-U13, T12-T14: random operator commands and single faults beside clients.

This is a regression check. Usage: random_operations_under_load.py [SEED [DURATION_S [NAME ...]]]

Trigger: on a restored shard, commands are completed, or killed and repeated, and nodes are killed,
paused, rebooted, wiped or given an old disk. Writers use plain transactions, XA and DDL.

Failure: a copy or the stream lacks an acknowledged write, an event has no row or is out of order,
a read-back misses its row, or the shard does not recover.

With --control, no command runs and no node fails.
"""

import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from lib.harness import (
    Cluster,
    Subscription,
    assert_minimum,
    assert_no_violations,
    has_exited,
    is_retryable,
    run_check,
    signal_processes,
    start_thread,
    wait_until,
)
from lib.mysql_client import MySqlError

Node = dict[str, Any]
ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
SEED = int(ARGUMENTS[0]) if ARGUMENTS else 1
DURATION_S = int(ARGUMENTS[1]) if ARGUMENTS[1:] else 300
DDL_STATEMENTS = [
    "CREATE TABLE IF NOT EXISTS bars.rates (id INT PRIMARY KEY, note TEXT, FULLTEXT (note))",
    "REPLACE INTO bars.rates VALUES (1, 'first rate')",
    "ALTER TABLE bars.rates FORCE",
    "TRUNCATE bars.rates",
    "DROP TABLE IF EXISTS bars.rates",
    "ANALYZE TABLE bars.orders",
    "CREATE DATABASE IF NOT EXISTS archive",
    "RENAME TABLE bars.rates TO archive.rates",
    "DROP DATABASE IF EXISTS archive",
]


class Workload:
    """Records what the clients send and receive."""

    def __init__(self, cluster: Cluster, nodes: list[Node]) -> None:
        self.cluster, self.nodes = cluster, nodes
        self.row_ids = itertools.count(1)
        self.acknowledged_ids: set[int] = set()
        self.event_ids: set[int] = set()
        self.last_event: Node = {}
        self.violations: list[str] = []
        self.read_count = 0
        self.stop_event = threading.Event()

    def write_rows(self, kind: str) -> None:
        while not self.stop_event.wait(0.05):
            node = random.choice(self.nodes)
            with suppress(OSError, MySqlError):
                if self.cluster.connect_http(node, 1).send_request("/health/primary").status != 200:
                    continue
                with self.cluster.connect_mysql(node) as connection:
                    for row in connection.execute_sql("XA RECOVER") if kind == "xa" else []:
                        connection.execute_sql(f"XA COMMIT '{int(row[3])}'")
                        self.acknowledged_ids.add(int(row[3]))
                    while not self.stop_event.wait(0.3 if kind == "ddl" else 0.01):
                        self.write_transaction(connection, kind)

    def write_transaction(self, connection: Any, kind: str) -> None:
        if kind == "ddl":
            connection.execute_sql(random.choice(DDL_STATEMENTS))
            return
        row_id = next(self.row_ids)
        sql = f"INSERT INTO bars.orders VALUES ({row_id})"
        if kind == "xa":
            xid = f"'{row_id}'"
            connection.execute_sql(f"XA START {xid}; {sql}; XA END {xid}; XA PREPARE {xid}")
            # The writer commits each prepared transaction, at the latest after it reconnects.
            self.acknowledged_ids.add(row_id)
            time.sleep(0.05)
            sql = f"XA COMMIT {xid}"
        connection.execute_sql(sql)
        self.acknowledged_ids.add(row_id)

    def record_event(self, event: Node) -> None:
        if event["op"] == "ddl" or event["source"]["table"] != "orders":
            return
        if (
            event["op"] != "c"
            or event["key"]["id"] in self.event_ids
            or event["token"] <= self.last_event.get("token", "")
        ):
            self.violations.append(f"unexpected event {event}")
            return
        self.event_ids.add(event["key"]["id"])
        self.last_event = event

    def read_rows(self, node: Node) -> None:
        client = self.cluster.connect_http(node)
        while not self.stop_event.wait(0.02):
            if event := self.last_event:
                old_id = random.randint(1, event["key"]["id"])
                keys = [event["key"]] + [{"id": old_id}] * (
                    old_id in self.event_ids and event is self.last_event
                )
                body = {"token": event["token"], "table": "bars.orders", "keys": keys}
                status, reply = client.request_json("/v1/read", body)
                self.read_count += status == 200
                if reply["rows"] != keys if status == 200 else not is_retryable(status, reply):
                    self.violations.append(f"{node['id']} returned {reply} for {body}")


class Operator:
    """Each method whose name starts with run_ is one operation on a healthy shard."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.generator = random.Random(SEED)
        self.config_file = cluster.directory / "cluster.yaml"
        [marker_directory] = re.findall(r"marker_directory: (\S+)", self.config_file.read_text())
        self.marker_directory = Path(marker_directory.strip("\"'"))
        self.start_arguments = ["cluster", "start", f"--data-dir={cluster.directory}"]
        self.image_directory = cluster.temporary_directory / "image"
        self.image_node_id = ""

    def interrupt_command(self, max_delay_s: float, *arguments: str) -> int:
        command = self.cluster.spawn_launcher(*arguments, stdout=subprocess.DEVNULL)
        with suppress(subprocess.TimeoutExpired):
            command.wait(self.generator.uniform(0.5, max_delay_s))
        command.kill()
        return command.wait()

    def reboot_node(self, node: Node) -> None:
        self.cluster.kill_node(node)
        shutil.rmtree(self.marker_directory / node["id"])

    def run_pause(self, nodes: list[Node]) -> None:
        self.cluster.pause_processes(nodes[0][self.generator.choice(["pid", "mysql_pid"])])
        time.sleep(self.generator.uniform(1, 4))
        self.cluster.resume_processes()

    def run_wipe(self, nodes: list[Node]) -> None:
        self.cluster.destroy_nodes(nodes[0])
        self.interrupt_command(14, *self.start_arguments)
        if pid := self.generator.choice(self.cluster.get_nodes())["pid"]:
            signal_processes([pid], signal.SIGKILL)
            wait_until(lambda: has_exited(pid), f"exit of pid {pid}")

    def run_old_disk(self, nodes: list[Node]) -> None:
        node = next((node for node in nodes if node["id"] == self.image_node_id), None)
        if node:
            self.cluster.destroy_nodes(node)
            self.image_directory.rename(self.cluster.get_data_directory(node))
            self.image_node_id = ""
        else:
            node = self.cluster.get_nodes()[0]
            self.reboot_node(node)
            shutil.copytree(self.cluster.get_data_directory(node), self.image_directory)
            self.image_node_id = node["id"]

    def run_replacement(self, nodes: list[Node]) -> None:
        self.interrupt_command(8, "replace-node", f"--node-id={nodes[0]['id']}")
        for directory in self.cluster.directory.glob("data/*.generation-*"):
            shutil.rmtree(directory)

    def run_rolling_restart(self, _nodes: list[Node]) -> None:
        self.interrupt_command(15, "rolling-restart")

    def run_forced_recovery(self, nodes: list[Node]) -> None:
        self.cluster.pause_processes(nodes[0]["pid"])
        time.sleep(3)
        self.reboot_node(next(n for n in self.cluster.get_nodes() if n["id"] == nodes[1]["id"]))
        start_command = self.cluster.spawn_command("start", subprocess.DEVNULL)
        time.sleep(6)
        self.cluster.spawn_launcher("force-recover", "--shard=0", "--accept-data-loss").wait()
        time.sleep(1)
        self.cluster.resume_processes()
        start_command.kill()

    def run_password_rotation(self, nodes: list[Node]) -> None:
        self.cluster.kill_node(nodes[0])
        self.interrupt_command(2, "passwords", "rotate")
        self.cluster.wait_for_primary(60)
        self.cluster.spawn_launcher("passwords", "rotate").wait()
        self.cluster.credentials = json.loads((self.cluster.directory / "client.json").read_text())
        self.start_nodes()
        self.cluster.run_launcher("rolling-restart")
        self.cluster.run_launcher("passwords", "discard-old")

    def run_authority_rotation(self, nodes: list[Node]) -> None:
        self.cluster.kill_node(nodes[0])
        for action in ("add-authority", "renew", "remove-old-authorities"):
            self.interrupt_command(1.5, "certificates", action)
            self.cluster.run_launcher("certificates", action)

    def start_nodes(self) -> list[Node]:
        """Start nodes until all serve. A node of an interrupted command can stop later."""

        def get_serving_nodes() -> list[Node]:
            nodes = self.cluster.get_nodes()
            if not all(node["pid"] for node in nodes):
                self.interrupt_command(4, *self.start_arguments)
            roles = [node["role"] for node in nodes]
            return nodes if roles == ["primary", "replica", "replica"] else []

        return wait_until(get_serving_nodes, "3 serving nodes", 120, 0.5)


def restore_shard(cluster: Cluster) -> None:
    """Give the shard base data, so that an empty node must clone a peer."""
    nodes, directory = cluster.wait_for_nodes(), cluster.temporary_directory / "backup"
    config_option = f"--config={cluster.directory / 'cluster.yaml'}"
    cluster.run_sql(nodes[0], "CREATE TABLE bars.orders (id INT PRIMARY KEY)")
    cluster.run_launcher("backup", config_option, "--node-id=s0-b", f"--output-dir={directory}")
    cluster.destroy_nodes(*nodes)
    cluster.run_launcher("restore", config_option, "--shard=0", f"--backup-dir={directory}")
    shutil.rmtree(directory)
    cluster.run_command("start")


def check_operations(cluster: Cluster) -> str:
    signal.alarm(DURATION_S + 400)
    restore_shard(cluster)
    nodes, operator = cluster.wait_for_nodes(), Operator(cluster)
    workload = Workload(cluster, nodes)
    threads = [start_thread(workload.write_rows, kind) for kind in ("row", "row", "xa", "ddl")]
    threads += [start_thread(workload.read_rows, node) for node in nodes]
    names = ARGUMENTS[2:] or [name[4:] for name in dir(Operator) if name.startswith("run_")]
    operator.generator.shuffle(names)
    deadline, operation_count = time.monotonic() + DURATION_S, 0
    with Subscription(cluster, nodes, 0, "earliest", workload.record_event) as subscription:
        while time.monotonic() < deadline and not workload.violations:
            if "--control" not in sys.argv:
                name = names[operation_count % len(names)]
                targets = operator.generator.sample(nodes, 3)
                print(f"{time.strftime('%T')} {name}: {targets[0]['id']}, {targets[0]['role']}")
                getattr(operator, f"run_{name}")(targets)
                operation_count += 1
            time.sleep(1)
            nodes = operator.start_nodes()
        time.sleep(3)
        workload.stop_event.set()
        for thread in threads:
            thread.join()
        with cluster.connect_mysql(operator.start_nodes()[0]) as connection:
            subscription.wait_for_marker(cluster.write_marker(connection))
    if missing_ids := workload.acknowledged_ids - workload.event_ids:
        workload.violations.append(f"no event for the acknowledged rows {sorted(missing_ids)}")
    for node in cluster.wait_for_copies()[0]:
        ids = {int(row[0]) for row in cluster.run_sql(node, "SELECT id FROM bars.orders")}
        if differing_ids := ids ^ workload.event_ids:
            workload.violations.append(f"{node['id']} and the events differ in {differing_ids}")
    assert_no_violations(workload.violations)
    assert_minimum(workload.read_count, 100, "reads")
    cluster.run_launcher("check")
    return (
        f"{operation_count} operations, {len(workload.acknowledged_ids)} acknowledged writes, "
        f"{workload.read_count} reads"
    )


run_check(check_operations)
