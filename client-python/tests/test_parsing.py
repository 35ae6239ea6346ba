"""Tests that need no cluster."""

import json
import pickle
import random
import tempfile
import unittest
from pathlib import Path

from tidemark import ShardFailedError
from tidemark._config import load_config, parse_shards
from tidemark._stream import split_lines

URL = "http://127.0.0.1:7101"
SHARD = {"shard": 0, "nodes": [{"http_url": URL}]}
CONFIG = {"api_key": "secret", "shards": [SHARD]}


class ParsingTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.config_file = Path(directory.name, "client.json")

    def test_lines_do_not_depend_on_chunk_boundaries(self) -> None:
        for seed in range(200):
            generator = random.Random(seed)
            lines = ["".join(generator.choices("aé\u2028\x85", k=9)).encode() for _ in range(5)]
            content = b"\n".join([*lines, b"unterminated"])
            offsets = [0, *sorted(generator.choices(range(len(content)), k=8)), len(content)]
            chunks = [content[start:end] for start, end in zip(offsets, offsets[1:])]
            self.assertEqual(sum(split_lines(chunks), []), lines, f"seed {seed}")

    def test_shard_of_the_topology_includes_its_observers(self) -> None:
        cases: list[list[dict[str, str]]] = [[], [{"id": "s0-d", "http_url": URL + "1"}]]
        for observers in cases:
            nodes = parse_shards([{**SHARD, "observers": observers}])[0]
            expected_urls = [URL] + [observer["http_url"] for observer in observers]
            self.assertEqual([node.url for node in nodes], expected_urls)

    def test_config_accepts_byte_order_marks(self) -> None:
        for encoding in ("utf-8", "utf-8-sig", "utf-16"):
            self.config_file.write_text(json.dumps(CONFIG), encoding)
            self.assertEqual(load_config(self.config_file).nodes_by_shard[0][0].url, URL)

    def test_config_error_names_file_and_cause_without_secrets(self) -> None:
        for content, expected in [
            (json.dumps(CONFIG)[:-1], "line 1"),
            ("[]", "'api_key' is missing"),
            (json.dumps({**CONFIG, "api_key": "“secret”"}), "printable ASCII"),
            (json.dumps({**CONFIG, "shards": [SHARD, SHARD]}), "each shard once"),
            (json.dumps({**CONFIG, "ca_certificate": "ca.pem"}), "'ca_certificate' is invalid"),
        ]:
            self.config_file.write_text(content)
            with self.assertRaisesRegex(ValueError, f"client.json: .*{expected}") as raised:
                load_config(self.config_file)
            self.assertNotIn("secret", str(raised.exception))

    def test_error_survives_pickling(self) -> None:
        error = pickle.loads(pickle.dumps(ShardFailedError(3, "INTERNAL", "failure")))
        self.assertEqual((error.shard, str(error)), (3, "INTERNAL: shard 3: failure"))
