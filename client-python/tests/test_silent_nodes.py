"""Tests of a group member and of reads beside nodes that accept requests and never answer."""

import threading
import unittest

import httpx

from tidemark._group import GroupConsumer
from tidemark._selection import Selection
from tidemark._transport import Router

TIMEOUT_S = 30


class SilentNodeTest(unittest.TestCase):
    def test_heartbeat_does_not_wait_for_silent_shard(self) -> None:
        heartbeat_hosts: list[str] = []
        timed_out_hosts: list[str] = []
        fault_ended = threading.Event()
        self.addCleanup(fault_ended.set)

        def handle_request(request: httpx.Request) -> httpx.Response:
            if request.url.path == "/v1/groups/heartbeat":
                heartbeat_hosts.append(request.url.host)
                if len(heartbeat_hosts) == 3:
                    member.stop()
            if request.url.host != "shard0.invalid":
                fault_ended.wait(TIMEOUT_S)
                fault_ended.set()
                timed_out_hosts.append(request.url.host)
                raise httpx.ReadTimeout("injected", request=request)
            return httpx.Response(200, json={"groups": [], "unavailable_shards": [1, 2, 3]})

        transport = httpx.MockTransport(handle_request)
        nodes = [
            httpx.Client(base_url=f"http://shard{shard}.invalid", transport=transport)
            for shard in range(4)
        ]
        for node in nodes:
            self.addCleanup(node.close)
        routers = {shard: Router([node]) for shard, node in enumerate(nodes)}
        member = GroupConsumer(
            Router(nodes), routers, "g", Selection(), lambda _: None, "latest", 1, None, 1.0
        )
        member.run()
        self.assertEqual((heartbeat_hosts, timed_out_hosts), (["shard0.invalid"] * 3, []))

    @unittest.expectedFailure  # The client sends a read to one replica at a time.
    def test_read_does_not_wait_for_the_timeout_of_a_silent_replica(self) -> None:
        read_hosts: list[str] = []
        timed_out_hosts: list[str] = []
        read_repeated = threading.Event()

        def handle_request(request: httpx.Request) -> httpx.Response:
            if request.url.path == "/v1/read":
                read_hosts.append(request.url.host)
                if request.url.host != read_hosts[0]:
                    read_repeated.set()
                else:
                    if not read_repeated.wait(request.extensions["timeout"]["read"]):
                        timed_out_hosts.append(request.url.host)
                    raise httpx.ReadTimeout("injected", request=request)
            return httpx.Response(200, json={"rows": []})

        transport = httpx.MockTransport(handle_request)
        nodes = [
            httpx.Client(base_url=f"http://replica{index}.invalid", transport=transport)
            for index in range(2)
        ]
        for node in nodes:
            self.addCleanup(node.close)
        Router(nodes).post_with_retries("/v1/read", {}, TIMEOUT_S)
        self.assertEqual(timed_out_hosts, [])
