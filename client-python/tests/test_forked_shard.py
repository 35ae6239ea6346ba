"""Tests of a running group member whose position a fork discards."""

import json
import threading
import unittest

import httpx

from tidemark._group import GroupConsumer
from tidemark._model import JsonObject
from tidemark._selection import Selection
from tidemark._transport import Router


class ForkedShardTest(unittest.TestCase):
    def test_lost_position_fails_the_shard_across_reassignments_until_a_reset(self) -> None:
        status: JsonObject = {
            "group": "g", "shard": 0, "epoch": 1, "offset": "t1lost", "release_requested": False,
            "history": {"creation_time_ms": 1}, "reset_time_ms": None,
        }
        has_forked = threading.Event()

        def answer_request(request: httpx.Request) -> httpx.Response:
            offset = json.loads(request.content or "{}").get("offset")
            offset = request.url.params.get("from", offset)
            if has_forked.is_set() and offset == "t1lost":
                error = {"code": "INVALID_TOKEN", "message": "lost", "retryable": False}
                return httpx.Response(400, json={"error": error})
            body = {"groups": [status], "unavailable_shards": [], "op": "heartbeat"}
            return httpx.Response(200, json={**body, "token": offset})

        transport = httpx.MockTransport(answer_request)
        router = Router([httpx.Client(base_url="http://shard0.invalid", transport=transport)])
        member = GroupConsumer(
            router, {0: router}, "g", Selection(), lambda _: None, "latest", 1, None, 5
        )
        self.addCleanup(member._leave_group)
        status["owner"] = member._membership["member"]
        member._renew_session()

        def list_failure_codes() -> list[str]:
            member._renew_session()
            return [failure.code for failure in member.get_shard_failures().values()]

        has_forked.set()
        status.update(epoch=2, offset="t1kept")
        member._renew_session()
        member._workers[0].join()
        self.assertEqual(list_failure_codes(), ["INVALID_TOKEN"])
        status.update(epoch=3)
        self.assertEqual(list_failure_codes(), ["INVALID_TOKEN"])
        self.assertEqual(member._workers, {})
        status.update(epoch=4, reset_time_ms=3)
        self.assertEqual(list_failure_codes(), [])
        self.assertIn(0, member._workers)
