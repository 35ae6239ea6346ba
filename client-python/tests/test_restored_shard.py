"""Tests of a running group member whose shard is restored."""

import unittest

import httpx

from tidemark._group import GroupConsumer
from tidemark._model import JsonObject
from tidemark._selection import Selection
from tidemark._transport import Router


class RestoredShardTest(unittest.TestCase):
    def test_consumed_shard_fails_from_its_restore_until_a_reset(self) -> None:
        status: JsonObject = {
            "group": "g", "shard": 0, "epoch": 5, "offset": "t1", "release_requested": False,
            "history": {"creation_time_ms": 1}, "reset_time_ms": None,
        }
        response = {"groups": [status], "unavailable_shards": [], "op": "heartbeat", "token": "t1"}
        transport = httpx.MockTransport(lambda _: httpx.Response(200, json=response))
        router = Router([httpx.Client(base_url="http://shard0.invalid", transport=transport)])
        member = GroupConsumer(
            router, {0: router}, "g", Selection(), lambda _: None, "latest", 1, None, 5
        )
        self.addCleanup(member._leave_group)
        status["owner"] = member._membership["member"]

        def list_failure_codes() -> list[str]:
            member._renew_session()
            return [failure.code for failure in member.get_shard_failures().values()]

        self.assertEqual(list_failure_codes(), [])
        status.update(epoch=1, history={"creation_time_ms": 2})
        self.assertEqual(list_failure_codes(), ["INVALID_TOKEN"])
        status.update(epoch=2)
        self.assertEqual(list_failure_codes(), ["INVALID_TOKEN"])
        status.update(epoch=4, reset_time_ms=3)
        self.assertEqual(list_failure_codes(), [])
