package io.tidemark.protocol;

import io.tidemark.protocol.row.KeyMismatchException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A failed request. It is a {@link RetryableException} exactly when its code is retryable. Safe to
 * share between threads.
 */
public class TidemarkException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  TidemarkException(ErrorCode code, String message, @Nullable Throwable cause) {
    // Refusals must stay cheap under overload, so a retryable error has a stack trace only if it
    // has a cause.
    super(message, cause, true, !code.isRetryable() || cause != null);
    this.code = code;
  }

  /** Creates the exception type that matches {@code code}. */
  public static TidemarkException of(ErrorCode code, String message) {
    return of(code, message, null);
  }

  /** Creates the exception type that matches {@code code}, with a cause. */
  public static TidemarkException of(ErrorCode code, String message, @Nullable Throwable cause) {
    return code.isRetryable()
        ? new RetryableException(code, message, cause)
        : new TidemarkException(code, message, cause);
  }

  /** Returns the failure of a request with an invalid key or other argument. */
  public static TidemarkException ofInvalidArgument(IllegalArgumentException cause) {
    return of(
        cause instanceof KeyMismatchException ? ErrorCode.KEY_MISMATCH : ErrorCode.INVALID_REQUEST,
        String.valueOf(cause.getMessage()),
        cause);
  }

  /** Returns the retryable failure for a token of a shard that may just have been added. */
  public static TidemarkException ofUndiscoveredShard(int shard, int shardCount) {
    return of(
        ErrorCode.UNAVAILABLE,
        "the token is of shard %d, but only the shards 0 to %d are known yet"
            .formatted(shard, shardCount - 1));
  }

  /** Returns the failure of a future without the {@link CompletionException} that may wrap it. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? unwrapFailure(cause) : failure;
  }

  /** Returns the cause of the failure. */
  public ErrorCode getCode() {
    return code;
  }

  /** Returns whether the same request can succeed later or on another copy. */
  public boolean isRetryable() {
    return code.isRetryable();
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // The transmitted message excludes the code.
  public String toString() {
    return getClass().getName() + ": " + code + ": " + getMessage();
  }
}
