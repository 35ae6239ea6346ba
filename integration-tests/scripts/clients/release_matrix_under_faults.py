"""Compares the answers of Java clients and gateways of several releases under faults.

Usage: release_matrix_under_faults.py SEED DURATION_S [BUILT_CHECKOUT ...] [--control]

Promises: B3, B4, J1, S1, S4, S6, U4, Y1 and Y2.

Trigger: small and large transactions, XA, cascades, DDL and large rows, while gateways and nodes
are paused or killed. Each release's client uses the nodes and each release's gateway, with a
service's API key. --control omits the faults.

Failure: a token read or a resumed snapshot differs from SELECT, two streams differ, or a consumer
gets a permanent error or does not reach the last commit.
"""

import collections
import json
import os
import queue
import random
import subprocess
import sys
import time
from pathlib import Path

from lib.harness import Cluster, assert_no_violations, run_check, start_thread
from lib.mysql_client import MySqlError

SEED, DURATION_S, *CHECKOUTS = [value for value in sys.argv[1:] if value != "--control"]
READ_TABLES = ["parent", "child", "grandchild", "plain", "swapped"]
COLUMNS = "id INT PRIMARY KEY, ref INT NOT NULL, version INT NOT NULL, padding LONGTEXT"
CASCADE = "ON DELETE CASCADE ON UPDATE CASCADE"
SCHEMA = f"""DROP DATABASE IF EXISTS matrix; CREATE DATABASE matrix; USE matrix;
SET cte_max_recursion_depth = 10000; CREATE TABLE markers (id INT PRIMARY KEY);
CREATE TABLE numbers (n INT PRIMARY KEY); INSERT numbers
WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 6000) SELECT n FROM s;
CREATE TABLE parent ({COLUMNS}, UNIQUE (ref));
CREATE TABLE child ({COLUMNS}, UNIQUE (ref), FOREIGN KEY (ref) REFERENCES parent (ref) {CASCADE});
CREATE TABLE grandchild ({COLUMNS}, FOREIGN KEY (ref) REFERENCES child (ref) {CASCADE});
CREATE TABLE plain ({COLUMNS}); CREATE TABLE swapped ({COLUMNS}); CREATE TABLE shadow ({COLUMNS});
CREATE TABLE keyless (version INT); INSERT keyless SELECT n % 100 FROM numbers LIMIT 3000"""


def generate_write(step: int) -> str:
    row_id, row_count = random.randint(1, 30), random.choice([30, 30, 30, 600, 6000])
    table = random.choice([*READ_TABLES, "shadow"])
    rows = f"SELECT n, n, {step}, REPEAT('x', 100) FROM numbers LIMIT {row_count}"
    return random.choice([
        f"REPLACE {random.choice(['plain', 'swapped', 'shadow'])} {rows}",
        f"INSERT IGNORE parent {rows};"
        f"INSERT IGNORE child SELECT id, ref, {step}, '' FROM parent LIMIT 40;"
        f"INSERT IGNORE grandchild SELECT id, ref, {step}, '' FROM child",
        f"UPDATE {table} SET version = {step} WHERE id <= {row_count}",
        f"UPDATE parent SET ref = -ref WHERE id % 3 = {row_id % 3} AND id <= {row_count}",
        f"DELETE FROM {table} WHERE id % 4 = {row_id % 4} AND id <= {row_count}",
        f"DELETE FROM parent WHERE id = {row_id}",
        f"UPDATE keyless SET version = version + 1 WHERE version = {row_id}",
        f"UPDATE {table} SET version = {step}, padding = REPEAT('y', {row_count * 700}) "
        f"WHERE id = {row_id}; UPDATE {table} SET padding = '' WHERE id = {row_id}",
    ])


def generate_sql(step: int) -> str:
    writes = ";".join(generate_write(step) for _ in range(random.randint(1, 3)))
    xid = f"'{step}'"
    return random.choice([
        *[f"BEGIN; {writes}; COMMIT"] * 6,
        *[f"XA START {xid}; {writes}; XA END {xid}; XA PREPARE {xid}; XA {end} {xid}"
          for end in ("COMMIT", "COMMIT", "ROLLBACK")],
        random.choice([
            "RENAME TABLE swapped TO previous, shadow TO swapped, previous TO shadow",
            f"TRUNCATE {random.choice(['plain', 'swapped'])}",
            f"ALTER TABLE plain MODIFY version {random.choice(['INT', 'BIGINT'])} NOT NULL",
        ]),
    ])


