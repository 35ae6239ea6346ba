"""Merges the streams of several shards, and resumes each one after a failure."""

import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import closing
from dataclasses import dataclass, field

from ._errors import SHARD_ERROR_CODES, ShardFailedError, TidemarkError
from ._model import Event
from ._selection import Selection
from ._stream import StreamLine, stream_lines
from ._transport import Router, generate_retry_delays, logger

MAX_BATCH_EVENTS = 1000
MAX_SHARD_BUFFER_BYTES = 1 << 20


@dataclass
class _ShardBuffer:
    """The received lines of `shard`. `position` follows the last line that was removed."""

    shard: int
    position: str
    lines: deque[StreamLine] = field(default_factory=deque)
    byte_count: int = 0
    has_started: bool = False
    is_snapshot_complete: bool = False
    failure: Exception | None = None

    def remove_events(self, max_events: int) -> list[Event]:
        """Remove up to `max_events` events, and the heartbeats before the next one."""
        events: list[Event] = []
        while self.lines and (len(events) < max_events or self.lines[0].event is None):
            line = self.lines.popleft()
            self.byte_count -= line.byte_count
            self.position = line.position
            self.is_snapshot_complete = not line.is_in_snapshot
            if line.event is not None:
                events.append(line.event)
        return events


class Subscription:
    """An iterable of event batches. One thread consumes it, and any thread can close it."""

    def __init__(
        self,
        routers: Mapping[int, Router],
        selection: Selection,
        starts: Mapping[int, str],
        keys_only: bool = False,
    ) -> None:
        self._keys_only = keys_only
        self._selection = selection
        self._closed = threading.Event()
        self._lock = threading.RLock()
        self._readable = threading.Condition(self._lock)
        self._writable: dict[int, threading.Condition] = {}
        self._buffers: list[_ShardBuffer] = []
        self._poll_order: deque[_ShardBuffer] = deque()
        for shard, start in starts.items():
            self.add_shard(routers[shard], shard, start)

    def __enter__(self) -> "Subscription":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[list[Event]]:
        return iter(self.poll_events, [])

    def poll_events(
        self, timeout_s: float | None = None, max_events: int = MAX_BATCH_EVENTS
    ) -> list[Event]:
        """Return the waiting events of one shard, or [] after `timeout_s` or `close`.

        A shard's permanent failure raises ShardFailedError once, after its last event. Later
        calls return the other shards' events, or raise it again if no shard remains.
        """
        if max_events < 1:
            raise ValueError(f"max_events must be at least 1, but is {max_events}")
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        with self._readable:
            while not self._closed.is_set():
                if events := self._remove_batch(max_events):
                    return events
                remaining_s = None if deadline is None else deadline - time.monotonic()
                if remaining_s is not None and remaining_s <= 0:
                    break
                self._readable.wait(remaining_s)
        return []

    def add_shard(self, router: Router, shard: int, start: str) -> bool:
        """Also stream `shard`, and return True, unless the subscription is closed. Internal."""
        with self._lock:
            if self._closed.is_set():
                return False
            buffer = _ShardBuffer(shard, start)
            self._writable[shard] = threading.Condition(self._lock)
            self._buffers.append(buffer)
            self._poll_order.append(buffer)
        name = f"tidemark-stream-{shard}"
        arguments = (router, buffer)
        threading.Thread(target=self._run_receiver, args=arguments, name=name, daemon=True).start()
        return True

    def get_resume_positions(self) -> dict[int, str]:
        """Return the `start` of a subscription that continues after the returned events."""
        with self._readable:
            for buffer in self._buffers:
                self._remove_events(buffer, 0)
            return {buffer.shard: buffer.position for buffer in self._buffers}

    def is_snapshot_complete(self) -> bool:
        """Return whether all snapshot rows of all shards have been returned."""
        with self._readable:
            return all(buffer.is_snapshot_complete for buffer in self._buffers)

    def wait_until_started(self, timeout_s: float) -> bool:
        """Return whether every shard has fixed its start, or failed, within `timeout_s`."""
        with self._readable:
            return self._readable.wait_for(
                lambda: all(buffer.has_started or buffer.failure for buffer in self._buffers),
                timeout_s,
            )

    def close(self) -> None:
        """End the iteration. Each connection closes at its next line."""
        with self._readable:
            self._closed.set()
            for condition in (self._readable, *self._writable.values()):
                condition.notify_all()

    def _remove_batch(self, max_events: int) -> list[Event]:
        for _ in range(len(self._poll_order)):
            buffer = self._poll_order[0]
            self._poll_order.rotate(-1)
            if events := self._remove_events(buffer, max_events):
                return events
            if buffer.failure is not None:
                if isinstance(buffer.failure, ShardFailedError) and len(self._poll_order) > 1:
                    self._poll_order.pop()
                raise buffer.failure
        return []

    def _remove_events(self, buffer: _ShardBuffer, max_events: int) -> list[Event]:
        self._writable[buffer.shard].notify()
        return buffer.remove_events(max_events)

    def _run_receiver(self, router: Router, buffer: _ShardBuffer) -> None:
        try:
            self._receive_lines(router, buffer)
        except Exception as error:
            with self._readable:
                buffer.failure = error
                if isinstance(error, TidemarkError) and error.code in SHARD_ERROR_CODES:
                    buffer.failure = ShardFailedError(buffer.shard, error.code, error.message)
                self._readable.notify_all()

    def _receive_lines(self, router: Router, buffer: _ShardBuffer) -> None:
        query = {
            "shard": buffer.shard,
            **self._selection.to_query(),
            "from": buffer.position,
            "require_tables": "false",  # A table need not exist on every shard.
        }
        if self._keys_only:
            query["keys_only"] = "true"
        retry_delays = None
        while not self._closed.is_set():
            try:
                with router.use_node() as node, closing(stream_lines(node, query)) as batches:
                    for lines in batches:
                        self._append_lines(buffer, lines)
                        query["from"] = lines[-1].position
                        retry_delays = None
                        if self._closed.is_set() or router.select_node() is not node:
                            break
            except TidemarkError as error:
                if not error.is_retryable or self._closed.is_set():
                    raise
                logger.warning("Resuming the stream of shard %d after %s", buffer.shard, error)
                retry_delays = retry_delays or generate_retry_delays(1.0)
                self._closed.wait(next(retry_delays))

    def _append_lines(self, buffer: _ShardBuffer, lines: list[StreamLine]) -> None:
        with self._readable:
            while buffer.byte_count >= MAX_SHARD_BUFFER_BYTES and not self._closed.is_set():
                self._writable[buffer.shard].wait()
            buffer.lines.extend(lines)
            buffer.byte_count += sum(line.byte_count for line in lines)
            buffer.has_started = True
            self._readable.notify_all()
