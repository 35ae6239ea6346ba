"""Checks two distributed Connect workers while they and the primaries are killed or paused.

Promises: K2, K3 and K4.

Trigger: faults during and after a snapshot beside writers, and then `add-shard`. --exactly-once
enables the workers' exactly-once mode. --control injects no fault and adds no shard.

Failure: the records do not reproduce the table. With --exactly-once, also a repeated change, a
decreasing token, or a repeated row of the keyless table.
"""

import itertools
import json
import random
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPConnection
from typing import Any

from connectors import kafka_processes
from connectors.kafka_processes import KafkaProcesses
from lib.harness import Cluster, assert_no_violations, run_check, start_thread, wait_until
from lib.mysql_client import MySqlError

IS_CONTROL = "--control" in sys.argv
IS_EXACTLY_ONCE = "--exactly-once" in sys.argv
ROW_COUNT = 30_000
TABLES_SQL = f"""
CREATE DATABASE IF NOT EXISTS bars; CREATE TABLE IF NOT EXISTS bars.markers (id INT PRIMARY KEY);
CREATE TABLE bars.orders (id INT PRIMARY KEY, version INT); CREATE TABLE bars.audit (id INT);
SET cte_max_recursion_depth = {ROW_COUNT};
INSERT bars.orders WITH RECURSIVE ids (id) AS
  (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {ROW_COUNT}) SELECT id, 0 FROM ids;
INSERT bars.audit SELECT id % 1000 FROM bars.orders"""
kafka_processes.TOPIC_DUMP_SOURCE = kafka_processes.TOPIC_DUMP_SOURCE.replace(
    '"bootstrap.servers"', '"isolation.level", "read_committed", "bootstrap.servers"'
)


class DistributedKafka(KafkaProcesses):
    def write_file(self, name: str, text: str) -> Any:
        if name == "broker.properties":
            text += "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\n"
        return super().write_file(name, text)

    def start_distributed_worker(self, index: int) -> subprocess.Popen[bytes]:
        settings = {
            "bootstrap.servers": f"127.0.0.1:{self.broker_port}",
            "listeners": f"http://127.0.0.1:{self.rest_port + index}",
            "group.id": "connect",
            "plugin.path": self.plugin_directory,
            "plugin.discovery": "service_load",
            "offset.flush.interval.ms": 1000,
            "session.timeout.ms": 6000,
            "heartbeat.interval.ms": 1000,
            "scheduled.rebalance.max.delay.ms": 0,
            "exactly.once.source.support": "enabled" if IS_EXACTLY_ONCE else "disabled",
        }
        for name in ("config", "offset", "status"):
            settings[f"{name}.storage.topic"] = f"connect-{name}"
            settings[f"{name}.storage.replication.factor"] = 1
        for name in ("key", "value"):
            settings[f"{name}.converter"] = "org.apache.kafka.connect.json.JsonConverter"
            settings[f"{name}.converter.schemas.enable"] = "false"
        text = "".join(f"{name}={value}\n" for name, value in settings.items())
        config_file = self.write_file(f"worker-{index}.properties", text)
        return self.start_java("org.apache.kafka.connect.cli.ConnectDistributed", config_file)

    def send_request(self, method: str, path: str, body: Any = None) -> bool:
        connection = HTTPConnection("127.0.0.1", self.rest_port, timeout=20)
        with suppress(OSError), closing(connection):
            connection.request(method, path, json.dumps(body), {"Content-Type": "application/json"})
            return connection.getresponse().status < 300
        return False


