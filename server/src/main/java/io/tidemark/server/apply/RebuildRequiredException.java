package io.tidemark.server.apply;

/**
 * Reports that the committed log cannot bring the local MySQL server up to date, so that only a
 * clone of another copy can. Not thread-safe.
 */
public final class RebuildRequiredException extends Exception {
  private static final long serialVersionUID = 1L;

  public RebuildRequiredException(String message) {
    super(message);
  }

  public RebuildRequiredException(String message, Throwable cause) {
    super(message, cause);
  }
}
