package io.tidemark.server.log.store;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Thrown for an intact file of another format version, which must never be treated as corrupt.
 * Thread-safe.
 */
public final class UnsupportedFormatException extends IOException {
  private static final long serialVersionUID = 1L;

  UnsupportedFormatException(Path file, int version, int supportedVersion) {
    super(file + " has format version " + version + "; this release reads " + supportedVersion);
  }
}
