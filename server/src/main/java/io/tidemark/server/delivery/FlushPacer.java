package io.tidemark.server.delivery;

/**
 * Decides when one I/O thread may next send live events to its subscribers. A socket write costs as
 * much as dozens of events, so rounds are spaced by what they cost: an idle thread sends at once, a
 * busy one at the target interval, and one that would exceed its share of {@code event_send_cores}
 * less often. See journal/decisions/flush-pacing.md. Not thread-safe; the caller supplies the
 * clock.
 */
final class FlushPacer {
  private static final double INITIAL_FLUSH_COST_NS = 10_000;
  private static final double ESTIMATE_STEP = 1.02;

  /** The part of the CPU budget that may be spent on intervals shorter than the target. */
  private static final double BELOW_TARGET_BUDGET_FRACTION = 0.2;

  private final double coreFraction;
  private final long targetIntervalNs;
  private final long maxIntervalNs;
  private final JitterCompensator compensator = new JitterCompensator();
  private double flushCostNs = INITIAL_FLUSH_COST_NS;

  FlushPacer(PacingSettings settings) {
    coreFraction = settings.sendCores();
    targetIntervalNs = settings.targetInterval().toNanos();
    maxIntervalNs = settings.maxInterval().toNanos();
  }

  /** Records that writing events to {@code flushCount} sockets took {@code durationNs}. */
  void recordFlushes(int flushCount, long durationNs) {
    if (flushCount > 0) {
      // Fixed steps converge on the median, so one GC pause does not delay the rounds after it.
      boolean isAboveEstimate = durationNs > flushCount * flushCostNs;
      flushCostNs = isAboveEstimate ? flushCostNs * ESTIMATE_STEP : flushCostNs / ESTIMATE_STEP;
    }
  }

  /**
   * Records a round of {@code flushCount} writes, and returns the time from its start to the next.
   *
   * @param eventAgeUs the age of the round's newest event, plus any constant
   */
  long finishRound(int flushCount, long eventAgeUs) {
    double budgetIntervalNs = flushCount * flushCostNs / coreFraction;
    double preferredIntervalNs =
        Math.min((double) targetIntervalNs, budgetIntervalNs / BELOW_TARGET_BUDGET_FRACTION);
    long intervalNs =
        Math.min(maxIntervalNs, (long) Math.max(budgetIntervalNs, preferredIntervalNs));
    return Math.min(maxIntervalNs, compensator.adjustInterval(intervalNs, eventAgeUs));
  }
}
