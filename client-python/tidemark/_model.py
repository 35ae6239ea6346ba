"""The values that requests take and return."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Literal

CURSOR_PREFIX = "c1"

JsonObject = dict[str, Any]
Row = dict[str, Any]
NamedStart = Literal["earliest", "latest", "snapshot"]


@dataclass(frozen=True, slots=True)
class Event:
    """One change. `table` is `database.table`, or None for DDL that names only a database."""

    token: str
    op: Literal["c", "u", "d", "r", "t", "ddl", "cascade"]
    shard: int
    table: str | None
    key: Row | None
    before: Row | None
    after: Row | None
    ddl: str | None
    source: JsonObject
    transaction: JsonObject | None


BatchHandler = Callable[[list[Event]], None]
DeadLetterHandler = Callable[[Event, Exception], None]


@dataclass(frozen=True)
class KeyRead:
    """Selects one row, or None, for each primary key in `keys`."""

    table: str
    keys: Sequence[Mapping[str, Any]]
    columns: Sequence[str] = ()  # Empty for all.


@dataclass(frozen=True)
class WhereRead:
    """Selects the rows with the values of `where`, which names the leading columns of an index."""

    table: str
    where: Mapping[str, Any]
    columns: Sequence[str] = ()  # Empty for all.


@dataclass(frozen=True)
class ReadResult:
    """The rows of each read. A later read with `token` sees a state that is at least as new."""

    results: list[list[Row | None]]
    token: str
    node: str


@dataclass(frozen=True)
class VisiblePosition:
    """The MySQL server at `mysql_address` shows the position of `token`."""

    token: str
    mysql_address: str


def parse_event(line: JsonObject) -> Event:
    source = line["source"]
    table = source.get("table")
    return Event(
        line["token"],
        line["op"],
        source["shard"],
        None if table is None else _format_table(source["db"], table),
        line.get("key"),
        line.get("before"),
        line.get("after"),
        line.get("ddl"),
        source,
        line.get("transaction"),
    )


@lru_cache(maxsize=4096)
def _format_table(database: str, table: str) -> str:
    return f"{_quote_name(database)}.{_quote_name(table)}"


def _quote_name(name: str) -> str:
    needs_quotes = "." in name or "`" in name or "*" in name or name != name.strip()
    return "`" + name.replace("`", "``") + "`" if needs_quotes else name
