package io.tidemark.server.archive;

import java.io.IOException;

/** An object of an archive is missing or has wrong content, so that a retry cannot help. */
public final class DamagedArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedArchiveException(String message) {
    super(message);
  }

  DamagedArchiveException(String message, Throwable cause) {
    super(message, cause);
  }
}
