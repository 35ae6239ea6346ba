"""The Kafka connector accepts an offset of `earliest` or `snapshot`, and then skips changes.

Promise: K3 (records arrive at least once; a task continues from its stored offset).

Trigger: a connector with snapshot.mode=no_data, as after the documented cutover, is stopped. A row
is inserted. The operator sets the offset's position to `earliest` with PATCH
/connectors/NAME/offsets, and resumes the connector. --snapshot sets `snapshot`, and --control sets
a token before the row.

Failure: the request succeeds and the task is RUNNING, but it starts at `latest`, so the row never
arrives. ShardOffsets.restoreStart parses a named position and then uses snapshot.mode instead, and
TidemarkSourceConnector does not implement alterOffsets.
"""

import json
import sys
from contextlib import closing
from http.client import HTTPConnection
from typing import Any

from connectors.kafka_processes import KafkaProcesses
from lib.harness import Cluster, assert_true, run_check, wait_until


def send_request(kafka: KafkaProcesses, method: str, resource: str, body: Any = None) -> int:
    with closing(HTTPConnection("127.0.0.1", kafka.rest_port, timeout=60)) as connection:
        path, headers = f"/connectors/prod/{resource}", {"Content-Type": "application/json"}
        connection.request(method, path, body and json.dumps(body), headers)
        return connection.getresponse().status


def check_offset(cluster: Cluster) -> str:
    nodes, token = cluster.wait_for_copies()
    position = "snapshot" if "--snapshot" in sys.argv else "earliest"
    if "--control" in sys.argv:
        position = token
    with KafkaProcesses(cluster) as kafka:

        def get_token_offsets() -> list[dict[str, Any]]:
            offsets = (kafka.get_json("/connectors/prod/offsets") or {}).get("offsets", [])
            return [entry for entry in offsets if entry["offset"]["position"].startswith("t1")]

        def read_ids() -> set[int]:
            return {record["key"]["id"] for record in kafka.read_records("prod.bars.markers")}

        kafka.start_worker(
            {"name": "prod", "snapshot.mode": "no_data"},
            worker_settings="offset.flush.interval.ms=500",
        )
        [entry] = wait_until(get_token_offsets, "the first offset", 120, 0.5)
        send_request(kafka, "PUT", "stop")
        cluster.run_sql(nodes[0], "INSERT bars.markers VALUES (1)")
        entry["offset"]["position"] = position
        status = send_request(kafka, "PATCH", "offsets", {"offsets": [entry]})
        send_request(kafka, "PUT", "resume")
        wait_until(get_token_offsets, "the offset after the resume", 60, 0.5)
        cluster.run_sql(nodes[0], "INSERT bars.markers VALUES (2)")
        wait_until(lambda: 2 in read_ids(), "the record of row 2", 60, 0.5)
        assert_true(1 in read_ids(), f"position={position} gave status {status} and skipped row 1")
    return "both rows arrived"


run_check(check_offset)
