"""The header in which one service passes several shards' tokens to another."""

import re
from collections.abc import Mapping

TOKENS_HEADER = "Tidemark-Tokens"

_PAIR = re.compile(r"\s*(\d{1,9})\s*=\s*([\w.-]+)\s*", re.ASCII)


def format_tokens(tokens_by_shard: Mapping[int, str]) -> str:
    """Return the value of `TOKENS_HEADER`."""
    return ",".join(f"{shard}={token}" for shard, token in sorted(tokens_by_shard.items()))


def parse_tokens(header: str | None) -> dict[int, str]:
    """Return the latest token of each shard in `header`, or raise ValueError."""
    tokens_by_shard: dict[int, str] = {}
    for pair in filter(str.strip, (header or "").split(",")):
        match = _PAIR.fullmatch(pair)
        if match is None:
            raise ValueError(f"expected SHARD=TOKEN in {TOKENS_HEADER}, got {pair[:80]!r}")
        shard = int(match[1])
        tokens_by_shard[shard] = max(match[2], tokens_by_shard.get(shard, ""))
    return tokens_by_shard
