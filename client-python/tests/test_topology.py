"""Tests of a client whose client.json is outdated, with mock nodes."""

import json
import tempfile
import threading
import unittest
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import httpx

from tidemark import Client
from tidemark._config import ClientConfig
from tidemark._model import JsonObject


def describe_shard(
    shard: int, hosts: str, generation: int = 1, state: str = "active"
) -> JsonObject:
    nodes = [
        dict(id=f"s{shard}-{zone}", zone=zone, generation=generation, http_url=f"http://{host}")
        for zone, host in zip("abc", hosts.split())
    ]
    return {"shard": shard, "state": state, "nodes": nodes}


def describe_gateway(host: str, zone: str, *shards: int) -> JsonObject:
    return dict(id=host, zone=zone, shards=list(shards), http_url=f"http://{host}")


class TopologyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.seeds = [describe_shard(0, "a0 b0 c0"), describe_shard(1, "a1 b1 c1")]
        self.shards = list(self.seeds)
        self.gateways: list[JsonObject] = []
        self.rejecting_hosts: set[str] = set()
        self.stopped_hosts: set[str] = set()
        self.starts: dict[int, str] = {}
        self.stream_opened = threading.Condition()
        self.test_ended = threading.Event()
        self.addCleanup(self.test_ended.set)
        patcher = mock.patch("tidemark._topology.create_node_client", self.create_node_client)
        patcher.start()
        self.addCleanup(patcher.stop)

    def create_node_client(self, config: ClientConfig, url: str) -> httpx.Client:
        return httpx.Client(base_url=url, transport=httpx.MockTransport(self.answer_request))

    def answer_request(self, request: httpx.Request) -> httpx.Response:
        if request.url.host in self.stopped_hosts:
            raise httpx.ConnectError("connection refused")
        if request.url.path == "/v1/topology":
            topology = {"version": 7, "shards": self.shards, "gateways": self.gateways}
            return httpx.Response(200, json=topology)
        if request.url.host in self.rejecting_hosts and request.url.path.startswith("/v1/"):
            error = {"code": "UNAUTHENTICATED", "message": "unknown key", "retryable": False}
            return httpx.Response(401, json={"error": error})
        if request.url.path == "/v1/events":
            with self.stream_opened:
                self.starts[int(request.url.params["shard"])] = request.url.params["from"]
                self.stream_opened.notify_all()
            return httpx.Response(200, content=self.generate_heartbeats())
        return httpx.Response(200, json={"token": "t", "mysql_address": request.url.host})

    def generate_heartbeats(self) -> Iterator[bytes]:
        while not self.test_ended.wait(0.05):
            yield b'{"op": "heartbeat", "token": "t"}\n'

    def create_client(self, **fields: object) -> Client:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        config_file = Path(directory.name, "client.json")
        config_file.write_text(json.dumps({"api_key": "key", "shards": self.seeds, **fields}))
        client = Client(config_file)
        self.addCleanup(client.close)
        return client

    def wait_for_start(self, shard: int) -> str:
        with self.stream_opened:
            self.assertTrue(self.stream_opened.wait_for(lambda: shard in self.starts, 30))
            return self.starts[shard]

    def test_follows_a_shard_whose_machines_have_all_moved(self) -> None:
        self.shards[1] = describe_shard(1, "x1 y1 z1", generation=2)
        self.stopped_hosts = {"a1", "b1", "c1"}
        self.assertIn(self.create_client().wait_for_token(1, "t").mysql_address, ("x1", "y1", "z1"))

    def test_keeps_fixed_addresses_and_higher_generations(self) -> None:
        self.shards[1] = describe_shard(1, "x1 y1 z1", generation=2)
        fixed_client = self.create_client(fixed_addresses=True)
        self.seeds[1] = describe_shard(1, "a1 b1 c1", generation=3)
        for client in (fixed_client, self.create_client()):
            client.subscribe(shards=[0])  # Waits for the topology.
            self.assertIn(client.wait_for_token(1, "t").mysql_address, ("a1", "b1", "c1"))

    def test_prefers_its_zone(self) -> None:
        for _ in range(10):
            client = self.create_client(zone="B")
            self.assertEqual(client.wait_for_token(0, "t").mysql_address, "b0")
        with mock.patch.dict("os.environ", TIDEMARK_ZONE="c"):
            client = self.create_client(zone="b")
        self.assertEqual(client.wait_for_token(0, "t").mysql_address, "c0")

    def find_server(self, client: Client, shard: int) -> str:
        client.subscribe(shards=[0]).close()  # Waits for the topology.
        return client.wait_for_token(shard, "t").mysql_address

    def test_prefers_its_zones_pool_then_another_then_the_replicas(self) -> None:
        self.gateways = [describe_gateway("ga0", "a", 0), describe_gateway("ga1", "a", 1)]
        self.gateways += [describe_gateway("gb", "b"), {"id": "without-http", "zone": "a"}]
        client = self.create_client(zone="a")
        for expected_host in ("ga1", "gb", "a1"):
            self.assertEqual(self.find_server(client, 1), expected_host)
            self.stopped_hosts.add(expected_host)
        self.assertEqual(self.find_server(client, 0), "ga0")
        self.assertEqual(self.find_server(self.create_client(zone="a", direct=True), 0), "a0")

    def test_uses_the_replicas_while_a_large_pool_lacks_its_key(self) -> None:
        self.gateways = [describe_gateway(f"g{index}", "ab"[index % 2]) for index in range(200)]
        self.rejecting_hosts = {gateway["id"] for gateway in self.gateways}
        self.assertEqual(self.find_server(self.create_client(zone="a"), 1), "a1")

    def test_running_subscription_starts_an_added_shard_at_its_first_event(self) -> None:
        subscription = self.create_client().subscribe()
        self.shards.append(describe_shard(2, "a2 b2 c2"))
        self.assertEqual(self.wait_for_start(2), "earliest")
        self.assertIn(2, subscription.get_resume_positions())

    def test_running_subscription_from_a_snapshot_takes_one_of_an_added_shard(self) -> None:
        self.create_client().subscribe(start="snapshot")
        self.shards.append(describe_shard(2, "a2 b2 c2"))
        self.assertEqual(self.wait_for_start(2), "snapshot")

    def test_shard_that_the_file_lacks_starts_at_latest_only_without_tokens(self) -> None:
        self.shards += [describe_shard(2, "a2 b2 c2"), describe_shard(3, "a3", state="pending")]
        client = self.create_client()
        with client.subscribe() as subscription:
            self.assertEqual(self.wait_for_start(2), "latest")
            self.assertEqual(list(subscription.get_resume_positions()), [0, 1, 2])
        self.starts.clear()
        client.subscribe(start={0: "t0", 1: "t1"}, default_start="latest")
        self.assertEqual(self.wait_for_start(2), "earliest")
