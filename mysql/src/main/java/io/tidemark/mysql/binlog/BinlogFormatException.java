package io.tidemark.mysql.binlog;

/** Reports binlog bytes that are corrupt, truncated or of an unknown format. Not thread-safe. */
public final class BinlogFormatException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception without a cause. */
  public BinlogFormatException(String message) {
    super(message);
  }

  /** Creates an exception with a {@code cause}. */
  public BinlogFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
