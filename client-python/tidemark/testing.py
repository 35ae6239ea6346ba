"""A test double of `Client`, which needs no cluster."""

import json
import ssl
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import httpx

from ._client import Client
from ._config import ClientConfig, NodeAddress
from ._model import CURSOR_PREFIX, JsonObject, Row
from ._topology import Topology

__all__ = ["InMemoryClient"]

_HEARTBEAT_INTERVAL_S = 0.2


class InMemoryClient(Client):
    """The real client on one shard in memory, with `key_columns` for each `database.table`.

    Rows must have JSON values. `select`, waits and throttling fail with INVALID_REQUEST.
    """

    def __init__(self, key_columns: Mapping[str, Sequence[str]]) -> None:
        self._shard = _InMemoryShard(key_columns)
        self._initialize(_InMemoryTopology(self._shard), timeout_s=5.0)

    def write_row(self, table: str, row: Mapping[str, Any]) -> str:
        """Insert or replace `row`, and return the token of its event."""
        return self._shard.commit_change(table, row, json.loads(json.dumps(dict(row))))

    def delete_row(self, table: str, key: Mapping[str, Any]) -> str:
        """Delete the row with `key`, and return the token of its event."""
        return self._shard.commit_change(table, key, None)


class _InMemoryTopology(Topology):
    def __init__(self, shard: "_InMemoryShard") -> None:
        transport = httpx.MockTransport(shard.handle_request)
        self._node = httpx.Client(base_url="http://memory.invalid", transport=transport)
        nodes = {0: [NodeAddress("memory", "", None, 0)]}
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        super().__init__(ClientConfig("", context, nodes, None, True, False))
        self._first_poll_ended.set()

    def _list_clients(self, nodes: Sequence[NodeAddress]) -> list[httpx.Client]:
        return [self._node] if nodes else []


class _InMemoryShard:
    """Serves the HTTP API. The first member of a group owns the shard until it leaves."""

    def __init__(self, key_columns: Mapping[str, Sequence[str]]) -> None:
        self._key_columns = {table: tuple(names) for table, names in key_columns.items()}
        self._rows: dict[str, dict[tuple[Any, ...], Row]] = {table: {} for table in key_columns}
        self._log: list[tuple[str, JsonObject]] = []
        self._groups: dict[str, JsonObject] = {}
        self._changed = threading.Condition()

    def commit_change(self, table: str, values: Mapping[str, Any], after: Row | None) -> str:
        with self._changed:
            key = self._get_key(table, values)
            rows = self._rows[table]
            before = rows.pop(key) if after is None else rows.get(key)
            if after is not None:
                rows[key] = after
            operation = "d" if after is None else "c" if before is None else "u"
            token = _format_token(len(self._log) + 1)
            self._log.append((table, self._create_event(operation, token, table, before, after)))
            self._changed.notify_all()
            return token

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        path, parameters = request.url.path, request.url.params
        body = json.loads(request.content or b"{}")
        with self._changed:
            if path == "/health/replica":
                return httpx.Response(200)
            if "select" in parameters or "select" in body:
                return _create_error("INVALID_REQUEST", "InMemoryClient does not support select")
            if path.startswith("/v1/groups/"):
                return httpx.Response(200, json=self._change_group(path.rpartition("/")[2], body))
            tables = [read["table"] for read in body.get("reads", [])]
            if parameters.get("require_tables") == "true":
                tables = [name for name in parameters.get_list("table") if not name.endswith(".*")]
            if unknown_tables := sorted(set(tables) - self._rows.keys()):
                return _create_error("UNKNOWN_TABLE", f"no table {unknown_tables[0]}")
            if path == "/v1/events":
                return httpx.Response(200, content=self._stream_events(parameters))
            token = _format_token(len(self._log))
            if path == "/v1/read":
                results = [{"rows": self._read_rows(read)} for read in body["reads"]]
                return httpx.Response(200, json=dict(results=results, token=token, node="memory"))
            if path == "/v1/token":
                return httpx.Response(200, json={"token": token})
        return _create_error("INVALID_REQUEST", f"InMemoryClient does not support {path}")

    def _get_key(self, table: str, values: Mapping[str, Any]) -> tuple[Any, ...]:
        return tuple(values[name] for name in self._key_columns[table])

    def _create_event(
        self, operation: str, token: str, table: str, before: Row | None, after: Row | None
    ) -> JsonObject:
        database, _, name = table.partition(".")
        key = dict(zip(self._key_columns[table], self._get_key(table, after or before or {})))
        source = {"shard": 0, "db": database, "table": name, "ts_ms": int(time.time() * 1000)}
        return dict(op=operation, token=token, key=key, before=before, after=after, source=source)

    def _read_rows(self, read: JsonObject) -> list[Row | None]:
        rows = self._rows[read["table"]]
        if "where" in read:
            keys = sorted(key for key in rows if read["where"].items() <= rows[key].items())
        else:
            keys = [self._get_key(read["table"], key) for key in read["keys"]]
        return [
            {name: rows[key][name] for name in read.get("columns", rows[key])}
            if key in rows else None
            for key in keys
        ]

    def _change_group(self, action: str, body: JsonObject) -> JsonObject:
        if body["group"] not in self._groups:
            start = body.get("from", "earliest")
            offset = _format_token(len(self._log)) if start == "latest" else start
            self._groups[body["group"]] = dict(
                group=body["group"], shard=0, owner=None, epoch=0, release_requested=False,
                offset=CURSOR_PREFIX if start == "snapshot" else offset,
            )
        group = self._groups[body["group"]]
        if action == "heartbeat" and group["owner"] is None:
            group.update(owner=body["member"], epoch=group["epoch"] + 1)
        elif action != "heartbeat" and group["owner"] == body["member"]:
            group["offset"] = body.get("offset", group["offset"])
            group["owner"] = group["owner"] if action == "commit" else None
        return {"groups": [group], "unavailable_shards": []}

    def _stream_events(self, parameters: httpx.QueryParams) -> Iterator[bytes]:
        start, names = parameters["from"], set(parameters.get_list("table"))
        omitted = dict(before=None, after=None) if parameters.get("keys_only") == "true" else {}
        with self._changed:
            position = (
                int(start[2:]) if start.startswith("t1") else 0 if start == "earliest"
                else len(self._log)
            )
            # A snapshot that is resumed starts again.
            token, cursor = _format_token(position), {"cursor": CURSOR_PREFIX}
            entries = [
                (table, self._create_event("r", token, table, None, row) | cursor)
                for table, rows in self._rows.items() if start in ("snapshot", CURSOR_PREFIX)
                for row in rows.values()
            ]
        while True:
            lines = [
                event | omitted for table, event in entries
                if not names or names & {table, table.partition(".")[0] + ".*"}
            ]
            lines.append({"op": "heartbeat", "token": _format_token(position)})
            yield "".join(json.dumps(line) + "\n" for line in lines).encode()
            with self._changed:
                self._changed.wait_for(lambda: len(self._log) > position, _HEARTBEAT_INTERVAL_S)
                entries, position = self._log[position:], len(self._log)


def _format_token(position: int) -> str:
    return f"t1{position:052}"


def _create_error(code: str, message: str) -> httpx.Response:
    return httpx.Response(400, json={"error": dict(code=code, message=message, retryable=False)})
