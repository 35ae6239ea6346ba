package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Suspends a client's second stream while it does harm. A client whose link or event loop cannot
 * carry each event twice falls behind on both servers. It reads no clock. Not thread-safe.
 */
final class RedundancyGate {
  private static final long BACKLOG_DELAY_NS = MILLISECONDS.toNanos(100);
  private static final int BACKLOG_SAMPLE_COUNT = 2;

  /** The event loop is saturated if its ticks are late for half of this time. */
  private static final long WINDOW_NS = SECONDS.toNanos(2);

  private static final long MIN_SUSPENSION_NS = SECONDS.toNanos(4);
  private static final long MAX_SUSPENSION_NS = MINUTES.toNanos(32);

  private int backlogSampleCount;
  private long windowEndNs;
  private long windowLatenessNs;
  private long suspensionNs;
  private long suspensionEndNs;

  /** Records a pair of probe delays of the two servers in use. */
  void recordDelays(long firstNs, long secondNs, long nowNs) {
    backlogSampleCount =
        Math.min(firstNs, secondNs) >= BACKLOG_DELAY_NS ? backlogSampleCount + 1 : 0;
    if (backlogSampleCount >= BACKLOG_SAMPLE_COUNT) {
      backlogSampleCount = 0;
      suspend(nowNs);
    }
  }

  /** Records that a tick was late by {@code latenessNs}, which {@code nowNs} does not count. */
  void recordLateness(long latenessNs, long nowNs) {
    // One long pause, such as a garbage collection, is not saturation.
    long countedNs = Math.min(latenessNs, WINDOW_NS / 8);
    windowLatenessNs += countedNs;
    windowEndNs -= countedNs;
    if (nowNs >= windowEndNs) {
      if (windowLatenessNs >= WINDOW_NS / 2) {
        suspend(nowNs);
      }
      windowEndNs = nowNs + WINDOW_NS;
      windowLatenessNs = 0;
    }
  }

  boolean isOpen(long nowNs) {
    return nowNs >= suspensionEndNs;
  }

  /** The suspension doubles if the second stream has harmed again soon after the last one. */
  private void suspend(long nowNs) {
    if (isOpen(nowNs)) {
      boolean isRepeated = nowNs - suspensionEndNs < suspensionNs;
      suspensionNs = isRepeated ? Math.min(MAX_SUSPENSION_NS, 2 * suspensionNs) : MIN_SUSPENSION_NS;
    }
    suspensionEndNs = nowNs + suspensionNs;
  }
}
