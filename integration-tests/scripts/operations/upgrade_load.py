"""The schema, the writer and the HTTP consumer of rolling_upgrade.py."""

import itertools
import random
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from lib.harness import (
    Cluster,
    Subscription,
    assert_minimum,
    assert_no_violations,
    assert_true,
    is_retryable,
    start_thread,
)
from lib.mysql_client import MySqlError

Json = dict[str, Any]
SCHEMA = """
CREATE TABLE bars.ledger (id BIGINT PRIMARY KEY, note VARCHAR(20), amount DECIMAL(12, 2),
  details JSON, created_at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6));
CREATE TABLE bars.orders (id INT PRIMARY KEY, version BIGINT, doubled BIGINT AS (version * 2));
CREATE TABLE bars.carts (id BIGINT PRIMARY KEY);
CREATE TABLE bars.items (id BIGINT PRIMARY KEY, cart_id BIGINT,
  FOREIGN KEY (cart_id) REFERENCES bars.carts (id) ON DELETE CASCADE);
CREATE TABLE bars.payments (id INT PRIMARY KEY);
INSERT INTO bars.orders (id, version) VALUES (0, 0), (1, 0), (2, 0), (3, 0), (4, 0)"""
# Rows of varied types, with DDL between them.
SAMPLE_SQL = """
CREATE TABLE bars.samples (id INT PRIMARY KEY, small TINYINT UNSIGNED, large BIGINT, ratio DOUBLE,
  total DECIMAL(30, 10), flags BIT(10), name VARCHAR(20), latin CHAR(5) CHARSET latin1,
  body LONGTEXT, bytes VARBINARY(8), state ENUM('new', 'paid'), tags SET('a', 'b', 'c'), day DATE,
  span TIME(3), exact DATETIME(6), model_year YEAR, details JSON, location POINT);
INSERT INTO bars.samples VALUES (1, 255, -9007199254740991, 0.1, -12345678901234567890.0123456789,
  b'1000000001', '注文😀', 'é', REPEAT('x', 300000), x'00ff', 'paid', 'a,c', '1000-01-01',
  '-838:59:58.999', '9999-12-31 23:59:59.999999', 2155, '{"a": [1, 2.5, null]}', POINT(1, 2));
INSERT INTO bars.samples (id) VALUES (2), (3);
ALTER TABLE bars.samples ADD COLUMN added INT DEFAULT 7 AFTER id, DROP COLUMN small;
UPDATE bars.samples SET details = JSON_SET(details, '$.a[0]', 2), name = 'b' WHERE id < 3;
ALTER TABLE bars.samples RENAME COLUMN name TO label;
DELETE FROM bars.samples WHERE id = 3;
CREATE TABLE bars.keyless (number INT); INSERT INTO bars.keyless VALUES (1), (1);
RENAME TABLE bars.keyless TO bars.renamed; TRUNCATE bars.renamed; DROP TABLE bars.renamed"""
TABLES = "ledger", "orders", "carts", "items", "payments", "samples"


