package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects the first wait of a time window that is far longer than all waits of the previous window.
 * It reads no clock. Not thread-safe.
 */
final class OutlierDetector {
  private static final long WINDOW_NS = SECONDS.toNanos(2);
  private static final long MARGIN_NS = MILLISECONDS.toNanos(15);

  private long windowEndNs;
  private long maxWaitNs;
  private long thresholdNs;

  /** Records a wait that has lasted {@code waitNs} so far; returns whether it is that outlier. */
  boolean recordWait(long waitNs, long nowNs) {
    if (nowNs >= windowEndNs) {
      windowEndNs = nowNs + WINDOW_NS;
      thresholdNs = 2 * maxWaitNs + MARGIN_NS;
      maxWaitNs = 0;
    }
    boolean isFirstOutlier = waitNs > thresholdNs && maxWaitNs <= thresholdNs;
    maxWaitNs = Math.max(maxWaitNs, waitNs);
    return isFirstOutlier;
  }
}
