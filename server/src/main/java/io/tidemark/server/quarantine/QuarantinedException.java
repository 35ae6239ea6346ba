package io.tidemark.server.quarantine;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;

/**
 * The cause of an {@code UNAVAILABLE} error for a request that only the primary can serve.
 * Immutable.
 */
public final class QuarantinedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private QuarantinedException() {
    super(null, null, false, false);
  }

  /**
   * Returns the error for a request that needs {@code subject}, such as "table shop.orders". If
   * {@code isPrimary}, it lacks this cause, so that the request is not forwarded.
   */
  public static TidemarkException createError(String subject, boolean isPrimary) {
    return isPrimary
        ? TidemarkException.of(
            ErrorCode.UNAVAILABLE,
            subject + " is quarantined after an in-place rebuild until its copies are equal")
        : createError(subject);
  }

  /** Returns a replica's error for a request that needs {@code subject}. */
  public static TidemarkException createError(String subject) {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE,
        subject + " is quarantined on this replica until it is repaired; the primary serves it",
        new QuarantinedException());
  }

  /**
   * Returns whether {@code failure}, or the failure that it wraps, is from {@link #createError}.
   */
  public static boolean isCauseOf(Throwable failure) {
    return TidemarkException.unwrapFailure(failure).getCause() instanceof QuarantinedException;
  }
}