class ShardLoad:
    """One writer, and one HTTP consumer that reads rows back from random nodes."""

    def __init__(self, cluster: Cluster, shard: int, write_interval_s: float) -> None:
        self.cluster, self.shard, self.write_interval_s = cluster, shard, write_interval_s
        self.nodes, self.start_token = cluster.wait_for_copies(shard)
        [[gtid_set]] = cluster.run_sql(self.nodes[0], "SELECT @@GLOBAL.gtid_executed")
        self.start_gtid_set = gtid_set.decode()
        self.acknowledged_ids: set[int] = set()
        self.events: list[Json] = []
        self.violations: list[str] = []
        self.read_count = 0
        self.stop_event = threading.Event()
        self.all_nodes = [
            node for entry in cluster.credentials["shards"] for node in entry["nodes"]
        ]
        self.subscription = Subscription(
            cluster, self.all_nodes, shard, self.start_token, self.handle_event
        )
        self.writer = start_thread(self.write_rows)

    def write_rows(self) -> None:
        row_ids = itertools.count(1)
        while not self.stop_event.wait(0.05):
            node = random.choice(self.nodes)
            with suppress(OSError, MySqlError), self.cluster.connect_mysql(node) as connection:
                while not self.stop_event.wait(self.write_interval_s):
                    row_id = next(row_ids)
                    connection.execute_sql(
                        "BEGIN; INSERT INTO bars.ledger (id, note, amount, details) VALUES "
                        f"({row_id}, 'é{row_id}', {row_id}.25, JSON_OBJECT('id', {row_id}));"
                        f"UPDATE bars.orders SET version = {row_id} WHERE id = {row_id % 5};"
                        f"INSERT INTO bars.carts VALUES ({row_id});"
                        f"INSERT INTO bars.items VALUES ({row_id}, {row_id});"
                        f"DELETE FROM bars.carts WHERE id = {row_id - 3}; COMMIT"
                    )
                    self.acknowledged_ids.add(row_id)

    def handle_event(self, event: Json) -> None:
        self.events.append(event)
        table = event["source"]["table"]
        if event["op"] == "u" and table == "orders":
            self.check_read(
                event, "orders", lambda row: row and row["version"] >= event["after"]["version"]
            )
        elif event["op"] == "c" and table == "items":
            self.check_read(event, "items", lambda row: True)  # Fills the cache.
        elif event["op"] == "d" and table == "carts":
            self.check_read(event, "items", lambda row: row is None)

    def check_read(self, event: Json, table: str, is_valid: Callable[[Any], Any]) -> None:
        node = random.choice(self.nodes)
        request = {
            "token": event["token"],
            "table": f"bars.{table}",
            "keys": [event["key"]],
            "timeout_ms": 500,
        }
        with closing(self.cluster.connect_http(node)) as client:
            status, reply = client.request_json("/v1/read", request)
        self.read_count += status == 200
        if not (is_valid(reply["rows"][0]) if status == 200 else is_retryable(status, reply)):
            self.violations.append(f"{node['id']} returned {reply} for {request}")

    def check_history(self) -> set[int]:
        """Compare the copies, the live events and replays. Return the ids in bars.ledger."""
        assert_minimum(len(self.acknowledged_ids), 100, "acknowledged transactions")
        assert_minimum(self.read_count, 100, "HTTP read-backs")
        with self.cluster.connect_mysql(self.cluster.wait_for_nodes(self.shard)[0]) as connection:
            marker_id = self.cluster.write_marker(connection)
        self.subscription.wait_for_marker(marker_id)
        self.subscription.is_closed = True
        nodes, _ = self.cluster.wait_for_copies(self.shard)
        query = ";".join(f"SELECT * FROM bars.{table} ORDER BY id" for table in TABLES)
        copies = [self.cluster.run_sql(node, query) for node in nodes]
        assert_true(copies[0] == copies[1] == copies[2], f"shard {self.shard}: the copies differ")
        stored_ids = read_ledger_ids(self.cluster, nodes[0])
        assert_true(
            self.acknowledged_ids <= stored_ids,
            f"lost acknowledged ids {sorted(self.acknowledged_ids - stored_ids)[:10]}",
        )
        event_ids = [
            event["key"]["id"]
            for event in self.events
            if event["op"] == "c" and event["source"]["table"] == "ledger"
        ]
        assert_true(sorted(event_ids) == sorted(stored_ids), "events differ from bars.ledger")
        assert_true(
            any(
                event["op"] == "c" and event["source"]["table"] == "payments"
                for event in self.events
            ),
            "no event for the XA transaction",
        )
        tokens = [event["token"] for event in self.events]
        assert_true(tokens == sorted(set(tokens)), "the tokens do not increase")
        for node in nodes:
            replayed, error = self.cluster.collect_events(
                node, self.start_token, marker_id, self.shard, 60
            )
            assert_true(error is None, f"the replay on {node['id']} failed with {error}")
            for live_event, event in itertools.zip_longest(self.events[:-1], replayed):
                assert_true(live_event == event, f"{node['id']} replays {live_event} as {event}")
        assert_no_violations(self.violations)
        return stored_ids


def read_ledger_ids(cluster: Cluster, node: Json) -> set[int]:
    return {int(row[0]) for row in cluster.run_sql(node, "SELECT id FROM bars.ledger")}
