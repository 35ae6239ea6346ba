"""Client for Tidemark's HTTP API. The manual is docs/python.md."""

from ._client import Client
from ._errors import ShardFailedError, TidemarkError
from ._group import GroupConsumer
from ._model import Event, KeyRead, ReadResult, Row, VisiblePosition, WhereRead
from ._subscription import Subscription
from ._tokens import TOKENS_HEADER, format_tokens, parse_tokens

__all__ = [
    "Client",
    "Event",
    "GroupConsumer",
    "KeyRead",
    "ReadResult",
    "Row",
    "ShardFailedError",
    "Subscription",
    "TOKENS_HEADER",
    "TidemarkError",
    "VisiblePosition",
    "WhereRead",
    "format_tokens",
    "parse_tokens",
]
