"""The exceptions of the package."""

# The permanent errors of an event stream that concern one shard, so that the others can continue.
# INVALID_REQUEST refuses a snapshot of that shard's tables.
SHARD_ERROR_CODES = {
    "INTERNAL", "INVALID_REQUEST", "INVALID_TOKEN", "POSITION_EXPIRED", "REQUEST_TOO_LARGE",
    "UNKNOWN_SHARD",
}


class TidemarkError(Exception):
    """An error with a `code` of the HTTP API. A network failure has the code UNAVAILABLE."""

    def __init__(self, code: str, message: str, is_retryable: bool = False) -> None:
        super().__init__(code, message, is_retryable)
        self.code = code
        self.message = message
        self.is_retryable = is_retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ShardFailedError(TidemarkError):
    """A permanent failure of `shard`, after which the other shards continue."""

    def __init__(self, shard: int, code: str, message: str) -> None:
        super().__init__(code, f"shard {shard}: {message}")
        self.args = (shard, code, message)  # Unpickling passes them to the constructor.
        self.shard = shard
