"""The tables of a consumer, or its selection of rows and columns."""

import base64
import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import date, datetime, time, timezone
from decimal import Decimal
from typing import Any

from ._model import JsonObject

Select = Sequence[Mapping[str, Any]]


@dataclass(frozen=True)
class Selection:
    """Whole `tables`, or the JSON array `select_json`. With neither, it stands for all tables."""

    tables: Sequence[str] = ()
    select_json: str | None = None

    def to_query(self) -> JsonObject:
        """Return the parameters of GET /v1/events."""
        if self.select_json is None:
            return {"table": list(self.tables)}
        return {"select": self.select_json}

    def to_body(self) -> JsonObject:
        """Return the fields of a group request."""
        if self.select_json is None:
            return {"tables": list(self.tables)}
        return {"select": json.loads(self.select_json)}


def create_selection(tables: Sequence[str], select: Select | None) -> Selection:
    """Copy the arguments of a consumer. The server validates the elements of `select`."""
    if select is None:
        return Selection([tables] if isinstance(tables, str) else list(tables))
    if tables:
        raise ValueError("pass either tables or select, not both")
    text = json.dumps(
        select, default=_encode_value, allow_nan=False, ensure_ascii=False, separators=(",", ":")
    )
    return Selection((), text)


def _encode_value(value: object) -> object:
    """Return the JSON form that `select` has for `value`."""
    if isinstance(value, bytes):
        return {"base64": base64.b64encode(value).decode()}
    if isinstance(value, datetime) and value.tzinfo is not None:
        return str(value.astimezone(timezone.utc).replace(tzinfo=None))
    if isinstance(value, (Decimal, date, time)):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, (set, frozenset, range)):
        return list(value)
    raise TypeError(f"select has a value of the unsupported type {type(value).__name__}")
