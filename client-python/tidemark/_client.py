"""The entry point of the package."""

import os
import threading
from collections import defaultdict
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import get_args
from weakref import WeakSet

from ._config import load_config
from ._errors import TidemarkError
from ._group import GroupConsumer
from ._model import (
    CURSOR_PREFIX, BatchHandler, DeadLetterHandler, Event, JsonObject, KeyRead, NamedStart,
    ReadResult, Row, VisiblePosition, WhereRead,
)
from ._selection import Select, Selection, create_selection
from ._stream import check_start
from ._subscription import MAX_BATCH_EVENTS, Subscription
from ._topology import Topology
from ._transport import Router, logger, parse_response

START_TIMEOUT_S = 5.0


class Client:
    """A client of the cluster in `config_file`, a client.json. Thread-safe.

    Reads and waits are retried on the shard's other nodes for `timeout_s`.
    """

    def __init__(self, config_file: str | os.PathLike[str], *, timeout_s: float = 30.0) -> None:
        if not timeout_s > 0:
            raise ValueError(f"timeout_s must be positive, but is {timeout_s}")
        topology = Topology(load_config(Path(config_file)))
        topology.start_polling()
        self._initialize(topology, timeout_s)

    def _initialize(self, topology: Topology, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._topology = topology
        self._routers = self._topology.routers
        self._consumers: WeakSet[Subscription | GroupConsumer] = WeakSet()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the client's subscriptions, group consumers and connections."""
        for consumer in list(self._consumers):
            consumer.close()
        self._topology.close()

    def subscribe(
        self,
        tables: Sequence[str] = (),
        *,
        start: NamedStart | Mapping[int, str] = "latest",
        shards: Sequence[int] = (),
        default_start: NamedStart | None = None,
        keys_only: bool = False,
        select: Select | None = None,
    ) -> Subscription:
        """Stream `tables` of `shards`. An empty sequence means all, also shards added later.

        A mapping as `start` gives each shard a token or a named start. It must have all selected
        shards, unless `default_start` applies to the others. With `keys_only`, row events have
        neither `before` nor `after`. `select` replaces `tables` by mappings with the keys `table`,
        `where`, `changed` and `columns`, of which the server sends only those rows and columns.
        """
        selection = create_selection(tables, select)
        known_shards = self._topology.discover_shards(START_TIMEOUT_S)
        if isinstance(start, Mapping):
            # The consumer that stored these positions may not have known the later shards.
            shard_count = max([self._topology.seed_shard_count, *(int(key) + 1 for key in start)])
            known_shards = known_shards[:shard_count]
        starts = _resolve_starts(start, shards or known_shards, default_start)
        routers = {shard: self._get_router(shard) for shard in starts}
        is_snapshot = set(starts.values()) == {"snapshot"}
        if (tables and is_snapshot) or (select is not None and not isinstance(start, Mapping)):
            check_start(routers[min(routers)], selection, starts)
        elif not shards:
            self._warn_of_unknown_tables(selection)
        subscription = Subscription(routers, selection, starts, keys_only)
        self._consumers.add(subscription)
        if not shards:
            added_start = _select_added_start([*starts.values(), default_start])
            self._topology.follow_shards(
                len(starts),
                lambda shard: subscription.add_shard(self._routers[shard], shard, added_start),
            )
        subscription.wait_until_started(START_TIMEOUT_S)
        return subscription

    def join_group(
        self,
        group: str,
        tables: Sequence[str],
        handler: BatchHandler,
        *,
        start: NamedStart = "latest",
        parallelism: int = 1,
        max_attempts: int | None = None,
        drain_timeout_s: float = 5.0,
        keys_only: bool = False,
        select: Select | None = None,
        batch_size: int = MAX_BATCH_EVENTS,
        dead_letter_handler: DeadLetterHandler | None = None,
    ) -> GroupConsumer:
        """Return a member whose `run` passes batches of one shard's events to `handler`."""
        selection = create_selection(tables, select)
        consumer = GroupConsumer(
            self._topology.cluster_router, self._routers, group, selection, handler, start,
            parallelism, max_attempts, drain_timeout_s, keys_only, batch_size, dead_letter_handler,
        )
        self._warn_of_unknown_tables(selection)
        self._consumers.add(consumer)
        return consumer

    def read_rows(self, events: Sequence[Event], columns: Sequence[str] = ()) -> list[Row | None]:
        """Return the row of each event at that change or a newer one, or None if it is deleted.

        If later DDL has removed an event's table or changed its key, the result is its own row.
        A keys-only event has none, so the error is raised. With `columns`, rows have only those.
        """
        indexes_by_request = defaultdict(list)
        for index, event in enumerate(events):
            if event.key is None:
                raise ValueError(f"events[{index}] has no key: op={event.op}, table={event.table}")
            indexes_by_request[event.shard, event.table, tuple(event.key)].append(index)
        rows: dict[int, Row | None] = {}
        for indexes in indexes_by_request.values():
            for offset in range(0, len(indexes), MAX_BATCH_EVENTS):
                batch = indexes[offset:offset + MAX_BATCH_EVENTS]
                batch_events = [events[index] for index in batch]
                rows.update(zip(batch, self._read_batch(batch_events, columns)))
        return [rows[index] for index in range(len(events))]

    def read_related(self, shard: int, token: str, *reads: KeyRead | WhereRead) -> ReadResult:
        """Return the rows of all `reads` from one committed state, at or after `token`."""
        elements: list[JsonObject] = [
            {"table": read.table, "keys": [dict(key) for key in read.keys]}
            if isinstance(read, KeyRead)
            else {"table": read.table, "where": dict(read.where)}
            for read in reads
        ]
        for element, read in zip(elements, reads):
            if read.columns:
                element["columns"] = list(read.columns)
        body = {"token": token, "reads": elements}
        response = self._post_json(shard, "/v1/read?int64=number", body)
        results = [result["rows"] for result in response["results"]]
        return ReadResult(results, response["token"], response["node"])

    def wait_for_token(self, shard: int, token: str) -> VisiblePosition:
        """Return a MySQL server that shows the position of `token`."""
        return self._wait_for_position(shard, {"token": token})

    def wait_for_gtid(self, shard: int, gtid: str) -> VisiblePosition:
        """Return a token for `gtid`, which may be a GTID set, and a MySQL server that shows it."""
        return self._wait_for_position(shard, {"shard": shard, "gtid": gtid})

    def get_current_token(self, shard: int) -> str:
        """Return a token that covers every write to `shard` that was acknowledged before now."""
        return str(self._post_json(shard, "/v1/token", {"shard": shard})["token"])

    def check_throttle(self, shard: int) -> str | None:
        """Return why batch jobs should not write to `shard` now, or None if they may."""
        try:
            with self._get_router(shard).use_node() as node:
                response = node.get("/v1/throttle", params={"shard": shard}, timeout=5.0)
                if response.status_code == HTTPStatus.TOO_MANY_REQUESTS:
                    return str(response.json()["error"]["message"])
                parse_response(response.content)
                return None
        except TidemarkError as error:
            if not error.is_retryable:
                raise
            return str(error)

    def _warn_of_unknown_tables(self, selection: Selection) -> None:
        """Log in the background if no shard has a table, which may be dropped or not exist yet."""

        def check_tables() -> None:
            try:
                check_start(self._routers[0], selection, dict.fromkeys(shards, "snapshot"))
            except TidemarkError as error:
                if error.code == "UNKNOWN_TABLE":
                    logger.warning("A consumer names an unknown table: %s", error)
            except RuntimeError:  # The client was closed meanwhile.
                pass

        shards = list(self._routers)
        if selection != Selection([]):
            threading.Thread(target=check_tables, name="tidemark-check", daemon=True).start()

    def _wait_for_position(self, shard: int, body: JsonObject) -> VisiblePosition:
        response = self._post_json(shard, "/v1/wait", body)
        return VisiblePosition(response["token"], response["mysql_address"])

    def _read_batch(self, events: Sequence[Event], columns: Sequence[str]) -> list[Row | None]:
        """Read back `events`, which have the same shard, table and key columns."""
        try:
            rows = self._read_keys(events, max(event.token for event in events), columns)
            # Only a token before the DDL reveals that it has converted or replaced a key.
            earliest = min(events, key=lambda event: event.token)
            unverified = [
                event for event, row in zip(events, rows)
                if event is earliest or (row is None and event.op != "d")
            ]
            if len(events) > 1:
                self._read_keys(unverified, earliest.token, columns)
            return rows
        except TidemarkError as error:
            is_divisible = error.code in ("INVALID_REQUEST", "KEY_MISMATCH", "REQUEST_TOO_LARGE")
            if not is_divisible or len(events) == 1:
                have_rows = all(event.after is not None or event.op == "d" for event in events)
                if have_rows and not columns and error.code in ("KEY_MISMATCH", "UNKNOWN_TABLE"):
                    return [event.after for event in events]
                raise
        middle = len(events) // 2
        first_rows = self._read_batch(events[:middle], columns)
        return first_rows + self._read_batch(events[middle:], columns)

    def _read_keys(
        self, events: Sequence[Event], token: str, columns: Sequence[str]
    ) -> list[Row | None]:
        first_event = events[0]
        assert first_event.table is not None
        read = KeyRead(first_event.table, [event.key for event in events if event.key], columns)
        return self.read_related(first_event.shard, token, read).results[0]

    def _post_json(self, shard: int, path: str, body: JsonObject) -> JsonObject:
        # Any node forwards the requests for a shard that this client has not discovered yet.
        router = self._routers.get(shard, self._routers[0])
        return router.post_with_retries(path, body, self._timeout_s)

    def _get_router(self, shard: int) -> Router:
        if shard not in self._routers:
            raise ValueError(f"shard must be 0 to {len(self._routers) - 1}, but is {shard!r}")
        return self._routers[shard]


def _resolve_starts(
    start: NamedStart | Mapping[int, str], shards: Sequence[int], default_start: NamedStart | None
) -> dict[int, str]:
    if not isinstance(start, Mapping):
        if start not in get_args(NamedStart):
            raise ValueError(
                f"start must be earliest, latest, snapshot or {{shard: token}}, but is {start!r}"
            )
        return dict.fromkeys(shards, start)
    if default_start not in (None, *get_args(NamedStart)):
        raise ValueError(
            f"default_start must be earliest, latest or snapshot, but is {default_start!r}"
        )
    # Positions that were stored as JSON have strings as keys.
    starts = {int(shard): position for shard, position in start.items()}
    if extra_shards := sorted(starts.keys() - shards):
        raise ValueError(f"start has shards {extra_shards}, but the shards are {list(shards)}")
    if default_start is not None:
        return {shard: starts.get(shard, default_start) for shard in shards}
    if missing_shards := sorted(set(shards) - starts.keys()):
        raise ValueError(
            f"start has no position for shards {missing_shards}; pass default_start or shards"
        )
    return starts


def _select_added_start(starts: Sequence[str | None]) -> NamedStart:
    """Return where a shard starts that is added after a subscription from `starts`."""
    has_snapshot = any(str(start).startswith(("snapshot", CURSOR_PREFIX)) for start in starts)
    return "snapshot" if has_snapshot else "earliest"
