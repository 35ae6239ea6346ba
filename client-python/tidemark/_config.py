"""Parses client.json."""

import json
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")


@dataclass(frozen=True)
class ClientConfig:
    api_key: str = field(repr=False)
    tls_context: ssl.SSLContext
    urls_by_shard: dict[int, list[str]]


def load_config(path: Path) -> ClientConfig:
    """Parse the file at `path`, or raise a ValueError that names the file and the cause."""
    try:
        document = json.loads(path.read_bytes())
        api_key = _get_field(document, "api_key", str).strip()
        if not (api_key and api_key.isascii() and api_key.isprintable()):
            raise ValueError("field 'api_key' must be printable ASCII")
        urls_by_shard = {
            _get_field(shard, "shard", int): [
                _get_url(node) for node in _get_field(shard, "nodes", list)
            ]
            for shard in _get_field(document, "shards", list)
        }
        if sorted(urls_by_shard) != list(range(len(document["shards"]))):
            raise ValueError("field 'shards' must list each shard once, numbered from 0")
        tls_context = ssl.create_default_context(cadata=document.get("ca_certificate"))
        return ClientConfig(api_key, tls_context, urls_by_shard)
    except (ssl.SSLError, TypeError) as error:
        raise ValueError(f"{path}: field 'ca_certificate' is invalid: {error}") from None
    except ValueError as error:
        # A decoding error holds the whole document, which contains secrets.
        raise ValueError(f"{path}: {error}") from None


def _get_url(node: Any) -> str:
    url = _get_field(node, "http_url", str).strip()
    if not url.startswith(("http://", "https://")):
        raise ValueError(f"field 'http_url' must start with http:// or https://, but is {url!r}")
    return url


def _get_field(parent: Any, name: str, expected_type: type[T]) -> T:
    value = parent.get(name) if isinstance(parent, dict) else None
    if value in (None, "", []):
        raise ValueError(f"field '{name}' is missing or empty")
    if not isinstance(value, expected_type):
        raise ValueError(f"field '{name}' must have the type {expected_type.__name__}")
    return value
