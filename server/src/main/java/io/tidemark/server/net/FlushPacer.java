package io.tidemark.server.net;

import java.time.Duration;

/**
 * Decides when one I/O thread may next send live events to its subscribers. A socket write costs as
 * much as dozens of events, so rounds are spaced to keep the time spent writing within a fraction
 * of a core: an idle thread sends at once, and a busy one sends larger batches. Not thread-safe;
 * the caller supplies the clock.
 */
final class FlushPacer {
  private static final double INITIAL_FLUSH_COST_NS = 10_000;
  private static final double ESTIMATE_STEP = 1.02;

  private final double coreFraction;
  private final long maxIntervalNs;
  private double flushCostNs = INITIAL_FLUSH_COST_NS;
  private long nextRoundTimeNs;

  FlushPacer(double coreFraction, Duration maxInterval, long nowNs) {
    this.coreFraction = coreFraction;
    this.maxIntervalNs = maxInterval.toNanos();
    this.nextRoundTimeNs = nowNs;
  }

  /** Returns the time until the next round may start, or 0 if it may start now. */
  long getDelayNs(long nowNs) {
    return Math.max(0, nextRoundTimeNs - nowNs);
  }

  /** Records a round that wrote to {@code flushCount} sockets. */
  void recordRound(long startTimeNs, long endTimeNs, int flushCount) {
    if (flushCount == 0) {
      return;
    }
    // Fixed steps converge on the median, so one GC pause does not delay the rounds after it.
    double sampleNs = (double) (endTimeNs - startTimeNs) / flushCount;
    flushCostNs =
        sampleNs > flushCostNs ? flushCostNs * ESTIMATE_STEP : flushCostNs / ESTIMATE_STEP;
    double intervalNs = flushCount * flushCostNs / coreFraction;
    nextRoundTimeNs = startTimeNs + Math.min(maxIntervalNs, (long) intervalNs);
  }
}
