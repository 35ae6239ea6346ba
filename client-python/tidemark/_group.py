"""The membership of a consumer group."""

import inspect
import threading
import time
import uuid
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from ._errors import ShardFailedError, TidemarkError
from ._model import CURSOR_PREFIX, BatchHandler, DeadLetterHandler, JsonObject, NamedStart
from ._selection import Selection
from ._shard_worker import ShardWorker, WorkerContext
from ._subscription import MAX_BATCH_EVENTS
from ._transport import Router, logger

HEARTBEAT_INTERVAL_S = 0.75
HEARTBEAT_RETRY_DELAY_S = 0.25
HEARTBEAT_TIMEOUT_S = 2.5
SESSION_TIMEOUT_S = 3.0


class GroupConsumer:
    """A member of a consumer group. One thread calls `run`, and any thread the other methods."""

    def __init__(
        self,
        cluster_router: Router,
        routers: Mapping[int, Router],
        group: str,
        selection: Selection,
        handler: BatchHandler,
        start: NamedStart,
        parallelism: int,
        max_attempts: int | None,
        drain_timeout_s: float,
        keys_only: bool = False,
        batch_size: int = MAX_BATCH_EVENTS,
        dead_letter_handler: DeadLetterHandler | None = None,
    ) -> None:
        for each in (handler, dead_letter_handler):
            if inspect.iscoroutinefunction(each) or inspect.isgeneratorfunction(each):
                raise TypeError(f"handler must not be a coroutine or generator function: {each!r}")
        if dead_letter_handler is not None and max_attempts is None:
            raise ValueError("dead_letter_handler needs max_attempts")
        limits = dict(parallelism=parallelism, max_attempts=max_attempts, batch_size=batch_size)
        for name, value in limits.items():
            if value is not None and value < 1:
                raise ValueError(f"{name} must be at least 1, but is {value}")
        self._cluster_router = cluster_router
        self._routers = routers
        self._membership = {"group": group, "member": str(uuid.uuid4())}
        self._heartbeat: JsonObject = {**self._membership, **selection.to_body(), "from": start}
        self._drain_timeout_s = drain_timeout_s
        executor = ThreadPoolExecutor(parallelism, "tidemark-handler")
        self._context = WorkerContext(
            selection, handler, executor, max_attempts, self._record_failure, keys_only,
            batch_size, dead_letter_handler,
        )
        self._workers: dict[int, ShardWorker] = {}
        self._workers_awaiting_reset: dict[int, ShardWorker] = {}  # Ended, with a lost position.
        self._heartbeat_failures: dict[int, TidemarkError] = {}
        self._history_times_ms: dict[int, int] = {}  # Of the shards that were consumed.
        self._shards_without_snapshot: set[int] = set()
        self._stop_requested = threading.Event()
        self._run_lock = threading.RLock()
        self._failure: BaseException | None = None

    def run(self) -> None:
        """Consume until `stop`, KeyboardInterrupt or a permanent error, then commit and leave."""
        with self._run_lock:
            try:
                while not self._stop_requested.is_set():
                    next_heartbeat_time = self._renew_session()
                    failures = self._list_permanent_failures()
                    if failures.keys() >= set(self._routers):
                        raise failures[min(failures)]
                    self._stop_requested.wait(next_heartbeat_time - time.monotonic())
            finally:
                self.stop()
                self._leave_group()
        if self._failure is not None:
            raise self._failure

    def stop(self) -> None:
        """Make `run` return, without waiting for it."""
        self._stop_requested.set()

    def close(self) -> None:
        """Stop, and wait a bounded time for `run` to commit and leave on another thread."""
        self.stop()
        if self._run_lock.acquire(timeout=self._drain_timeout_s + 2 * HEARTBEAT_TIMEOUT_S):
            self._run_lock.release()

    def is_snapshot_complete(self) -> bool:
        """Return whether the group has committed all rows of its snapshot or backfill."""
        return self._shards_without_snapshot >= set(self._routers)

    def get_shard_failures(self) -> dict[int, TidemarkError]:
        """Return the error of each shard that has failed, or is stuck at a failing event."""
        handler_failures = {
            shard: failure
            for shard, worker in self._workers.copy().items()
            if (failure := worker.handler_failure)
        }
        return handler_failures | self._list_permanent_failures()

    def _list_permanent_failures(self) -> dict[int, TidemarkError]:
        failures = dict(self._heartbeat_failures)
        for shard, worker in {**self._workers, **self._workers_awaiting_reset}.items():
            if failure := worker.failure:
                failures[shard] = failure
        return failures

    def _record_failure(self, error: BaseException) -> None:
        self._failure = self._failure or error
        self.stop()

    def _renew_session(self) -> float:
        """Send one heartbeat, apply its response, and return the time of the next one."""
        # A worker that ends during the request stays listed, because the response can predate its
        # release and must not start another worker in the same epoch.
        self._remove_ended_workers()
        node = self._cluster_router.select_node()
        send_time = time.monotonic()
        try:
            response = self._cluster_router.post_json(
                "/v1/groups/heartbeat", self._heartbeat, HEARTBEAT_TIMEOUT_S
            )
        except TidemarkError as error:
            if not error.is_retryable:
                raise
            logger.warning("A heartbeat of group %s failed: %s", self._membership["group"], error)
            return send_time + HEARTBEAT_RETRY_DELAY_S
        if response["unavailable_shards"]:
            self._cluster_router.rotate_node(node)  # Another node may reach those shards.
        previous_failures = self._heartbeat_failures
        self._heartbeat_failures = {
            each["shard"]: ShardFailedError(each["shard"], each["code"], each["message"])
            for each in response.get("failed_shards", [])
        }
        for status in response["groups"]:
            shard = status["shard"]
            if status["offset"] and not status["offset"].startswith(CURSOR_PREFIX):
                self._shards_without_snapshot.add(shard)
            else:
                self._shards_without_snapshot.discard(shard)
            if self._needs_reset(status):
                continue
            self._workers_awaiting_reset.pop(shard, None)
            is_assigned = status["owner"] == self._membership["member"] and status["offset"]
            if is_assigned and not self._accept_history(status):
                message = "the shard was restored and may have lost handled writes; reset the group"
                self._heartbeat_failures[shard] = ShardFailedError(shard, "INVALID_TOKEN", message)
                if shard not in previous_failures:
                    logger.error("Cannot consume shard %d: %s", shard, message)
                if shard in self._workers:
                    self._workers[shard].request_release()
                continue
            if is_assigned and shard not in self._workers and not self._stop_requested.is_set():
                # Any node forwards the requests for a shard that has not been discovered yet.
                router = self._routers.get(shard, self._routers[0])
                self._workers[shard] = ShardWorker(self._context, router, status)
                self._workers[shard].start()
            if shard in self._workers:
                self._workers[shard].update_lease(status, send_time + SESSION_TIMEOUT_S)
        return send_time + HEARTBEAT_INTERVAL_S

    def _remove_ended_workers(self) -> None:
        for shard, worker in self._workers.copy().items():
            if not worker.is_alive():
                if worker.has_lost_position():
                    self._workers_awaiting_reset[shard] = worker
                del self._workers[shard]

    def _needs_reset(self, status: JsonObject) -> bool:
        """Return whether no reset has followed the start of a worker whose position was lost."""
        worker = self._workers_awaiting_reset.get(status["shard"])
        return (
            worker is not None
            and "reset_time_ms" in status  # A node of an earlier release does not report resets.
            and status["reset_time_ms"] in (None, worker.reset_time_ms)
        )

    def _accept_history(self, status: JsonObject) -> bool:
        """Record the shard's history, unless it has replaced a consumed one without a reset."""
        if "reset_time_ms" not in status:  # A node of an earlier release does not report resets.
            return True
        time_ms = (status["history"] or {}).get("creation_time_ms")
        if time_ms is None:
            return True
        if status["reset_time_ms"] is not None:
            self._history_times_ms[status["shard"]] = time_ms
        return bool(self._history_times_ms.setdefault(status["shard"], time_ms) == time_ms)

    def _leave_group(self) -> None:
        deadline = time.monotonic() + self._drain_timeout_s
        next_heartbeat_time = time.monotonic() + HEARTBEAT_INTERVAL_S
        workers = list(self._workers.values())
        for worker in workers:
            worker.request_release()
        try:
            for worker in workers:
                while worker.is_alive() and time.monotonic() < deadline:
                    if time.monotonic() >= next_heartbeat_time:
                        next_heartbeat_time = self._renew_session()
                    worker.join(min(next_heartbeat_time, deadline) - time.monotonic())
            self._cluster_router.post_json(
                "/v1/groups/leave", self._membership, HEARTBEAT_TIMEOUT_S
            )
        except TidemarkError as error:
            logger.warning("Cannot leave group %s: %s", self._membership["group"], error)
        finally:
            self._context.handler_executor.shutdown(wait=False)
