"""Tests against a mock node that fails in chosen ways."""

import json
import math
import threading
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import repeat

import httpx

from tidemark import Event, TidemarkError
from tidemark._model import JsonObject
from tidemark._selection import Selection
from tidemark._shard_worker import MAX_OFFSET_LENGTH, ShardWorker, WorkerContext
from tidemark._transport import Router

TIMEOUT_S = 60
STATUS = {"group": "g", "shard": 0, "epoch": 1, "owner": "m", "offset": "t1"}


def create_error(code: str, is_retryable: bool) -> JsonObject:
    return {"error": {"code": code, "message": "injected", "retryable": is_retryable}}


class FaultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.responses: Iterator[JsonObject] = iter([])
        self.bodies: list[JsonObject] = []
        self.stream_line: JsonObject = {"op": "heartbeat", "token": "t1"}
        self.extra_lines: list[JsonObject] = []
        self.stream_opened = threading.Semaphore(0)
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_json(test.stream_line, *test.extra_lines)
                if self.path.startswith("/v1/events"):
                    test.stream_opened.release()

            def do_POST(self) -> None:
                test.bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_json(next(test.responses, {}))

            def send_json(self, *lines: JsonObject) -> None:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write("".join(json.dumps(line) + "\n" for line in lines).encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        node = httpx.Client(base_url=f"http://127.0.0.1:{server.server_port}", trust_env=False)
        self.addCleanup(node.close)
        self.router = Router([node])

    def run_worker(self, stream_count: int) -> None:
        """Consume the shard until `stream_count` streams were opened, and then release it."""
        failures: list[BaseException] = []
        context = WorkerContext(
            Selection(), lambda _: None, ThreadPoolExecutor(), None, failures.append
        )
        worker = ShardWorker(context, self.router, STATUS)
        with self.assertLogs("tidemark", "WARNING"):
            worker.start()
            for _ in range(stream_count):
                self.assertTrue(self.stream_opened.acquire(timeout=TIMEOUT_S))
            worker.request_release()
            worker.join(TIMEOUT_S)
        self.assertEqual((worker.is_alive(), failures), (False, []))

    def test_key_is_rejected_only_after_retries(self) -> None:
        self.responses = iter([create_error("UNAUTHENTICATED", False), {"token": "t1"}])
        self.assertEqual(self.router.post_with_retries("/v1/wait", {}, TIMEOUT_S), {"token": "t1"})
        self.responses = repeat(create_error("UNAUTHENTICATED", False))
        with self.assertRaises(TidemarkError) as raised:
            self.router.post_with_retries("/v1/wait", {}, TIMEOUT_S)
        self.assertFalse(raised.exception.is_retryable)

    def test_earliest_is_committed_before_failing_first_event(self) -> None:
        def reject_events(events: list[Event]) -> None:
            raise RuntimeError("injected")

        source = {"shard": 0, "db": "shop", "table": "orders"}
        self.extra_lines = [{"op": "t", "token": "t2", "source": source}]
        context = WorkerContext(
            Selection(), reject_events, ThreadPoolExecutor(), 1, lambda _: None
        )
        worker = ShardWorker(context, self.router, {**STATUS, "offset": "earliest"})
        worker.update_lease({**STATUS, "release_requested": False}, math.inf)
        with self.assertLogs("tidemark", "ERROR"):
            worker.run()
        self.assertEqual(self.bodies[0].get("offset"), "t1")

    def test_failed_release_is_repeated(self) -> None:
        self.responses = iter([create_error("UNAVAILABLE", True)])
        self.run_worker(0)
        self.assertEqual(len(self.bodies), 2)

    def test_cursor_above_limit_is_not_committed(self) -> None:
        self.stream_line["cursor"] = "c" * (MAX_OFFSET_LENGTH + 1)
        self.run_worker(2)
        self.assertEqual(["offset" in body for body in self.bodies], [False])
