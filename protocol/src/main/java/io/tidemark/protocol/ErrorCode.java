package io.tidemark.protocol;

import org.jspecify.annotations.Nullable;

/** The cause of a failed request. Both protocols transmit the constant's name. */
public enum ErrorCode {
  /** A token or cursor is malformed or belongs to another cluster. */
  INVALID_TOKEN(400, false),
  /** A parameter is missing or invalid. */
  INVALID_REQUEST(400, false),
  /** The API key is missing, unknown or revoked. */
  UNAUTHENTICATED(401, false),
  /** The API key does not allow the table or the operation. */
  PERMISSION_DENIED(403, false),
  /** The table does not exist. */
  UNKNOWN_TABLE(404, false),
  /** The shard does not exist. */
  UNKNOWN_SHARD(404, false),
  /** The consumer group member does not own the shard at the given epoch. */
  OWNERSHIP_LOST(409, false),
  /** The subscription starts before the retained log. */
  POSITION_EXPIRED(410, false),
  /** The request exceeds a stated limit. */
  REQUEST_TOO_LARGE(413, false),
  /** A bounded resource of the node is exhausted. */
  OVERLOADED(429, true),
  /** An unexpected failure, such as a transaction that cannot be decoded. */
  INTERNAL(500, false),
  /** The copy did not make the token's position visible within the timeout. */
  NOT_VISIBLE_YET(503, true),
  /** The node is unreachable, recovering or without a leader. */
  UNAVAILABLE(503, true),

  // The base protocol knows only the codes above. Each code below names one as its fallback.

  /** The key's columns no longer identify one row, because the table's primary key has changed. */
  KEY_MISMATCH(400, INVALID_REQUEST),

  /** A change of the topology is based on a version that is no longer the current one. */
  VERSION_CONFLICT(409, INVALID_REQUEST),
  /** The server is older than a feature of the request. An upgraded server can answer it. */
  UNSUPPORTED(503, UNAVAILABLE);

  private final int httpStatus;
  private final boolean retryable;
  private final @Nullable ErrorCode fallback;

  ErrorCode(int httpStatus, boolean retryable) {
    this.httpStatus = httpStatus;
    this.retryable = retryable;
    this.fallback = null;
  }

  ErrorCode(int httpStatus, ErrorCode fallback) {
    this.httpStatus = httpStatus;
    this.retryable = fallback.retryable;
    this.fallback = fallback;
  }

  /** Returns the code for a client that does not know this one, or null if every client does. */
  public @Nullable ErrorCode getFallback() {
    return fallback;
  }

  /** Returns the status of an HTTP response with this error. */
  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request can succeed later or on another copy. */
  public boolean isRetryable() {
    return retryable;
  }
}
