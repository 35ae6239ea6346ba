"""Consumes one shard for a member of a consumer group."""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import get_args

from ._errors import SHARD_ERROR_CODES, ShardFailedError, TidemarkError
from ._model import BatchHandler, DeadLetterHandler, Event, JsonObject, NamedStart
from ._selection import Selection
from ._subscription import MAX_BATCH_EVENTS, Subscription
from ._transport import Router, generate_retry_delays, logger

COMMIT_INTERVAL_S = 0.75
COMMIT_TIMEOUT_S = 6.0
FAILED_SHARD_RETRY_DELAY_S = 5.0
MAX_OFFSET_LENGTH = 20_000
POLL_INTERVAL_S = 0.1
# A batch is committed only as a whole, so its size follows the handler's speed.
FIRST_BATCH_SIZE = 10
TARGET_BATCH_DURATION_S = 1.0
# After this many attempts at one event, the shard counts as failed.
REPORTED_FAILURE_COUNT = 5
# The characters of a token without its snapshot cursor.
TOKEN_LENGTH = 54


@dataclass(frozen=True)
class WorkerContext:
    """The state that the workers of one member share."""

    selection: Selection
    handler: BatchHandler
    handler_executor: Executor
    max_attempts: int | None
    fail_consumer: Callable[[BaseException], None]
    keys_only: bool = False
    batch_size: int = MAX_BATCH_EVENTS
    dead_letter_handler: DeadLetterHandler | None = None


