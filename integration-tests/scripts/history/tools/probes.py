"""Records statuses, invalid requests and writes to every node of one shard.

Usage: probes.py CLIENT_JSON OUTPUT_DIRECTORY SHARD
"""

import json
import random
import sys
import time
from contextlib import suppress
from pathlib import Path

import pymysql

import clients
from lib.harness import HttpClient, start_thread


def poll_status(node: dict) -> None:
    client, anonymous_client = HttpClient(node, config["api_key"], 0.5), HttpClient(node, None, 0.5)
    while True:
        time.sleep(0.1)
        start_time = time.time()
        status, body = client.request_json("/v1/status")
        health_role, health_status = random.choice(["primary", "replica"]), None
        end_time = time.time()
        if status == 200:
            try:
                response = anonymous_client.send_request(f"/health/{health_role}")
                response.read()
                health_status = response.status
            except (OSError, clients.HTTPException):
                anonymous_client.close()
        clients.write_record(
            "status",
            node=node["id"],
            start_time=start_time,
            time=end_time,
            status=body if status == 200 else {"role": "down"},
            health_role=health_role,
            health_status=health_status,
        )


def send_invalid_requests() -> None:
    token = (clients.output_directory / f"start-{clients.shard}").read_text()
    damaged_token = token[:37] + ("0" if token[37] != "0" else "1") + token[38:]
    table = {"token": token, "table": "h.heads"}
    read = {**table, "keys": [{"id": 0}]}
    cases = [
        ("E4", {**read, "token": damaged_token}, "INVALID_TOKEN"),
        ("E4", {**read, "token": token[:-3]}, "INVALID_TOKEN"),
        ("R3", read, "row"),
        ("R5", {**table, "where": {"c_year": 2000}}, "INVALID_REQUEST"),
        ("R5", {**table, "where": {"ref": None}}, "INVALID_REQUEST"),
        ("R5", {**table, "table": "h.journal", "where": {"ref": 1}}, "INVALID_REQUEST"),
        ("R11", {**table, "keys": [{"id": 2**32}]}, "null"),
        ("R11", {**table, "keys": [{"id": "text"}]}, "INVALID_REQUEST"),
        ("H2", {**read, "unknown_field": 1}, "INVALID_REQUEST"),
        ("L2", {**table, "keys": [{"id": 0}] * 10_001}, "REQUEST_TOO_LARGE"),
        ("T3", read, "UNAUTHENTICATED"),
    ]
    while True:
        time.sleep(0.15)
        promise, body, expected = random.choice(cases)
        node = clients.choose_node()
        client = HttpClient(node, None if promise == "T3" else config["api_key"], 1)
        status, reply = client.request_json("/v1/read", body)
        client.close()
        if status == 200:
            actual = "row" if any(reply["rows"]) else "null"
        elif status and not reply["error"]["retryable"]:
            actual = reply["error"]["code"]
        else:
            continue
        clients.write_record(
            "probe", promise=promise, node=node["id"], expected=expected, actual=actual
        )


def write_to_node(node: dict) -> None:
    """Insert rows on one session of node, whatever its role is."""
    cursor = None
    while clients.is_writing():
        time.sleep(0.1)
        start_time, row_id = time.time(), random.getrandbits(50)
        try:
            cursor = cursor or clients.connect_mysql(node["mysql_address"], 8)
            cursor.execute(f"INSERT INTO bars.probes VALUES ({row_id})")
            clients.write_record("probe_write", node=node["id"], id=row_id, start_time=start_time)
        except clients.SQL_ERRORS as error:
            if isinstance(error, pymysql.MySQLError) and error.args[0] == 1290:
                clients.write_record("refused_write", id=row_id)
            else:
                clients.close_cursor(cursor)
                cursor = None


def check_visibility() -> None:
    """Record whether a server that is writable shows the transaction of an event."""
    while True:
        _, cursor = clients.connect_primary()
        client = HttpClient(random.choice(clients.nodes), config["api_key"], 2)
        with suppress(*clients.SQL_ERRORS, clients.HTTPException, ValueError, KeyError):
            response = client.send_request(f"/v1/events?shard={clients.shard}&table=bars.probes")
            for _, line in zip(range(50), response):
                if (event := json.loads(line))["op"] == "c":
                    cursor.execute(
                        "SELECT @@read_only, @@server_uuid, COUNT(*) FROM bars.probes"
                        f" WHERE id = {event['after']['id']}"
                    )
                    is_read_only, server_uuid, row_count = cursor.fetchone()
                    if not is_read_only and event["source"]["gtid"].startswith(server_uuid):
                        clients.write_record("probe", promise="E1", expected=1, actual=row_count)
        client.close()
        clients.close_cursor(cursor)
        time.sleep(0.1)


clients.config = config = json.loads(Path(sys.argv[1]).read_text())
clients.output_directory, clients.shard = Path(sys.argv[2]), int(sys.argv[3])
clients.nodes = config["shards"][clients.shard]["nodes"]
clients.all_nodes = [node for entry in config["shards"] for node in entry["nodes"]]
clients.output = open(clients.output_directory / f"probes-{clients.shard}.jsonl", "w", buffering=1)
for shard_node in clients.nodes:
    start_thread(poll_status, shard_node)
    start_thread(write_to_node, shard_node)
start_thread(check_visibility)
send_invalid_requests()
