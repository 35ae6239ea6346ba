package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The number of clients that a server advertises as its capacity. A server whose link or CPU is too
 * small responds quickly once its clients have left, so that they would otherwise return and
 * overload it again. When clients find the server slow, the limit drops to a fraction of its load,
 * stays there, and then grows linearly until it ends. It reads no clock. Not thread-safe.
 */
public final class LoadLimit {
  /** The limit of a server that has not been slow recently. */
  public static final int UNLIMITED = Integer.MAX_VALUE;

  /** The server is slow while this fraction of its connections, and at least one, says so. */
  private static final double SLOW_VERDICT_FRACTION = 0.05;

  private static final double DECREASE_FACTOR = 1.0 / 3;

  /** If the load grew slowly until the server was slow, the capacity is only a little below it. */
  private static final double PROBED_DECREASE_FACTOR = 0.75;

  private static final long MIN_HOLD_NS = SECONDS.toNanos(30);
  private static final long MAX_HOLD_NS = MINUTES.toNanos(8);

  /** The limit grows by the load at which the server was slow in this many hold times. */
  private static final double GROWTH_HOLD_COUNT = 3;

  /** The limit ends at this multiple of that load, which was evidently not the capacity. */
  private static final double END_FACTOR = 1.25;

  /**
   * After a first onset, the growth assumes at least the load of one among this many equal servers.
   */
  private static final int MAX_ASSUMED_SERVER_COUNT = 3;

  /**
   * After this time, the queues have drained, and the verdicts of the clients that left have
   * expired.
   */
  private static final long DRAIN_TIME_NS = SECONDS.toNanos(15);

  /** The time in which clients notice a delay, leave and report it. */
  private static final long VERDICT_DELAY_NS = SECONDS.toNanos(2);

  private double baseLimit = Double.POSITIVE_INFINITY;
  private int onsetCount;
  private double growthCount;
  private long onsetNs;
  private long holdNs = MIN_HOLD_NS;
  private boolean isSlow;
  private long windowStartNs;
  private int windowMaxCount;
  private int previousWindowMaxCount;

  /** The lowest client count of this window, or 0 if the server was slow in it. */
  private int windowHealthyCount;

  /** Creates a limit for a server that starts at {@code nowNs}. */
  public LoadLimit(long nowNs) {
    windowStartNs = nowNs;
  }

  /**
   * Records the current state, and returns the limit.
   *
   * @param connectionCount the clients that use the server or have it on standby
   * @param slowVerdictCount those of them that find it slower than another server
   */
  public int updateLimit(int clientCount, int connectionCount, int slowVerdictCount, long nowNs) {
    boolean wasSlow = isSlow;
    isSlow =
        slowVerdictCount > 0
            && slowVerdictCount >= SLOW_VERDICT_FRACTION * connectionCount / (wasSlow ? 2 : 1);
    windowMaxCount = Math.max(windowMaxCount, clientCount);
    windowHealthyCount = isSlow ? 0 : Math.min(windowHealthyCount, clientCount);
    if (isSlow && !wasSlow) {
      recordOnset(Math.max(windowMaxCount, previousWindowMaxCount), connectionCount, nowNs);
    } else if (isSlow && clientCount <= baseLimit && nowNs - onsetNs >= DRAIN_TIME_NS) {
      baseLimit = Double.POSITIVE_INFINITY; // Load is not the cause.
    }
    if (nowNs - windowStartNs >= VERDICT_DELAY_NS) {
      baseLimit += Math.max(0, windowHealthyCount - computeLimit(nowNs));
      windowStartNs = nowNs;
      previousWindowMaxCount = windowMaxCount;
      windowMaxCount = clientCount;
      windowHealthyCount = clientCount;
    }
    return (int) Math.min(UNLIMITED, computeLimit(nowNs));
  }

  private void recordOnset(int clientCount, int connectionCount, long nowNs) {
    boolean isLimited = Double.isFinite(computeLimit(nowNs));
    boolean wasGrowing = isLimited && nowNs - onsetNs > holdNs;
    if (wasGrowing || !isLimited) {
      holdNs = wasGrowing ? Math.min(MAX_HOLD_NS, 2 * holdNs) : MIN_HOLD_NS;
    }
    baseLimit = clientCount * (wasGrowing ? PROBED_DECREASE_FACTOR : DECREASE_FACTOR);
    growthCount =
        isLimited
            ? clientCount
            : Math.max(clientCount, (double) connectionCount / MAX_ASSUMED_SERVER_COUNT);
    onsetCount = clientCount;
    onsetNs = nowNs;
  }

  private double computeLimit(long nowNs) {
    double growth = Math.max(0, nowNs - onsetNs - holdNs) / (GROWTH_HOLD_COUNT * holdNs);
    double limit = baseLimit + growth * Math.max(1, growthCount);
    return limit > END_FACTOR * onsetCount + 1 ? Double.POSITIVE_INFINITY : limit;
  }
}
