"""Parses client.json."""

import json
import os
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")


@dataclass(frozen=True)
class NodeAddress:
    id: str
    url: str
    zone: str | None
    generation: int


@dataclass(frozen=True)
class ClientConfig:
    api_key: str = field(repr=False)
    tls_context: ssl.SSLContext
    nodes_by_shard: dict[int, list[NodeAddress]]
    zone: str | None
    has_fixed_addresses: bool
    discovers_gateways: bool


def load_config(path: Path) -> ClientConfig:
    """Parse the file at `path`, or raise a ValueError that names the file and the cause."""
    try:
        document = json.loads(path.read_bytes())
        api_key = _get_field(document, "api_key", str).strip()
        if not (api_key and api_key.isascii() and api_key.isprintable()):
            raise ValueError("field 'api_key' must be printable ASCII")
        nodes_by_shard = parse_shards(_get_field(document, "shards", list))
        tls_context = ssl.create_default_context(cadata=document.get("ca_certificate"))
        zone = os.environ.get("TIDEMARK_ZONE", "").strip() or _find_field(document, "zone", str)
        has_fixed_addresses = bool(_find_field(document, "fixed_addresses", bool))
        discovers_gateways = not (_find_field(document, "direct", bool) or has_fixed_addresses)
        return ClientConfig(
            api_key, tls_context, nodes_by_shard, zone, has_fixed_addresses, discovers_gateways
        )
    except (ssl.SSLError, TypeError) as error:
        raise ValueError(f"{path}: field 'ca_certificate' is invalid: {error}") from None
    except ValueError as error:
        # A decoding error holds the whole document, which contains secrets.
        raise ValueError(f"{path}: {error}") from None


def parse_shards(shards: list[Any]) -> dict[int, list[NodeAddress]]:
    """Parse the field `shards` of client.json or of the topology, or raise a ValueError."""
    nodes_by_shard = {
        _get_field(shard, "shard", int): [
            _parse_node(node)
            for node in _get_field(shard, "nodes", list) + (shard.get("observers") or [])
        ]
        for shard in shards
    }
    if sorted(nodes_by_shard) != list(range(len(shards))):
        raise ValueError("field 'shards' must list each shard once, numbered from 0")
    return dict(sorted(nodes_by_shard.items()))


def parse_gateways(gateways: list[Any], shard: int) -> list[NodeAddress]:
    """Return those of the topology's `gateways` that serve `shard` over HTTP."""
    return [
        _parse_node(gateway)
        for gateway in gateways
        if gateway.get("http_url") and shard in (gateway.get("shards") or [shard])
    ]


def _parse_node(node: Any) -> NodeAddress:
    url = _get_field(node, "http_url", str).strip()
    if not url.startswith(("http://", "https://")):
        raise ValueError(f"field 'http_url' must start with http:// or https://, but is {url!r}")
    return NodeAddress(
        _find_field(node, "id", str) or url,
        url,
        _find_field(node, "zone", str),
        _find_field(node, "generation", int) or 1,
    )


def _find_field(parent: dict[str, Any], name: str, expected_type: type[T]) -> T | None:
    return None if parent.get(name) is None else _get_field(parent, name, expected_type)


def _get_field(parent: Any, name: str, expected_type: type[T]) -> T:
    value = parent.get(name) if isinstance(parent, dict) else None
    if value in (None, "", []):
        raise ValueError(f"field '{name}' is missing or empty")
    if not isinstance(value, expected_type):
        raise ValueError(f"field '{name}' must have the type {expected_type.__name__}")
    return value
