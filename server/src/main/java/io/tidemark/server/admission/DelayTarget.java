package io.tidemark.server.admission;

/**
 * Decides whether the round trips of one class of traffic show a standing queue. The baseline is
 * their median without one, so that distance and a noisy machine are no delay. Not thread-safe.
 */
final class DelayTarget {
  /** The round trip of a window without samples. */
  static final long NO_SAMPLE = -1;

  /** A queue lasts until the rate falls. A delay that ends before this many windows is noise. */
  static final int MIN_QUEUE_WINDOWS = 3;

  /** Fixed steps converge on the median, whatever the size of the outliers. */
  private static final double STEP = 1.04;

  // While catch-up traffic can cause the delay, only noise raises the baseline.
  private static final double NOISE_STEP = 1.15;
  private static final double LOADED_STEP = 1.01;

  /** A round trip waits for this many of the process's threads. */
  private static final int STALLS_PER_ROUND_TRIP = 3;

  private final double factor;
  private final long marginNs;
  private double baselineNs = Double.NaN;
  private int delayedWindowCount;

  /** Creates a target of {@code factor} times the baseline, plus {@code marginNs}. */
  DelayTarget(double factor, long marginNs) {
    this.factor = factor;
    this.marginNs = marginNs;
  }

  /** Accepts a round trip that has proved independent of this process's traffic. */
  void raiseBaseline(long roundTripNs) {
    baselineNs = Math.max(baselineNs, (double) roundTripNs);
  }

  /**
   * Records one window, and returns how many consecutive ones have exceeded the target.
   *
   * @param stallNs the longest recent stall of the process, which a lower rate would not shorten
   * @param mayBeOwnDelay whether traffic that this process can limit may cause the delay
   */
  int recordRoundTrip(long roundTripNs, long stallNs, boolean mayBeOwnDelay) {
    if (roundTripNs == NO_SAMPLE) {
      delayedWindowCount = 0;
      return 0;
    }
    if (Double.isNaN(baselineNs)) {
      baselineNs = (double) Math.max(1, roundTripNs);
    }
    boolean isDelayed =
        roundTripNs > factor * baselineNs + marginNs + STALLS_PER_ROUND_TRIP * stallNs;
    if (!mayBeOwnDelay) {
      baselineNs *= roundTripNs < baselineNs ? 1 / STEP : STEP;
    } else if (!isDelayed && delayedWindowCount > 0 && delayedWindowCount < MIN_QUEUE_WINDOWS) {
      baselineNs = Math.max(baselineNs * NOISE_STEP, baselineNs + (NOISE_STEP - 1) * marginNs);
    } else if (roundTripNs < baselineNs) {
      baselineNs /= LOADED_STEP;
    }
    delayedWindowCount = isDelayed ? delayedWindowCount + 1 : 0;
    return delayedWindowCount;
  }
}
