package io.tidemark.client.internal.routing;

import java.util.concurrent.TimeUnit;

/**
 * Spaces out a stream's moves between nodes. A move discards the events in transit. When the
 * client's own link is saturated, every node seems slow, and unlimited moves would leave no
 * bandwidth for events that are delivered. Not thread-safe.
 */
final class MoveLimiter {
  private static final long BASE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(16);
  private static final long QUIET_TIME_NS = TimeUnit.SECONDS.toNanos(2);

  /** A single fault can cause this many moves in a row, as roles change. */
  private static final int IMMEDIATE_MOVE_COUNT = 4;

  private int moveCount;
  private long delayNs;
  private long lastMoveNs;

  /** Returns whether a move may happen at {@code nowNs}, and if so records it. */
  boolean tryMove(long nowNs) {
    long elapsedNs = nowNs - lastMoveNs;
    if (moveCount > 0 && elapsedNs < delayNs) {
      return false;
    }
    if (elapsedNs > 2 * delayNs + QUIET_TIME_NS) {
      moveCount = 0;
      delayNs = 0;
    }
    lastMoveNs = nowNs;
    if (++moveCount >= IMMEDIATE_MOVE_COUNT) {
      delayNs = Math.min(MAX_DELAY_NS, Math.max(BASE_DELAY_NS, 2 * delayNs));
    }
    return true;
  }
}