class Matrix:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.gateways, self.consumers = cluster, {}, []
        self.results, self.expected, self.completions = [], {}, queue.Queue()
        self.counts, self.is_running = collections.Counter(), True
        self.class_paths = [
            f"{max(Path(checkout).glob('.runtime/lib-*'), key=os.path.getmtime)}/*"
            for checkout in [".", *CHECKOUTS]
        ]
        self.primary = cluster.wait_for_nodes()[0]

    def start_java(self, release: int, *arguments, **options) -> subprocess.Popen:
        with open(self.cluster.temporary_directory / f"release{release}.log", "ab") as log_file:
            command = ["java", "-Xmx400m", "-XX:+UseSerialGC", "-cp", self.class_paths[release]]
            process = subprocess.Popen([*command, *arguments], stderr=log_file, **options)
        self.cluster.commands.append(process)
        return process

    def start_gateway(self, release: int) -> str:
        address = f"127.0.0.1:{self.cluster.base_port + 41 + release}"
        self.gateways[release] = self.start_java(
            release, "io.tidemark.cli.Main", "gateway", "--listen", address,
            "--client-config", self.cluster.directory / "client.json", stdout=subprocess.DEVNULL,
        )
        return address

    def start_consumers(self, token: str) -> None:
        files = [self.cluster.temporary_directory / "nodes"]
        self.cluster.run_launcher(
            "keys", "create", f"matrix{SEED}", "--table", "matrix.*", "--output", files[0]
        )
        config = json.loads(files[0].read_text())
        for release in range(len(self.class_paths)):
            gateways = [{"address": self.start_gateway(release), "tls": False}]
            files.append(files[0].with_name(f"gateway{release}"))
            files[-1].write_text(json.dumps({**config, "gateways": gateways}))
        for release in range(len(self.class_paths)):
            self.consumers.append(self.start_java(
                release, Path(__file__).with_name("RouteConsumer.java"), token, *files,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
            ))
            start_thread(self.collect_results, release)

    def collect_results(self, release: int) -> None:
        for line in self.consumers[release].stdout:
            route, kind, marker, value = line.rstrip("\n").split(" ", 3)
            if kind == "done":
                self.completions.put(release)
            else:
                self.results.append((release, route, kind, int(marker), value))

    def inject_faults(self) -> None:
        while self.is_running and "--control" not in sys.argv:
            time.sleep(random.uniform(2, 6))
            release = random.choice(list(self.gateways))
            node = random.choice(self.cluster.wait_for_nodes())
            fault = random.choice(["pause gateway", "kill gateway", "pause node", "kill node"])
            self.counts[fault] += 1
            if fault.startswith("pause"):
                pid = node["pid"] if fault == "pause node" else self.gateways[release].pid
                self.cluster.pause_processes(pid)
                time.sleep(random.uniform(0.5, 5))
                self.cluster.resume_processes()
            elif fault == "kill gateway":
                self.gateways[release].kill()
                self.gateways[release].wait()
                self.start_gateway(release)
            else:
                self.cluster.kill_node(node)
                self.cluster.run_command("start")

    def run_step(self, step: int) -> str:
        """Commit random SQL and a marker, record the expected answers, and return a token."""
        with self.cluster.connect_mysql(self.primary) as connection:
            for row in connection.execute_sql("USE matrix; XA RECOVER"):
                connection.execute_sql(f"XA COMMIT '{row[3].decode()}'")
            for _ in range(random.choice([1, 1, 4])):
                connection.execute_sql(generate_sql(step))
            for table in READ_TABLES:
                rows = connection.execute_sql(
                    f"SELECT id, version + ref FROM {table} WHERE id <= 30 ORDER BY id"
                )
                self.expected[f"read-{table}", step] = b",".join(map(b":".join, rows)).decode()
            sums = connection.execute_sql(
                "SELECT IFNULL(SUM(version), 0) FROM plain; SELECT SUM(version) FROM keyless"
            )
            self.expected["snapshot", step] = b"/".join(row[0] for row in sums).decode()
            [[gtids]] = connection.execute_sql(
                f"INSERT markers VALUES ({step}); SELECT @@GLOBAL.gtid_executed"
            )
        request = {"shard": 0, "gtid": gtids.decode()}
        status, reply = self.cluster.connect_http(self.primary).request_json("/v1/wait", request)
        if status != 200:
            raise ConnectionError(reply)
        return reply["token"]

    def find_violations(self, last_step: int):
        for release, route, kind, step, value in list(self.results):
            self.counts[kind.split("-")[0]] += 1
            # The text of an event depends on the client's release.
            key = (kind, step, release) if kind.startswith("stream") else (kind, step)
            expected = self.expected.setdefault(key, value)
            if kind == "failure" or (kind != "retryable" and value != expected):
                yield f"client {release}, {route}, {kind} at {step}: {value}, expected {expected}"
        markers = collections.defaultdict(list)
        for release, route, kind, step, _ in self.results:
            if kind.startswith("stream"):
                markers[release, route, kind].append(step)
        all_steps = sorted({last_step}.union(*markers.values()))
        for stream, steps in markers.items():
            if steps != all_steps:
                yield f"{stream} has {len(steps)} markers, expected {len(all_steps)}"


def check_matrix(cluster: Cluster) -> str:
    random.seed(SEED)
    matrix = Matrix(cluster)
    cluster.run_sql(matrix.primary, SCHEMA)
    matrix.start_consumers(cluster.wait_for_copies()[1])
    fault_thread = start_thread(matrix.inject_faults)
    deadline, step, token = time.monotonic() + int(DURATION_S), 0, None
    while matrix.is_running or fault_thread.is_alive() or token is None:
        matrix.is_running, step, token = time.monotonic() < deadline, step + 1, None
        try:
            token = matrix.run_step(step)
        except (OSError, MySqlError) as error:
            print(f"step {step}: {error}")
            matrix.primary = cluster.wait_for_primary(60)
            continue
        for consumer in matrix.consumers:
            print(step, token, file=consumer.stdin, flush=True)
        for _ in matrix.consumers:
            matrix.completions.get(timeout=120)
    result_count = 0
    while result_count < len(matrix.results):
        result_count = len(matrix.results)
        time.sleep(10)
    violations = list(matrix.find_violations(step))
    print(f"{step} steps: {dict(matrix.counts)}")
    assert_no_violations(violations)
    return "all routes gave the same answers"


run_check(check_matrix)
