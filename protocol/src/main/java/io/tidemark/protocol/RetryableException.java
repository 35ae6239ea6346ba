package io.tidemark.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A temporary failure: the same request can succeed later or on another copy. Created by {@link
 * TidemarkException#of}. Safe to share between threads.
 */
public final class RetryableException extends TidemarkException {
  private static final long serialVersionUID = 1L;

  RetryableException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(code, message, cause);
  }
}
