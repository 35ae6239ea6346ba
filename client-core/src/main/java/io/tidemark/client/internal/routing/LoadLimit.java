package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The number of clients up to which a server that was slow gets more for the sake of balance. A
 * server whose link or CPU is too small responds quickly once its clients have left, so that they
 * would otherwise return and overload it again. The limit drops to a fraction of the load at which
 * the server was slow, stays there, and then grows linearly. It reads no clock. Not thread-safe.
 */
final class LoadLimit {
  private static final double DECREASE_FACTOR = 1.0 / 3;
  private static final long MIN_HOLD_NS = SECONDS.toNanos(30);
  private static final long MAX_HOLD_NS = MINUTES.toNanos(8);

  /** The limit grows by the other server's client count in this many hold times. */
  private static final double GROWTH_HOLD_COUNT = 5;

  /** After this time, the queues of the clients that have left are empty. */
  private static final long DRAIN_TIME_NS = SECONDS.toNanos(8);

  /** A server that is slow below this fraction of the other's clients has less capacity. */
  private static final double SMALLER_SERVER_FRACTION = 0.8;

  private double clientLimit = Double.POSITIVE_INFINITY;
  private long onsetNs;
  private long holdNs;

  /** Records that the server has become slow, unlike another with {@code otherClientCount}. */
  void recordOnset(int clientCount, int otherClientCount, long nowNs) {
    boolean isRepeated =
        clientCount < SMALLER_SERVER_FRACTION * otherClientCount
            && computeLimit(otherClientCount, nowNs) < otherClientCount;
    holdNs = isRepeated ? Math.min(MAX_HOLD_NS, 2 * holdNs) : MIN_HOLD_NS;
    clientLimit = clientCount * DECREASE_FACTOR;
    onsetNs = nowNs;
  }

  /**
   * Removes the limit if the server is still slow within it, because load is then not the cause.
   */
  void recordContinuedDelay(int clientCount, long nowNs) {
    if (clientCount <= clientLimit && nowNs - onsetNs >= DRAIN_TIME_NS) {
      clientLimit = Double.POSITIVE_INFINITY;
    }
  }

  /** Returns the limit for a client whose current server has {@code otherClientCount} clients. */
  double computeLimit(int otherClientCount, long nowNs) {
    long growthNs = Math.max(0, nowNs - onsetNs - holdNs);
    return holdNs == 0
        ? clientLimit
        : clientLimit + otherClientCount * (growthNs / (GROWTH_HOLD_COUNT * holdNs));
  }
}
