package io.tidemark.server.repair;

import java.io.IOException;

/** A request to one copy failed. Not thread-safe. */
final class CopyException extends IOException {
  private static final long serialVersionUID = 1L;

  CopyException(String nodeId, Throwable cause) {
    super("node " + nodeId + ": " + cause.getMessage(), cause);
  }
}