def find_violations(cluster: Cluster, records: list[dict[str, Any]], shard: int) -> list[str]:
    violations, versions, last_tokens = [], {}, {}
    audit_counts: Counter[int] = Counter()
    for record in records:
        value = record["value"]
        if not value or value["source"]["shard"] != shard:
            continue
        if value["source"]["table"] == "audit":
            audit_counts[value["after"]["id"]] += 1
            continue
        row_id, token = record["key"]["id"], record["token"][:54]
        if IS_EXACTLY_ONCE and value["op"] != "r" and token <= last_tokens.get(row_id, ""):
            violations.append(f"shard {shard}: the token of row {row_id} did not increase")
        last_tokens[row_id] = token
        versions[row_id] = value["after"] and value["after"]["version"]
    primary = cluster.wait_for_nodes(shard)[0]
    expected = {tuple(map(int, row)) for row in cluster.run_sql(primary, "TABLE bars.orders")}
    if difference := expected ^ {each for each in versions.items() if each[1] is not None}:
        violations.append(f"shard {shard}: orders differ in {sorted(difference)[:6]}")
    expected_counts = Counter(int(row[0]) for row in cluster.run_sql(primary, "TABLE bars.audit"))
    missing, repeated = expected_counts - audit_counts, audit_counts - expected_counts
    figure = f"shard {shard}: {missing.total()} missing and {repeated.total()} repeated audit rows"
    print(figure)
    return violations + ([figure] if missing or (IS_EXACTLY_ONCE and repeated) else [])


def check_records(cluster: Cluster) -> str:
    is_writing = True

    def write_rows(nodes: list[dict[str, Any]]) -> None:
        for node in itertools.takewhile(lambda _: is_writing, itertools.cycle(nodes)):
            with suppress(OSError, MySqlError), cluster.connect_mysql(node) as connection:
                while is_writing:
                    row_id = random.randrange(ROW_COUNT)
                    connection.execute_sql(
                        f"BEGIN; DELETE FROM bars.orders WHERE id = {row_id + 2}; "
                        f"UPDATE bars.orders SET version = version + 1 WHERE id IN (1, {row_id}); "
                        f"INSERT bars.audit VALUES ({row_id}); COMMIT"
                    )
                    time.sleep(0.05)
            time.sleep(0.2)

    for shard in range(2):
        nodes = cluster.wait_for_nodes(shard)
        cluster.run_sql(nodes[0], TABLES_SQL)
        start_thread(write_rows, nodes)
    config = {
        "connector.class": "io.tidemark.kafka.TidemarkSourceConnector",
        "tidemark.client.config": str(cluster.directory / "client.json"),
        "topic.prefix": "prod",
        "tables": "bars.*",
        "key.include.shard": "true",
        "tasks.max": "2",
    }
    with DistributedKafka(cluster, partition_count=2) as kafka:

        def get_positions() -> list[str]:
            offsets = (kafka.get_json("/connectors/prod/offsets") or {}).get("offsets", [])
            return [entry["offset"]["position"][:2] for entry in offsets]

        workers = [kafka.start_distributed_worker(index) for index in range(2)]
        wait_until(
            lambda: kafka.send_request("PUT", "/connectors/prod/config", config), "a worker", 120, 1
        )
        wait_until(get_positions, "the first offset", 90, 0.2)
        for fault_index in range(0 if IS_CONTROL else 3):
            time.sleep(12 if fault_index else 2)
            print("offsets before the fault:", get_positions())
            index = fault_index % 2
            if fault_index == 2:
                cluster.pause_processes(workers[index].pid)
                time.sleep(10)
            else:
                workers[index].kill()
                workers[index] = kafka.start_distributed_worker(index)
            cluster.kill_node(cluster.wait_for_nodes(index)[0])
            cluster.run_command("start")
            cluster.resume_processes()
        is_writing = False
        if not IS_CONTROL:
            cluster.port_lock.close()  # A third shard needs that port.
            cluster.run_launcher("cluster", "add-shard")
            cluster.shard_count += 1
            cluster.run_sql(cluster.wait_for_nodes(2)[0], TABLES_SQL)
            for worker in workers:
                worker.kill()
            kafka.start_distributed_worker(0)
        shards = range(cluster.shard_count)
        for shard in shards:
            cluster.run_sql(cluster.wait_for_nodes(shard)[0], "INSERT bars.markers VALUES (1)")

        def has_all_markers() -> bool:
            keys = {record["key"]["__shard"] for record in kafka.read_records("prod.bars.markers")}
            return keys == set(shards) and get_positions() == ["t1"] * len(shards)

        try:
            wait_until(has_all_markers, "the last record of each shard", 90, 2)
        finally:
            print(get_positions(), kafka.get_json("/connectors/prod/status"))
        records = kafka.read_records("prod.bars.(orders|audit)")
    assert_no_violations(sum((find_violations(cluster, records, shard) for shard in shards), []))
    return f"{len(records)} records reproduce the tables"


run_check(check_records, shard_count=2)