class ShardWorker(threading.Thread):
    """Handles and commits a shard's events during one epoch. Its public methods are thread-safe."""

    def __init__(self, context: WorkerContext, router: Router, status: JsonObject) -> None:
        super().__init__(name=f"tidemark-group-{status['shard']}", daemon=True)
        self.failure: TidemarkError | None = None
        self.handler_failure: TidemarkError | None = None  # While one event keeps failing.
        self.reset_time_ms: int | None = status.get("reset_time_ms")  # At the worker's start.
        self._context = context
        self._router = router
        self._shard: int = status["shard"]
        self._ownership = {name: status[name] for name in ("group", "shard", "epoch")}
        self._ownership["member"] = status["owner"]
        self._offset: str = status["offset"]
        self._skipped_tokens = set(status.get("control", {}).get("skipped_tokens", ()))
        self._batch_size = min(FIRST_BATCH_SIZE, context.batch_size)
        self._smaller_batch_duration_s = math.inf
        self._committed_offset = self._offset
        self._next_commit_time = self._lease_expiry_time = time.monotonic()
        self._release_requested = threading.Event()

    def update_lease(self, status: JsonObject, expiry_time: float) -> None:
        """Extend the lease to `expiry_time` if `status` confirms the epoch, or else end it."""
        is_owner = (
            status["owner"] == self._ownership["member"]
            and status["epoch"] == self._ownership["epoch"]
        )
        if is_owner and not status["release_requested"]:
            self._lease_expiry_time = expiry_time
        else:
            self.request_release()

    def has_lost_position(self) -> bool:
        """Return whether the handler may have received a write that a fork or restore lost."""
        failure = self.failure
        return failure is not None and failure.code == "INVALID_TOKEN"

    def request_release(self) -> None:
        """Make the worker finish its running batch, commit and end."""
        self._release_requested.set()

    def run(self) -> None:
        try:
            self._consume_until_released()
        except BaseException as error:
            self._context.fail_consumer(error)
        try:
            # Ending earlier would let the member consume an epoch whose release may still arrive.
            retry_delays = generate_retry_delays(1.0)
            while not self._send_offset("release"):
                time.sleep(next(retry_delays))
        except Exception as error:
            if isinstance(error, TidemarkError) and error.code == "INVALID_TOKEN":
                self.failure = ShardFailedError(self._shard, error.code, error.message)
            logger.warning("Cannot release shard %d: %s", self._shard, error)

    def _consume_until_released(self) -> None:
        while not self._release_requested.is_set():
            try:
                self._consume_stream()
            except TidemarkError as error:
                if error.code not in SHARD_ERROR_CODES:
                    raise
                self.failure = error
                logger.error("Cannot consume shard %d: %s", self._shard, error)
                # After INVALID_TOKEN the sink may hold a lost write, so only a reset resumes.
                needs_reset = self.has_lost_position()
                self._release_requested.wait(None if needs_reset else FAILED_SHARD_RETRY_DELAY_S)

    def _consume_stream(self) -> None:
        routers, starts = {self._shard: self._router}, {self._shard: self._offset}
        context = self._context
        with Subscription(routers, context.selection, starts, context.keys_only) as subscription:
            while not self._release_requested.is_set():
                if not subscription.wait_until_started(POLL_INTERVAL_S):
                    continue
                # The first heartbeat replaces `earliest`, which moves with the log's retention.
                self._advance_offset(subscription.get_resume_positions()[self._shard])
                try:
                    events = subscription.poll_events(POLL_INTERVAL_S, self._batch_size)
                except TidemarkError:
                    self._commit_offset()
                    raise
                if self._skipped_tokens:
                    events = [
                        event for event in events
                        if event.token[:TOKEN_LENGTH] not in self._skipped_tokens
                    ]
                if events and not self._handle_batch(events):
                    return
                self._advance_offset(subscription.get_resume_positions()[self._shard])

    def _handle_batch(self, events: list[Event]) -> bool:
        """Return True once all `events` are handled, or False if the shard is released first."""
        retry_delays = generate_retry_delays(10.0)
        failure_count = 0
        dead_letter_cause = None
        while not self._release_requested.is_set():
            result = self._context.handler_executor.submit(
                self._call_handler, events, dead_letter_cause
            )
            try:
                if result.result():
                    self.handler_failure = None
                    return True
                self._release_requested.wait(POLL_INTERVAL_S)
                continue
            except Exception as error:
                logger.exception(
                    "The handler failed for %d events of shard %d from token %s",
                    len(events), self._shard, events[0].token,
                )
                failure_count += 1
                if failure_count >= REPORTED_FAILURE_COUNT:
                    message = f"the handler keeps failing for event {events[0].token}: {error!r}"
                    self.handler_failure = ShardFailedError(self._shard, "INTERNAL", message)
                if len(events) == 1 and failure_count == self._context.max_attempts:
                    if self._context.dead_letter_handler is not None:
                        dead_letter_cause = error
                        continue
                    self._context.fail_consumer(error)
                    self.request_release()
            if len(events) > 1:
                return self._handle_individually(events)
            self._commit_offset()
            self._release_requested.wait(next(retry_delays))
        return False

    def _handle_individually(self, events: list[Event]) -> bool:
        for event in events:
            if not self._handle_batch([event]):
                return False
            self._advance_offset(event.token)
        return True

    def _call_handler(self, events: list[Event], dead_letter_cause: Exception | None) -> bool:
        # The lease is checked on the handler's thread, because it can expire in the queue.
        if self._release_requested.is_set() or time.monotonic() >= self._lease_expiry_time:
            return False
        if dead_letter_cause is not None and self._context.dead_letter_handler is not None:
            self._context.dead_letter_handler(events[0], dead_letter_cause)
            return True
        start_time = time.monotonic()
        self._context.handler(list(events))
        self._adapt_batch_size(len(events), time.monotonic() - start_time)
        return True

    def _adapt_batch_size(self, event_count: int, duration_s: float) -> None:
        """Double the size after a full batch that was fast, or whose time was mostly fixed."""
        if event_count == self._batch_size:
            limit_s = max(TARGET_BATCH_DURATION_S / 2, 1.5 * self._smaller_batch_duration_s)
            if duration_s < limit_s:
                self._batch_size = min(2 * self._batch_size, self._context.batch_size)
                self._smaller_batch_duration_s = duration_s

    def _advance_offset(self, offset: str) -> None:
        if offset != self._offset:
            self._offset = offset
            self.failure = None
        if time.monotonic() >= self._next_commit_time:
            self._commit_offset()

    def _commit_offset(self) -> None:
        if self._has_offset_to_store():
            self._send_offset("commit")
            self._next_commit_time = time.monotonic() + COMMIT_INTERVAL_S

    def _has_offset_to_store(self) -> bool:
        """A snapshot cursor inside very long keys is skipped, so the offset stays before it."""
        return self._offset != self._committed_offset and len(self._offset) <= MAX_OFFSET_LENGTH

    def _send_offset(self, action: str) -> bool:
        """Return False if the outcome is unknown."""
        body = dict(self._ownership)
        # A release repeats a stored offset, so that the leader reports a fork that has lost it.
        if self._has_offset_to_store() or (
            self._offset not in get_args(NamedStart) and len(self._offset) <= MAX_OFFSET_LENGTH
        ):
            body["offset"] = self._offset
        try:
            self._router.post_json(f"/v1/groups/{action}", body, COMMIT_TIMEOUT_S)
            self._committed_offset = self._offset
        except TidemarkError as error:
            if error.code == "OWNERSHIP_LOST":
                self.request_release()
            elif error.is_retryable:
                logger.warning("The %s of shard %d failed: %s", action, self._shard, error)
                return False
            else:
                raise
        return True
