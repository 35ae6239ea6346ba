"""Tests of the choice between slow replicas and the primary, with mock nodes."""

import unittest
from contextlib import suppress

import httpx

from tidemark import TidemarkError
from tidemark._transport import Router


class SlowReplicaTest(unittest.TestCase):
    def list_read_targets(self, *states: str) -> list[str]:
        """Return the states of the nodes that get four reads, of a primary and `states`."""
        targets = []

        def handle_request(request: httpx.Request) -> httpx.Response:
            state = request.url.host.removesuffix(".invalid").upper()
            is_read = request.method == "POST"
            if is_read:
                targets.append(state)
            if state == "DOWN":
                raise httpx.ConnectError("injected")
            if state == "SILENT":
                raise httpx.ReadTimeout("injected")
            if not is_read:
                role = state.lower() if state in ("PRIMARY", "RECOVERING") else "replica"
                return httpx.Response(200 if request.url.path == f"/health/{role}" else 503)
            if state == "PRIMARY":
                return httpx.Response(200, json={})
            error = {"code": state, "message": "injected", "retryable": True}
            return httpx.Response(503, json={"error": error})

        transport = httpx.MockTransport(handle_request)
        nodes = [
            httpx.Client(base_url=f"http://{state}.invalid", transport=transport)
            for state in ("PRIMARY", *states)
        ]
        router = Router(nodes)
        for _ in range(4):
            with suppress(TidemarkError):
                router.post_json("/v1/read", {}, 1)
        return targets

    def test_slow_replica_is_preferred_to_primary(self) -> None:
        for state in ("SILENT", "OVERLOADED", "NOT_VISIBLE_YET"):
            for other_state in (state, "DOWN"):
                with self.subTest(state=state, other_state=other_state):
                    self.assertEqual(self.list_read_targets(state, other_state), [state] * 4)

    def test_primary_serves_when_no_replica_can(self) -> None:
        for states in (("SILENT", "RECOVERING"), ("DOWN", "RECOVERING"), ("UNAVAILABLE", "DOWN")):
            with self.subTest(states=states):
                self.assertEqual(self.list_read_targets(*states)[1:], ["PRIMARY"] * 3)
