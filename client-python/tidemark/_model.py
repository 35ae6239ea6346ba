"""The values that requests take and return."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal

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
        token=line["token"],
        op=line["op"],
        shard=source["shard"],
        table=None if table is None else f"{_quote_name(source['db'])}.{_quote_name(table)}",
        key=line.get("key"),
        before=line.get("before"),
        after=line.get("after"),
        ddl=line.get("ddl"),
        source=source,
        transaction=line.get("transaction"),
    )


def _quote_name(name: str) -> str:
    needs_quotes = "." in name or "`" in name or "*" in name or name != name.strip()
    return "`" + name.replace("`", "``") + "`" if needs_quotes else name
