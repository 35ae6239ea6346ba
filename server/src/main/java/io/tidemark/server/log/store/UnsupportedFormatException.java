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

  /** Reports a file whose checksum is valid, but whose content cannot be decoded. */
  public UnsupportedFormatException(Path file, RuntimeException cause) {
    super(file + " has a valid checksum, but a layout that this release cannot read", cause);
  }
}
