"""Adding a table to a Kafka connector drops the pending changes of a table without a primary key.

Promises: K3 (records arrive at least once; a task continues from its stored offset) and K4.

Trigger: no fault. A connector with added.tables.mode=snapshot streams a table without a primary
key. While it is stopped, row 1 of that table is deleted, and row 2 is inserted and deleted, as in
an outbox. The connector resumes with one more table. --control adds no table, and --keyed gives the
first table a primary key.

Failure: the task is RUNNING, and none of the three changes ever has a record, so the topic ends
with row 1 present. ShardOffsets.restoreStart uses StartPosition.snapshotAfter(offset), and the
filter of SnapshotReader.takeChunk withholds the events of every keyless table until its scan, also
those of a table that the subscriber already has.
"""

import json
import sys
from contextlib import closing
from http.client import HTTPConnection
from typing import Any

from connectors.kafka_processes import KafkaProcesses
from lib.harness import Cluster, assert_true, run_check, wait_until


def put_resource(kafka: KafkaProcesses, resource: str, body: Any = None) -> None:
    with closing(HTTPConnection("127.0.0.1", kafka.rest_port, timeout=60)) as connection:
        path, headers = f"/connectors/prod/{resource}", {"Content-Type": "application/json"}
        connection.request("PUT", path, body and json.dumps(body), headers)
        status = connection.getresponse().status
        assert_true(status < 300, f"PUT {path} returned status {status}")


def check_changes(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    key_clause = "PRIMARY KEY" if "--keyed" in sys.argv else ""
    cluster.run_sql(
        primary,
        f"CREATE TABLE bars.outbox (id INT {key_clause});"
        "CREATE TABLE bars.payments (id INT PRIMARY KEY)",
    )
    with KafkaProcesses(cluster) as kafka:

        def get_position() -> str:
            offsets = (kafka.get_json("/connectors/prod/offsets") or {}).get("offsets", [])
            positions = {each["partition"]["shard"]: each["offset"]["position"] for each in offsets}
            return positions.get("0", "")

        def wait_for_row(row_id: int) -> list[tuple[str, int]]:
            def read_changes() -> list[tuple[str, int]]:
                values = [record["value"] for record in kafka.read_records("prod.bars.outbox")]
                changes = [
                    (value["op"], (value["after"] or value["before"])["id"])
                    for value in filter(None, values)
                ]
                return changes if any(change[1] == row_id for change in changes) else []

            return wait_until(read_changes, f"the record of row {row_id}", 90, 0.5)

        settings = {
            "name": "prod",
            "tables": "bars.outbox",
            "added.tables.mode": "snapshot",
            "key.include.shard": "false",
        }
        kafka.start_worker(settings, worker_settings="offset.flush.interval.ms=500")
        wait_until(lambda: get_position().startswith("t1"), "the end of the snapshot", 180, 0.5)
        cluster.run_sql(primary, "INSERT bars.outbox VALUES (1)")
        wait_for_row(1)
        put_resource(kafka, "stop")
        wait_until(lambda: not kafka.get_json("/connectors/prod/status")["tasks"], "the stop")
        stop_position = get_position()
        cluster.run_sql(
            primary,
            "DELETE FROM bars.outbox; INSERT bars.outbox VALUES (2); DELETE FROM bars.outbox",
        )
        config = kafka.get_json("/connectors/prod/config")
        if "--control" not in sys.argv:
            config["tables"] += ",bars.payments"
        put_resource(kafka, "config", config)
        put_resource(kafka, "resume")
        wait_until(lambda: get_position() > stop_position, "a later token as the offset", 90, 0.5)
        cluster.run_sql(primary, "INSERT bars.outbox VALUES (3)")
        changes = wait_for_row(3)
        states = [task["state"] for task in kafka.get_json("/connectors/prod/status")["tasks"]]
    missing = [change for change in [("d", 1), ("c", 2), ("d", 2)] if change not in changes]
    assert_true(not missing, f"the topic has {changes} and lacks {missing}; tasks: {states}")
    return f"the topic has {changes}"


run_check(check_changes)
