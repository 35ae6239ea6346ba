"""The Java, Python and Kafka consumers of rolling_upgrade.py, each of a given release."""

import os
import subprocess
from pathlib import Path

from connectors.kafka_processes import KafkaProcesses
from lib.harness import FIRST_PORT, Cluster, assert_no_violations, assert_true, wait_until

LedgerRow = tuple[int, int]  # The shard and the id.
JAVA_COMMAND = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
KAFKA_PORT_OFFSET = 46


class ConsumerProcess:
    """Runs UpgradeConsumer.java or upgrade_consumer.py as a member of group."""

    def __init__(
        self, cluster: Cluster, checkout: Path, language: str, client_file: Path, group: str
    ) -> None:
        self.name = f"{group}-{checkout.name}"
        self.output_file = cluster.directory / "logs" / f"{self.name}.out"
        if language == "java":
            class_path = subprocess.check_output([checkout / "bin/tidemark", "classpath"]).strip()
            source_file = Path(__file__).with_name("UpgradeConsumer.java")
            command = [*JAVA_COMMAND, "-cp", class_path, source_file]
        else:
            command = ["/usr/bin/python3", "-B", Path(__file__).with_name("upgrade_consumer.py")]
        environment = {**os.environ, "PYTHONPATH": str(checkout / "client-python")}
        log_file = self.output_file.with_suffix(".err")
        with self.output_file.open("w") as output, log_file.open("w") as log:
            self.process = subprocess.Popen(
                [*command, client_file, group], stdout=output, stderr=log, env=environment
            )
        cluster.commands.append(self.process)
        wait_until(lambda: self.read_rows("handled"), f"the first event of {self.name}", 90, 0.5)

    def read_rows(self, kind: str) -> list[LedgerRow]:
        lines = [line.split() for line in self.output_file.read_text().split("\n")[:-1]]
        assert_no_violations(
            f"{self.name}: {' '.join(words)}" for words in lines if words[0] == "violation"
        )
        return [(int(words[1]), int(words[2])) for words in lines if words[0] == kind]

    def check_output(self, expected_rows: set[LedgerRow], committed_rows: set[LedgerRow]) -> None:
        """committed_rows are those that an earlier member of the group has handled."""
        for kind, earlier_rows in ("event", set()), ("handled", committed_rows):
            wait_until(
                lambda: earlier_rows.union(self.read_rows(kind)) == expected_rows,
                f"all '{kind}' lines of {self.name}",
                60,
                0.5,
            )
        assert_true(len(self.read_rows("event")) == len(expected_rows), f"{self.name}: duplicates")
        if committed_rows:
            assert_true(
                min(committed_rows) not in self.read_rows("handled"),
                f"{self.name} did not resume from the offset of its group",
            )


class KafkaConnector:
    """A broker, and a worker whose connector can be replaced by that of another release."""

    def __init__(self, cluster: Cluster) -> None:
        self.kafka = KafkaProcesses(cluster, cluster.base_port - FIRST_PORT + KAFKA_PORT_OFFSET)
        self.kafka.processes = cluster.commands  # The cluster's teardown ends them.
        self.kafka.__enter__()
        self.worker: subprocess.Popen[bytes] | None = None

    def restart_worker(self, checkout: Path) -> None:
        if self.worker:
            self.worker.terminate()
            self.worker.wait()
        self.kafka.plugin_directory = checkout / "kafka-connect/target/plugins"
        self.worker = self.kafka.start_worker(
            {"name": "prod", "tables": "bars.ledger", "key.include.shard": "true"},
            worker_settings="offset.flush.interval.ms=1000",
        )
        wait_until(
            lambda: (self.kafka.get_json("/connectors/prod/offsets") or {}).get("offsets"),
            "an offset of the Kafka connector",
            120,
            1,
        )

    def read_rows(self) -> list[LedgerRow]:
        values = [record["value"] for record in self.kafka.read_records("prod.bars.ledger")]
        return [(value["source"]["shard"], value["after"]["id"]) for value in values]

    def check_records(self, expected_rows: set[LedgerRow]) -> None:
        wait_until(lambda: set(self.read_rows()) == expected_rows, "all Kafka records", 90, 1)
        assert_true(len(self.read_rows()) == len(expected_rows), "duplicate Kafka records")
