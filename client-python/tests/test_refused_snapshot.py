"""Tests of a subscription whose snapshot one shard refuses."""

import unittest

import httpx

from tidemark import ShardFailedError
from tidemark._selection import Selection
from tidemark._subscription import Subscription
from tidemark._transport import Router


class RefusedSnapshotTest(unittest.TestCase):
    def test_refusal_is_a_failure_of_its_shard(self) -> None:
        error = {"code": "INVALID_REQUEST", "message": "no primary key", "retryable": False}
        transport = httpx.MockTransport(lambda _: httpx.Response(400, json={"error": error}))
        router = Router([httpx.Client(base_url="http://shard0.invalid", transport=transport)])
        with Subscription({0: router}, Selection(), {0: "snapshot"}) as subscription:
            self.assertRaises(ShardFailedError, subscription.poll_events)
