"""Tests of a group member that reaches a node which has not loaded an added shard."""

import threading
import unittest

import httpx

from tidemark._group import GroupConsumer
from tidemark._model import JsonObject
from tidemark._selection import Selection
from tidemark._transport import Router


class AddedShardTest(unittest.TestCase):
    def test_member_subscribes_again_after_unknown_shard(self) -> None:
        status: JsonObject = {"group": "g", "shard": 1, "epoch": 1, "offset": "t1"}
        refusals = threading.Semaphore(0)

        def answer_request(request: httpx.Request) -> httpx.Response:
            if request.url.path != "/v1/events":
                return httpx.Response(200, json={"groups": [status], "unavailable_shards": []})
            refusals.release()
            error = {"code": "UNKNOWN_SHARD", "message": "no shard 1", "retryable": False}
            return httpx.Response(404, json={"error": error})

        transport = httpx.MockTransport(answer_request)
        router = Router([httpx.Client(base_url="http://shard0.invalid", transport=transport)])
        member = GroupConsumer(
            router, {0: router}, "g", Selection(), lambda _: None, "latest", 1, None, 5
        )
        self.addCleanup(member._leave_group)
        status.update(owner=member._membership["member"], release_requested=False)
        member._renew_session()
        for _ in range(2):
            self.assertTrue(refusals.acquire(timeout=30))
