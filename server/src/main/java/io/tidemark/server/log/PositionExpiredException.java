package io.tidemark.server.log;

/**
 * Thrown when this node no longer retains a position. Another copy may still have it. Not
 * thread-safe.
 */
public final class PositionExpiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates the exception for {@code position}, which precedes {@code firstPosition}. */
  public PositionExpiredException(long position, long firstPosition) {
    super("position " + position + " precedes the first retained position " + firstPosition);
  }
}
