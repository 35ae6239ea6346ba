"""Tests the test double, and with it the handling of a group's batches and failures."""

import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from test_cluster import TIMEOUT_S, collect_events, get_ids, wait_until
from tidemark import Event, GroupConsumer, KeyRead, TidemarkError, WhereRead
from tidemark.testing import InMemoryClient

ORDERS = "shop.orders"


class InMemoryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.executor = ThreadPoolExecutor()
        self.addCleanup(self.executor.shutdown)
        self.client = InMemoryClient({ORDERS: ["id"], "shop.items": ["id"]})
        self.addCleanup(self.client.close)
        self.handled: list[Event] = []

    def write_orders(self, count: int) -> None:
        for order_id in range(count):
            self.client.write_row(ORDERS, {"id": order_id})

    def start_member(self, member: GroupConsumer) -> GroupConsumer:
        self.executor.submit(member.run)
        return member

    def reject_order_five(self, events: list[Event]) -> None:
        if 5 in get_ids(events):
            raise RuntimeError("order 5 is malformed")
        self.handled += events

    def test_streams_changes_and_reads_the_newest_state(self) -> None:
        subscription = self.client.subscribe([ORDERS])
        self.client.write_row(ORDERS, {"id": 7, "status": "NEW"})
        self.client.write_row("shop.items", {"id": 70, "order_id": 7})
        token = self.client.write_row(ORDERS, {"id": 7, "status": "PAID"})
        events = collect_events(subscription, 2)
        self.assertEqual([event.op for event in events], ["c", "u"])
        self.assertEqual(self.client.read_rows(events, ["status"]), [{"status": "PAID"}] * 2)
        self.client.delete_row(ORDERS, {"id": 7})
        reads = KeyRead(ORDERS, [{"id": 7}]), WhereRead("shop.items", {"order_id": 7})
        results = self.client.read_related(0, token, *reads).results
        self.assertEqual(results, [[None], [{"id": 70, "order_id": 7}]])
        [event] = collect_events(self.client.subscribe([ORDERS], start={0: token}), 1)
        self.assertEqual((event.op, event.after), ("d", None))

    def test_group_reports_the_end_of_its_snapshot(self) -> None:
        self.write_orders(30)
        member = self.client.join_group("g", [ORDERS], self.handled.extend, start="snapshot")
        self.assertFalse(member.is_snapshot_complete())
        wait_until(self.start_member(member).is_snapshot_complete)
        self.assertEqual(get_ids(self.handled), list(range(30)))

    def test_misspelled_table_is_logged_and_refused_for_a_snapshot(self) -> None:
        with self.assertLogs("tidemark", "WARNING") as logs:
            self.client.join_group("g", ["shop.order"], self.handled.extend)
            wait_until(lambda: logs.output)
        self.assertIn("no table shop.order", logs.output[0])
        with self.assertRaisesRegex(TidemarkError, "UNKNOWN_TABLE"):
            self.client.subscribe(["shop.order"], start="snapshot")

    def test_dead_letter_is_stored_until_that_succeeds_and_later_events_continue(self) -> None:
        attempts: list[tuple[list[int], str]] = []

        def store_dead_letter(event: Event, error: Exception) -> None:
            attempts.append((get_ids([event]), str(error)))
            if len(attempts) == 1:
                raise OSError("the store is down")

        self.write_orders(8)
        with self.assertLogs("tidemark", "ERROR"):
            self.start_member(self.client.join_group(
                "g", [ORDERS], self.reject_order_five, start="earliest", max_attempts=2,
                dead_letter_handler=store_dead_letter,
            ))
            wait_until(lambda: 7 in get_ids(self.handled))
        self.assertEqual(get_ids(self.handled), [0, 1, 2, 3, 4, 6, 7])
        self.assertEqual(attempts, [([5], "order 5 is malformed")] * 2)

    def test_failing_event_is_a_shard_failure_that_does_not_stop_the_member(self) -> None:
        self.write_orders(8)
        member = self.client.join_group("g", [ORDERS], self.reject_order_five, start="earliest")
        with self.assertLogs("tidemark", "ERROR") as logs:
            result = self.executor.submit(member.run)
            wait_until(member.get_shard_failures)
            self.assertIn("order 5 is malformed", str(member.get_shard_failures()[0]))
            failure_count = len(logs.output)
            wait_until(lambda: len(logs.output) >= failure_count + 2)
        member.stop()
        self.assertIsNone(result.result(TIMEOUT_S))

    def test_batches_respect_their_limit(self) -> None:
        sizes: list[int] = []
        self.write_orders(200)
        self.start_member(self.client.join_group(
            "g", [ORDERS], lambda events: sizes.append(len(events)), start="earliest", batch_size=15
        ))
        wait_until(lambda: sum(sizes) == 200)
        self.assertEqual(max(sizes), 15)

    def test_stopped_slow_handler_has_committed_what_it_handled(self) -> None:
        def handle_slowly(events: list[Event]) -> None:
            for event in events:
                time.sleep(0.05)
                self.handled.append(event)

        self.write_orders(1000)
        member = self.start_member(self.client.join_group(
            "g", [ORDERS], handle_slowly, start="earliest", drain_timeout_s=TIMEOUT_S
        ))
        wait_until(lambda: self.handled)
        member.close()
        self.assertLess(len(self.handled), 1000)
        remaining: list[Event] = []
        self.start_member(self.client.join_group("g", [ORDERS], remaining.extend))
        wait_until(lambda: 999 in get_ids(remaining))
        self.assertEqual(get_ids(self.handled + remaining), list(range(1000)))
