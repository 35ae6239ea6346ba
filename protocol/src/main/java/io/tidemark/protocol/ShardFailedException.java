package io.tidemark.protocol;

/**
 * A permanent failure of one shard's events, after which a consumer's other shards continue. Safe
 * to share between threads.
 */
public final class ShardFailedException extends TidemarkException {
  private static final long serialVersionUID = 1L;

  private final int shard;

  /** Creates a failure of {@code shard} with the code and message of {@code cause}. */
  public ShardFailedException(int shard, TidemarkException cause) {
    super(cause.getCode(), "shard " + shard + ": " + cause.getMessage(), cause);
    this.shard = shard;
  }

  /**
   * Returns {@code error} as a failure of {@code shard}, or unchanged if it is retryable or
   * concerns the whole consumer, as an invalid API key or request does.
   */
  public static TidemarkException classifyError(int shard, TidemarkException error) {
    return switch (error.getCode()) {
      case INTERNAL, INVALID_TOKEN, POSITION_EXPIRED, REQUEST_TOO_LARGE, UNKNOWN_SHARD ->
          error instanceof ShardFailedException ? error : new ShardFailedException(shard, error);
      default -> error;
    };
  }

  /**
   * Like {@link #classifyError}, for an error of the shard's event stream. There {@code
   * INVALID_REQUEST} refuses a snapshot, which depends on that shard's tables.
   */
  public static TidemarkException classifyStreamError(int shard, TidemarkException error) {
    return error.getCode() == ErrorCode.INVALID_REQUEST && !(error instanceof ShardFailedException)
        ? new ShardFailedException(shard, error)
        : classifyError(shard, error);
  }

  /** Returns the number of the shard that delivers no further events. */
  public int getShard() {
    return shard;
  }
}
