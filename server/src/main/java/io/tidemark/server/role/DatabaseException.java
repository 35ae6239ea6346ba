package io.tidemark.server.role;

import org.jspecify.annotations.Nullable;

/** A failure of the local MySQL server. Immutable. */
public final class DatabaseException extends Exception {
  private static final long serialVersionUID = 1;

  /** The failures that the role state machine treats differently. */
  public enum Kind {
    /** A statement timed out. The server may resume. */
    UNRESPONSIVE,
    /**
     * The applier or the server failed, and not for lack of a resource. If that persists, the data
     * is unusable.
     */
    APPLIER_ERROR,
    /** The log cannot bring the data up to date. */
    DIVERGED,
    /** The log has a transaction from a newer MySQL series. */
    UPGRADE_REQUIRED,
    /** Anything else. The server must restart. */
    FAILED
  }

  private final Kind kind;

  public DatabaseException(String message) {
    this(Kind.FAILED, message, null);
  }

  public DatabaseException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
