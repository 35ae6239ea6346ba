"""Client for Tidemark's HTTP API. The manual is docs/python.md."""

from ._client import Client
from ._errors import ShardFailedError, TidemarkError
from ._group import GroupConsumer
from ._model import Event, KeyRead, ReadResult, Row, VisiblePosition, WhereRead
from ._subscription import Subscription

__all__ = [
    "Client",
    "Event",
    "GroupConsumer",
    "KeyRead",
    "ReadResult",
    "Row",
    "ShardFailedError",
    "Subscription",
    "TidemarkError",
    "VisiblePosition",
    "WhereRead",
]
