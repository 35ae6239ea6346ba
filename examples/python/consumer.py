"""A consumer group member that uses the HTTP API and only the standard library.

Usage: python3 consumer.py CLIENT_JSON

It prints each changed order as read back with the event's token. Several instances share the
shards, and a restarted instance continues at the group's offsets.
"""

import http.client
import json
import os
import random
import select
import ssl
import sys
import threading
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Iterator
from typing import Any

GROUP = "order-printer"
TABLE = "shop.orders"
START = "earliest"
SESSION_TIMEOUT_S = 3.0
HEARTBEAT_INTERVAL_S = 1.0
COMMIT_INTERVAL_S = 1.0
RETRY_DELAY_S = 0.1
MAX_BATCH_EVENTS = 500

JsonObject = dict[str, Any]


class RetryableError(OSError):
    """An error response after which the same request can succeed."""


class ShardFailedError(Exception):
    """One shard has failed permanently, and the others can continue."""


class OwnershipLostError(Exception):
    """Another member owns the shard."""


RETRYABLE_ERRORS = (OSError, http.client.HTTPException, json.JSONDecodeError)


def parse_response(text: bytes) -> JsonObject:
    """Parse one JSON object, and raise the error that it reports, if any."""
    response: JsonObject = json.loads(text)
    error = response.get("error")
    if error is None:
        return response
    if error["code"] == "OWNERSHIP_LOST":
        raise OwnershipLostError(error["message"])
    if error["code"] in ("INTERNAL", "INVALID_TOKEN", "POSITION_EXPIRED", "REQUEST_TOO_LARGE"):
        raise ShardFailedError(f"{error['code']}: {error['message']}")
    error_type = RetryableError if error["retryable"] else RuntimeError
    raise error_type(f"{error['code']}: {error['message']}")


class HttpApi:
    """Sends requests to one of `nodes`, and moves to the next one after a failure."""

    def __init__(self, config: JsonObject, nodes: list[JsonObject], timeout_s: float) -> None:
        self.urls: list[str] = random.sample([node["http_url"] for node in nodes], len(nodes))
        self.headers = {"Authorization": f"Bearer {config['api_key']}"}
        self.tls_context = ssl.create_default_context(cadata=config.get("ca_certificate"))
        self.timeout_s = timeout_s

    def open_response(self, path: str, body: JsonObject | None = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.urls[0] + path, data, self.headers)
        try:
            return urllib.request.urlopen(request, timeout=self.timeout_s, context=self.tls_context)
        except urllib.error.HTTPError as error_response:
            return error_response

    def post_json(self, path: str, body: JsonObject) -> JsonObject:
        with self.open_response(path, body) as response:
            return parse_response(response.read())

    def switch_node(self, cause: Exception) -> None:
        print(f"{self.urls[0]}: {cause}", file=sys.stderr)
        self.urls.append(self.urls.pop(0))
        time.sleep(RETRY_DELAY_S)


def read_batches(response: Any) -> Iterator[list[JsonObject]]:
    """Yield the events that have arrived together, without waiting for more."""
    events: list[JsonObject] = []
    for line in response:
        events.append(parse_response(line))
        if len(events) == MAX_BATCH_EVENTS or not select.select([response], [], [], 0)[0]:
            yield events
            events = []


def handle_events(api: HttpApi, events: list[JsonObject]) -> None:
    """Read all rows with one request. The last token covers the earlier events."""
    keys = [event["key"] for event in events if event.get("key") is not None]
    if keys:
        request = {"token": events[-1]["token"], "table": TABLE, "keys": keys}
        for key, order in zip(keys, api.post_json("/v1/read", request)["rows"], strict=True):
            status = "deleted" if order is None else order["status"]
            print(f"order {key['id']}: {status}\n", end="", flush=True)


class ShardWorker(threading.Thread):
    """Consumes one shard until it is released or the leader rejects a commit."""

    def __init__(self, config: JsonObject, status: JsonObject, lease_expiry: float) -> None:
        super().__init__(daemon=True)
        self.shard: int = status["shard"]
        self.api = HttpApi(config, config["shards"][self.shard]["nodes"], timeout_s=10)
        self.ownership = {
            "group": GROUP,
            "member": status["owner"],
            "shard": self.shard,
            "epoch": status["epoch"],
        }
        self.offset: str = status["offset"] or START
        self.is_release_requested = False
        self.lease_expiry = lease_expiry

    def run(self) -> None:
        while True:
            try:
                self.consume_stream()
                return
            except OwnershipLostError:
                return
            except RETRYABLE_ERRORS as error:
                self.api.switch_node(error)
            except ShardFailedError as error:
                # A reset of the shard's offset ends the lease, and a new worker then starts.
                while time.monotonic() < self.lease_expiry:
                    print(f"cannot consume shard {self.shard}: {error}", file=sys.stderr)
                    time.sleep(SESSION_TIMEOUT_S)
                return
            except Exception:
                # The process must end, or its heartbeats would keep a shard that nobody consumes.
                traceback.print_exc()
                os._exit(1)

    def consume_stream(self) -> None:
        query = urllib.parse.urlencode({"shard": self.shard, "table": TABLE, "from": self.offset})
        commit_time = time.monotonic()
        with self.api.open_response(f"/v1/events?{query}") as response:
            for events in read_batches(response):
                if time.monotonic() >= self.lease_expiry:
                    raise OwnershipLostError(f"the lease of shard {self.shard} has expired")
                handle_events(self.api, events)
                self.offset = events[-1].get("cursor", events[-1]["token"])
                commit = {**self.ownership, "offset": self.offset}
                if self.is_release_requested:
                    self.api.post_json("/v1/groups/release", commit)
                    return
                if time.monotonic() - commit_time >= COMMIT_INTERVAL_S:
                    self.api.post_json("/v1/groups/commit", commit)
                    commit_time = time.monotonic()
        raise RetryableError("the event stream ended")


def run_member(config: JsonObject) -> None:
    nodes = [node for shard in config["shards"] for node in shard["nodes"]]
    api = HttpApi(config, nodes, timeout_s=1.5)
    membership = {"group": GROUP, "member": str(uuid.uuid4()), "tables": [TABLE], "from": START}
    workers: dict[int, ShardWorker] = {}
    while True:
        lease_expiry = time.monotonic() + SESSION_TIMEOUT_S
        try:
            statuses = api.post_json("/v1/groups/heartbeat", membership)["groups"]
        except RETRYABLE_ERRORS as error:
            api.switch_node(error)
            continue
        for status in statuses:
            if status["owner"] == membership["member"]:
                shard = status["shard"]
                if shard not in workers or not workers[shard].is_alive():
                    workers[shard] = ShardWorker(config, status, lease_expiry)
                    workers[shard].start()
                if workers[shard].ownership["epoch"] == status["epoch"]:
                    workers[shard].lease_expiry = lease_expiry
                else:
                    workers[shard].lease_expiry = 0
                workers[shard].is_release_requested = status["release_requested"]
            elif status["shard"] in workers:
                workers[status["shard"]].lease_expiry = 0
        time.sleep(HEARTBEAT_INTERVAL_S)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: consumer.py CLIENT_JSON")
    with open(sys.argv[1], "rb") as config_file:
        client_config = json.load(config_file)
    run_member(client_config)
