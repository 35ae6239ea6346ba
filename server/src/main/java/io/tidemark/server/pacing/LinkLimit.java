package io.tidemark.server.pacing;

import java.util.concurrent.atomic.LongAdder;

/**
 * Finds the shortest delivery interval at which this machine's own packets do not queue.
 *
 * <p>Queueing delay alone does not show its cause, so a high delay starts an experiment: a
 * <i>trial</i> of a longer interval, and then a <i>control</i> at the previous one. The longer
 * interval stays only if the delay was clearly lower in the trial than both before and after it.
 * Delay from other causes does not follow that pattern. Afterwards the interval shrinks, slowly at
 * first, until the delay returns.
 *
 * <p>The limit is kept per subscriber, so it follows their number at once. The getters are
 * thread-safe; the caller serializes {@link #recordWindow}.
 */
final class LinkLimit {
  /**
   * A read-back crosses this machine's link in three round trips, whose tail is twice the delay.
   */
  private static final int DELAY_WEIGHT = 6;

  /** Scheduling alone causes a delay of this size, even on loopback. */
  private static final long MIN_DELAY_NS = 1_500_000;

  /**
   * At 5,000 deliveries a second few links are full, and delay mostly comes from withheld CPU time.
   * A longer spacing therefore needs a standing queue: one that no sample of several windows
   * avoids.
   */
  private static final long ORDINARY_SPACING_NS = 200_000;

  /** In a standing queue, even the shortest round trip takes this fraction of the median. */
  private static final double STANDING_FRACTION = 0.6;

  private static final int STANDING_WINDOW_COUNT = 3;

  private static final double STRETCH_FACTOR = 1.5;
  private static final double STEP_PER_GAIN = 3;

  /** The control lasts while the delay rises, because a queue takes time to fill, up to this. */
  private static final int MAX_CONTROL_WINDOWS = 3;

  /** A backlog drains within this multiple of its delay at a third of spare capacity. */
  private static final int DRAIN_FACTOR = 3;

  private static final long MAX_DRAIN_NS = 1_000_000_000;

  /** A trial ends this long after its drain time even without samples. */
  private static final long TRIAL_TIMEOUT_NS = 500_000_000;

  /**
   * For this long after a trial that did not help, only twice the delay starts another. The time
   * doubles while the trials keep failing.
   */
  private static final long MIN_BACKOFF_NS = 1_000_000_000;

  private static final long MAX_BACKOFF_NS = 8 * MIN_BACKOFF_NS;

  private static final double SHRINK_RATE_PER_S = 0.2;

  /** Near a known limit, the rate of shrinking rises from 0 to its full value in this time. */
  private static final double SHRINK_RAMP_S = 20;

  /** The round trips that started in one period, and their queueing delays. */
  record Window(
      long minRoundTripNs, long lowerTercileDelayNs, long medianDelayNs, long medianRoundTripNs) {}

  private enum Phase {
    STEADY,
    TRIAL,
    CONTROL
  }

  /** An interval per subscriber that shrinks from {@code startNs} on. */
  private record Decay(double initialSpacingNs, long startNs, boolean startsSlowly) {
    double getSpacingNs(long nowNs) {
      double ageS = (nowNs - startNs) / 1e9;
      double rampS = startsSlowly ? Math.min(ageS, SHRINK_RAMP_S) : 0;
      double effectiveAgeS = rampS * rampS / (2 * SHRINK_RAMP_S) + ageS - rampS;
      return initialSpacingNs * Math.exp(-SHRINK_RATE_PER_S * effectiveAgeS);
    }
  }

  private record Schedule(Decay decay, double trialSpacingNs, long trialEndNs) {}

  private final long maxIntervalNs;
  private final LongAdder trialCount = new LongAdder();
  private final LongAdder stretchCount = new LongAdder();
  private volatile Schedule schedule;
  private Phase phase = Phase.STEADY;
  private long previousDelayNs;
  private long initialDelayNs;
  private long trialDelayNs;
  private long requiredGainNs;

  private int controlWindowCount;
  private int standingWindowCount;
  private long noiseDelayNs;
  private long backoffNs;
  private long backoffEndNs;

  LinkLimit(long maxIntervalNs, long nowNs) {
    this.maxIntervalNs = maxIntervalNs;
    schedule = new Schedule(new Decay(0, nowNs, false), 0, nowNs);
    backoffEndNs = nowNs;
  }

  long getIntervalNs(int sinkCount, long nowNs) {
    Schedule current = schedule;
    double spacingNs =
        nowNs - current.trialEndNs() < 0
            ? current.trialSpacingNs()
            : current.decay().getSpacingNs(nowNs);
    return Math.min(maxIntervalNs, (long) (spacingNs * sinkCount));
  }

  long getTrialCount() {
    return trialCount.sum();
  }

  long getStretchCount() {
    return stretchCount.sum();
  }

  /**
   * Records the queueing delay of one measurement window.
   *
   * @param localIntervalNs the interval without this limit
   * @return how long the link needs to settle before the next window
   */
  long recordWindow(Window window, long localIntervalNs, int sinkCount, long nowNs) {
    long intervalNs = Math.max(localIntervalNs, getIntervalNs(sinkCount, nowNs));
    return switch (phase) {
      case STEADY -> considerTrial(window, intervalNs, sinkCount, nowNs);
      // The higher quantile counts against the trial, so that jitter rarely looks like a gain.
      case TRIAL -> finishTrial(window.medianDelayNs(), intervalNs, nowNs);
      case CONTROL -> evaluateControl(window.lowerTercileDelayNs(), intervalNs, sinkCount, nowNs);
    };
  }

