package io.tidemark.server.restore;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A restore cannot start from this backup, but may be able to from an earlier one. */
public final class UnusableBackupException extends IOException {
  private static final long serialVersionUID = 1;

  public UnusableBackupException(@Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
