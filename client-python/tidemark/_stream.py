"""Reads the lines of GET /v1/events."""

from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import closing
from typing import NamedTuple

import httpx

from ._errors import TidemarkError
from ._model import Event, JsonObject, parse_event
from ._selection import Selection
from ._transport import CONNECT_TIMEOUT_S, Router, parse_response

# A node sends a heartbeat at least once a second.
STREAM_TIMEOUT = httpx.Timeout(4.0, connect=CONNECT_TIMEOUT_S)


class StreamLine(NamedTuple):
    """An event, or a heartbeat if `event` is None. A stream from `position` resumes after it."""

    event: Event | None
    position: str
    is_in_snapshot: bool
    byte_count: int


def split_lines(chunks: Iterable[bytes]) -> Iterator[list[bytearray]]:
    """Yield the lines that each chunk completes, and drop an unterminated last line.

    httpx's `iter_lines` would yield that line, and newer versions also split at U+2028 in a row.
    """
    buffer = bytearray()
    for chunk in chunks:
        buffer += chunk
        if b"\n" in chunk:
            *lines, buffer = buffer.split(b"\n")
            yield lines


def stream_lines(node: httpx.Client, query: JsonObject) -> Generator[list[StreamLine], None, None]:
    """Yield the lines of one response as they arrive. It always ends with an exception."""
    parameters = {**query, "int64": "number"}
    with node.stream("GET", "/v1/events", params=parameters, timeout=STREAM_TIMEOUT) as response:
        if not response.is_success:
            parse_response(response.read())
        else:
            for contents in split_lines(response.iter_bytes()):
                yield from _parse_lines(contents)
    message = f"{node.base_url}: the event stream ended with status {response.status_code}"
    raise TidemarkError("UNAVAILABLE", message, True)


def check_start(router: Router, selection: Selection, starts: Mapping[int, str]) -> None:
    """Raise if no shard has a column of `selection`, or a table that a snapshot needs."""
    named_starts = set(starts.values())
    query = {
        "shard": list(starts),
        **selection.to_query(),
        "from": "earliest" if named_starts == {"earliest"} else "latest",
        "require_tables": "true" if named_starts == {"snapshot"} else "false",
    }
    try:
        with router.use_node() as node, closing(stream_lines(node, query)) as lines:
            next(lines)
    except TidemarkError as error:
        if not error.is_retryable:
            raise


def _parse_lines(contents: list[bytearray]) -> Iterator[list[StreamLine]]:
    """Yield the lines before any error object, and then raise that error."""
    # The decoder shares the strings of the field names within one call.
    objects = parse_response(b'{"lines":[' + b",".join(contents) + b"]}")["lines"]
    count = next((index for index, line in enumerate(objects) if "error" in line), len(objects))
    if count:
        yield list(map(_convert_line, objects[:count], contents))
    if count < len(objects):
        parse_response(contents[count])


def _convert_line(line: JsonObject, content: bytearray) -> StreamLine:
    event = None if line["op"] == "heartbeat" else parse_event(line)
    cursor = line.get("cursor")
    return StreamLine(event, cursor or line["token"], cursor is not None, len(content))