  private long considerTrial(Window window, long intervalNs, int sinkCount, long nowNs) {
    long delayNs = window.lowerTercileDelayNs();
    // One window is no evidence: a pause of this process delays all of its probes.
    long lastingDelayNs = Math.min(delayNs, previousDelayNs);
    previousDelayNs = delayNs;
    // Events that share the writes of results are paced by the round trip, and then take as many
    // packets as separate ones at twice that interval.
    long sharedIntervalNs =
        Math.max(lastingDelayNs, Math.min(intervalNs, window.medianRoundTripNs()));
    long effectiveIntervalNs = Math.max(intervalNs, 2 * sharedIntervalNs);
    boolean isStanding =
        delayNs > MIN_DELAY_NS
            && window.minRoundTripNs() > window.medianRoundTripNs() * STANDING_FRACTION;
    standingWindowCount = isStanding ? standingWindowCount + 1 : 0;
    long limitNs =
        standingWindowCount >= STANDING_WINDOW_COUNT
            ? maxIntervalNs
            : Math.min(maxIntervalNs, ORDINARY_SPACING_NS * sinkCount);
    long trialIntervalNs = Math.min(limitNs, (long) (STRETCH_FACTOR * effectiveIntervalNs));
    long costNs = (trialIntervalNs - effectiveIntervalNs) / DELAY_WEIGHT;
    long toleratedDelayNs = nowNs - backoffEndNs < 0 ? 2 * noiseDelayNs : 0;
    if (trialIntervalNs <= intervalNs
        || delayNs <= Math.max(costNs, toleratedDelayNs)
        || lastingDelayNs <= MIN_DELAY_NS) {
      return 0;
    }
    phase = Phase.TRIAL;
    trialCount.increment();
    standingWindowCount = 0;
    initialDelayNs = delayNs;
    requiredGainNs = Math.max(costNs, Math.max(MIN_DELAY_NS / 2, lastingDelayNs / 4));
    // Not the delay, which is too low for connections that have never met an empty queue.
    long settleTimeNs =
        trialIntervalNs + Math.min(MAX_DRAIN_NS, DRAIN_FACTOR * window.medianRoundTripNs());
    setTrial((double) trialIntervalNs / sinkCount, nowNs + settleTimeNs + TRIAL_TIMEOUT_NS);
    return settleTimeNs;
  }

  private long finishTrial(long delayNs, long trialIntervalNs, long nowNs) {
    setTrial(schedule.trialSpacingNs(), nowNs);
    trialDelayNs = delayNs;
    if (initialDelayNs - delayNs < requiredGainNs) {
      rejectTrial(Math.min(initialDelayNs, delayNs), nowNs);
    } else {
      phase = Phase.CONTROL;
      controlWindowCount = 0;
      previousDelayNs = delayNs;
    }
    return trialIntervalNs;
  }

  private long evaluateControl(long delayNs, long intervalNs, int sinkCount, long nowNs) {
    if (delayNs - trialDelayNs >= requiredGainNs) {
      acceptTrial(Math.min(initialDelayNs, delayNs) - trialDelayNs, intervalNs, sinkCount, nowNs);
      return Math.min(MAX_DRAIN_NS, DRAIN_FACTOR * delayNs);
    }
    boolean isRising = delayNs > previousDelayNs;
    previousDelayNs = delayNs;
    if (!isRising || ++controlWindowCount == MAX_CONTROL_WINDOWS) {
      rejectTrial(delayNs, nowNs);
    }
    return 0;
  }

  /**
   * The step follows the gain, because a trial is longer than needed if part of the delay is noise.
   */
  private void acceptTrial(long gainNs, long intervalNs, int sinkCount, long nowNs) {
    double newIntervalNs =
        Math.max(STRETCH_FACTOR * intervalNs, intervalNs + STEP_PER_GAIN * gainNs);
    double spacingNs = Math.min(schedule.trialSpacingNs(), newIntervalNs / sinkCount);
    boolean isLimitKnown =
        stretchCount.sum() > 0
            && nowNs - schedule.decay().startNs() < SHRINK_RAMP_S * 1e9
            && spacingNs * sinkCount <= 2 * intervalNs;
    schedule = new Schedule(new Decay(spacingNs, nowNs, isLimitKnown), 0, nowNs);
    phase = Phase.STEADY;
    stretchCount.increment();
    previousDelayNs = 0;
    backoffNs = 0;
    backoffEndNs = nowNs;
  }

  private void rejectTrial(long delayNs, long nowNs) {
    phase = Phase.STEADY;
    previousDelayNs = 0;
    noiseDelayNs = delayNs;
    boolean isRepeated = nowNs - backoffEndNs < MAX_BACKOFF_NS;
    backoffNs = Math.max(MIN_BACKOFF_NS, isRepeated ? Math.min(MAX_BACKOFF_NS, 2 * backoffNs) : 0);
    backoffEndNs = nowNs + backoffNs;
  }

  private void setTrial(double spacingNs, long endNs) {
    schedule = new Schedule(schedule.decay(), spacingNs, endNs);
  }
}
