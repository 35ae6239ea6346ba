package io.tidemark.server.change;

import org.jspecify.annotations.Nullable;

/** The log does not determine a result, so only MySQL can. It has no stack trace. */
public final class UnresolvedException extends Exception {
  private static final long serialVersionUID = 1L;

  public UnresolvedException(String reason) {
    this(reason, null);
  }

  UnresolvedException(String reason, @Nullable Throwable cause) {
    super(reason, cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
