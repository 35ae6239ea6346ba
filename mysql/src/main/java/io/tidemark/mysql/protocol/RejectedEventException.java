package io.tidemark.mysql.protocol;

import java.io.IOException;

/** Reports that MySQL returned an error for a {@code BINLOG} statement. Not thread-safe. */
public final class RejectedEventException extends IOException {
  private static final long serialVersionUID = 1L;

  RejectedEventException(String message) {
    super(message);
  }
}
