"""Tests on the two-shard cluster in TIDEMARK_CLIENT_CONFIG, which PythonClientIT starts."""

import json
import os
import subprocess
import time
import unittest
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

from tidemark import (
    Client, Event, GroupConsumer, KeyRead, ShardFailedError, Subscription, TidemarkError, WhereRead,
    format_tokens, parse_tokens,
)

TIDEMARK = Path(__file__).parents[2] / "bin" / "tidemark"
TIMEOUT_S = 60


def run_command(*arguments: str) -> str:
    return subprocess.check_output([str(TIDEMARK), *arguments], text=True, timeout=TIMEOUT_S)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after {TIMEOUT_S} s")
        time.sleep(0.05)


def collect_events(subscription: Subscription, event_count: int) -> list[Event]:
    """Return the next `event_count` events that have a key."""
    events: list[Event] = []
    while len(events) < event_count:
        batch = subscription.poll_events(TIMEOUT_S, event_count - len(events))
        if not batch:
            raise TimeoutError(f"received {len(events)} of {event_count} events")
        events += [event for event in batch if event.key]
    return events


def get_ids(events: list[Event]) -> list[int]:
    return [event.key["id"] for event in events if event.key]


class ClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.executor = ThreadPoolExecutor()
        self.addCleanup(self.executor.shutdown)
        self.client = Client(os.environ["TIDEMARK_CLIENT_CONFIG"])
        self.addCleanup(self.client.close)
        self.group = f"test_{uuid.uuid4().hex}"
        self.table = f"python.{self.group}"

    def execute_sql(self, shard: int, *statements: str) -> None:
        script = ";".join(["CREATE DATABASE IF NOT EXISTS python", *statements])
        run_command("sql", "--shard", str(shard), script)

    def insert_rows(self, shard: int, ids: range) -> None:
        self.execute_sql(
            shard,
            f"CREATE TABLE IF NOT EXISTS {self.table} (id BIGINT UNSIGNED PRIMARY KEY)",
            f"INSERT {self.table} VALUES " + ",".join(f"({row_id})" for row_id in ids),
        )

    def test_current_token_passes_through_a_header_and_covers_a_write(self) -> None:
        self.insert_rows(1, range(7, 8))
        token = self.client.get_current_token(1)
        tokens = parse_tokens(format_tokens({1: token}) + ", 1=t1.0")

        self.assertEqual({1: token}, tokens)
        result = self.client.read_related(1, tokens[1], KeyRead(self.table, [{"id": 7}]))
        self.assertEqual([[{"id": 7}]], result.results)
        with self.assertRaises(ValueError):
            parse_tokens(token)

    def test_throttle_check_admits_jobs_on_an_idle_shard(self) -> None:
        wait_until(lambda: self.client.check_throttle(1) is None)
        with self.assertRaises(ValueError):
            self.client.check_throttle(99)

    def start_member(self, events: list[Event]) -> tuple[GroupConsumer, Future[None]]:
        member = self.client.join_group(self.group, [self.table], events.extend, start="earliest")
        return member, self.executor.submit(member.run)

    def test_reads_back_large_integers_from_several_shards(self) -> None:
        subscription = self.client.subscribe([self.table])
        self.assertTrue(subscription.wait_until_started(TIMEOUT_S))
        self.insert_rows(0, range(2**64 - 3, 2**64))
        self.insert_rows(1, range(1500))
        events = collect_events(subscription, 1503)[::-1]
        self.assertCountEqual(get_ids(events), [*range(1500), *range(2**64 - 3, 2**64)])
        self.assertEqual(self.client.read_rows(events), [event.after for event in events])

    def test_keys_only_events_are_read_back_and_never_taken_for_deleted_rows(self) -> None:
        self.insert_rows(0, range(100))
        subscription = self.client.subscribe([self.table], start="earliest", keys_only=True)
        events = collect_events(subscription, 100)
        self.assertEqual({event.after for event in events}, {None})
        self.assertEqual(self.client.read_rows(events), [{"id": row_id} for row_id in range(100)])

        handled: list[Event] = []
        member = self.client.join_group(
            self.group, [self.table], handled.extend, start="earliest", keys_only=True
        )
        self.executor.submit(member.run)
        wait_until(lambda: events[-1] in handled)

        self.execute_sql(0, f"DROP TABLE {self.table}")
        with self.assertRaisesRegex(TidemarkError, "UNKNOWN_TABLE"):
            wait_until(lambda: None in self.client.read_rows(events[:1]))

    def test_select_limits_rows_and_columns_of_streams_groups_and_reads(self) -> None:
        for shard in (0, 1):
            self.execute_sql(
                shard,
                f"CREATE TABLE {self.table} (id INT PRIMARY KEY, total DECIMAL(4,2), note TEXT,"
                " tenant BINARY(1) DEFAULT 0xFF)",
                f"INSERT {self.table} (id, total, note)"
                f" VALUES ({shard}, 1.5, 'a'), ({shard + 2}, 2, 'b')",
            )
        where = {"total": Decimal("1.5"), "tenant": b"\xff"}
        select = [{"table": self.table, "where": where, "columns": ["note"]}]
        events = collect_events(self.client.subscribe(select=select, start="earliest"), 2)
        self.assertCountEqual(get_ids(events), [0, 1])
        self.assertEqual([event.after for event in events], [{"note": "a"}] * 2)
        self.assertEqual(self.client.read_rows(events, ["total"]), [{"total": "1.50"}] * 2)

        handled: list[Event] = []
        member = self.client.join_group(
            self.group, [], handled.extend, start="earliest", select=select
        )
        self.executor.submit(member.run)
        wait_until(lambda: all(event in handled for event in events))
        self.assertCountEqual(get_ids(handled), [0, 1])

        with self.assertRaisesRegex(TidemarkError, "no column 'email'"):
            self.client.subscribe(select=[{"table": self.table, "columns": ["email"]}])

    def test_splits_oversized_read_and_survives_dropped_table(self) -> None:
        table = "python.`long.``keys`"
        self.insert_rows(0, range(1000))
        self.execute_sql(
            0,
            f"CREATE TABLE {table} (id VARCHAR(2100) CHARSET ascii PRIMARY KEY, version INT)",
            f"INSERT {table} SELECT CONCAT(REPEAT('k', 2000), id), 1 FROM {self.table}",
            f"UPDATE {table} SET version = 2",
        )
        events = collect_events(self.client.subscribe([table], start="earliest"), 1000)
        expected = [{"id": row_id, "version": 2} for row_id in get_ids(events)]
        self.assertTrue(self.client.read_rows(events) == expected)
        self.execute_sql(0, f"DROP TABLE {table}")
        wait_until(lambda: self.client.read_rows(events[:1]) == [events[0].after])

    def test_finds_row_of_converted_key_among_later_events(self) -> None:
        self.execute_sql(
            0,
            f"CREATE TABLE {self.table} (id VARCHAR(9) PRIMARY KEY)",
            f"INSERT {self.table} VALUES ('ORD10001')",
            f"ALTER TABLE {self.table} MODIFY id VARBINARY(9)",
            f"INSERT {self.table} VALUES ('ORD10002')",
        )
        events = collect_events(self.client.subscribe([self.table], start="earliest"), 2)
        self.assertEqual(self.client.read_rows(events), [event.after for event in events])

    def test_returns_no_other_row_after_key_replacement(self) -> None:
        self.execute_sql(
            0,
            f"CREATE TABLE {self.table} (id INT PRIMARY KEY, n INT NOT NULL)",
            f"INSERT {self.table} VALUES (1, 2), (2, 1)",
            f"ALTER TABLE {self.table} DROP PRIMARY KEY, ADD PRIMARY KEY (n)",
            f"ALTER TABLE {self.table} RENAME COLUMN id TO n, RENAME COLUMN n TO id",
            f"INSERT {self.table} VALUES (3, 3)",
        )
        events = collect_events(self.client.subscribe([self.table], start="earliest"), 3)
        self.assertEqual(self.client.read_rows(events), [event.after for event in events])

    def test_reads_related_rows(self) -> None:
        items = f"{self.table}_items"
        self.execute_sql(
            1,
            f"CREATE TABLE {items} (id INT PRIMARY KEY, order_id INT, INDEX (order_id))",
            f"INSERT {items} VALUES (70, 7), (80, 8)",
        )
        self.insert_rows(1, range(7, 8))
        [event] = collect_events(self.client.subscribe([self.table], start="earliest"), 1)
        result = self.client.read_related(
            event.shard, event.token,
            KeyRead(self.table, [{"id": 7}, {"id": 8}]), WhereRead(items, {"order_id": 7}),
        )
        self.assertEqual(result.results, [[{"id": 7}, None], [{"id": 70, "order_id": 7}]])
        position = self.client.wait_for_gtid(1, event.source["gtid"])
        self.assertRegex(self.client.wait_for_token(1, position.token).mysql_address, r":\d+$")

    def test_resumes_snapshot_of_table_on_one_shard(self) -> None:
        self.insert_rows(1, range(3000))
        with self.client.subscribe([self.table], start="snapshot") as subscription:
            events = collect_events(subscription, 1234)
            self.assertFalse(subscription.is_snapshot_complete())
            positions = json.dumps(subscription.get_resume_positions())
        subscription = self.client.subscribe([self.table], start=json.loads(positions))

        def poll_snapshot() -> bool:
            events.extend(subscription.poll_events(0))
            return subscription.is_snapshot_complete()

        wait_until(poll_snapshot)
        self.assertEqual(set(get_ids(events)), set(range(3000)))
        with self.assertRaisesRegex(TidemarkError, "UNKNOWN_TABLE"):
            self.client.subscribe(["python.misspelled"], start="snapshot")

    def test_positions_that_lack_a_shard_need_a_default_or_a_selection(self) -> None:
        with self.client.subscribe([self.table], shards=[0]) as subscription:
            positions = subscription.get_resume_positions()
        self.insert_rows(1, range(1))
        with self.assertRaisesRegex(ValueError, r"no position for shards \[1\]"):
            self.client.subscribe([self.table], start=positions)
        subscription = self.client.subscribe(
            [self.table], start=positions, default_start="earliest"
        )
        self.assertEqual(get_ids(collect_events(subscription, 1)), [0])

    def test_subscription_continues_after_failed_shard(self) -> None:
        self.insert_rows(0, range(1))
        [event] = collect_events(self.client.subscribe([self.table], start="earliest"), 1)
        starts = {0: event.token[:-3], 1: "earliest"}
        subscription = self.client.subscribe([self.table], start=starts)
        with self.assertRaises(ShardFailedError) as raised:
            collect_events(subscription, 1)
        self.assertEqual((raised.exception.shard, raised.exception.code), (0, "INVALID_TOKEN"))
        self.insert_rows(1, range(5, 6))
        self.assertEqual(get_ids(collect_events(subscription, 1)), [5])

    def test_members_share_shards_and_take_over(self) -> None:
        first_events: list[Event] = []
        second_events: list[Event] = []
        first_member, first_result = self.start_member(first_events)
        self.insert_rows(0, range(10))
        wait_until(lambda: 9 in get_ids(first_events))
        self.start_member(second_events)

        def has_two_owners() -> bool:
            statuses = json.loads(run_command("groups", "list", self.group, "--json"))["groups"]
            return len({status["owner"] for status in statuses} - {None}) == 2

        wait_until(has_two_owners)
        first_member.stop()
        first_result.result(TIMEOUT_S)
        self.insert_rows(0, range(10, 20))
        self.insert_rows(1, range(20, 30))
        wait_until(lambda: {19, 29} <= set(get_ids(second_events)))
        self.assertEqual(set(get_ids(second_events)), set(range(10, 30)))
        run_command("groups", "reset", self.group, "--to", "earliest")
        wait_until(lambda: set(get_ids(second_events)) == set(range(30)))

    def test_offset_does_not_pass_failed_event(self) -> None:
        def reject_row(events: list[Event]) -> None:
            if 5 in get_ids(events):
                raise RuntimeError("row 5")

        self.insert_rows(0, range(10))
        member = self.client.join_group(
            self.group, [self.table], reject_row, start="earliest", max_attempts=2
        )
        with self.assertLogs("tidemark", "ERROR"), self.assertRaisesRegex(RuntimeError, "row 5"):
            self.executor.submit(member.run).result(TIMEOUT_S)
        events: list[Event] = []
        self.start_member(events)
        wait_until(lambda: 9 in get_ids(events))
        self.assertEqual(set(get_ids(events)), set(range(5, 10)))

    def test_skip_passes_only_the_failing_event(self) -> None:
        handled: list[Event] = []
        failed_tokens: list[str] = []

        def reject_row(events: list[Event]) -> None:
            if 5 in get_ids(events):
                failed_tokens.extend(event.token for event in events if event.key == {"id": 5})
                raise RuntimeError("row 5")
            handled.extend(events)

        self.insert_rows(0, range(10))
        member = self.client.join_group(self.group, [self.table], reject_row, start="earliest")
        with self.assertLogs("tidemark", "ERROR"):
            self.executor.submit(member.run)
            wait_until(lambda: failed_tokens)
            run_command("groups", "skip", self.group, "--token", failed_tokens[0])
            wait_until(lambda: 9 in get_ids(handled))
        self.assertEqual(set(get_ids(handled)), set(range(10)) - {5})
