package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/**
 * Decides when a client probes: once a second, and ten times as often while there is a reason and a
 * budget for that. Intervals are random, so that samples are independent of a periodic pause. It
 * reads no clock. Not thread-safe.
 */
final class ProbeSchedule {
  private static final long REGULAR_INTERVAL_NS = SECONDS.toNanos(1);
  private static final long URGENT_INTERVAL_NS = MILLISECONDS.toNanos(100);

  /** A stream without progress for this long may be on a replica that has lost its leader. */
  private static final long IDLE_INTERVAL_NS = MILLISECONDS.toNanos(250);

  /** A client without streams stops probing this long after its last result. */
  private static final long INACTIVITY_TIMEOUT_NS = SECONDS.toNanos(10);

  private static final int ROUNDS_PER_OUTLIER = 6;

  // The budget allows one urgent round in two seconds. Outliers may use only half of its capacity.
  private static final long URGENT_ROUND_COST_NS = SECONDS.toNanos(2);
  private static final long MAX_BUDGET_NS = 60 * URGENT_ROUND_COST_NS;

  /** The kinds of round. */
  enum Round {
    NONE,
    REGULAR,
    URGENT,
    LAG_CHECK
  }

  private final RandomGenerator random;
  private final OutlierDetector eventGaps = new OutlierDetector();
  private final OutlierDetector readWaits = new OutlierDetector();
  private boolean hasProgress;
  private long lastProgressNs;
  private long nextRegularNs;
  private long nextUrgentNs;
  private long nextLagCheckNs;
  private int outlierRoundCount;
  private long budgetNs = MAX_BUDGET_NS;
  private long lastTickNs;

  ProbeSchedule(RandomGenerator random) {
    this.random = random;
  }

  /** Records that an event or a result had a new position. */
  void recordProgress() {
    hasProgress = true;
  }

  /** Observes the client's traffic; {@code readWaitNs} is the age of its oldest unanswered read. */
  void onTick(boolean hasStreams, long readWaitNs, long nowNs) {
    budgetNs = Math.min(MAX_BUDGET_NS, budgetNs + nowNs - lastTickNs);
    lastTickNs = nowNs;
    if (hasProgress) {
      hasProgress = false;
      lastProgressNs = nowNs;
      nextLagCheckNs = nowNs + IDLE_INTERVAL_NS;
    }
    boolean hasGap = eventGaps.recordWait(hasStreams ? nowNs - lastProgressNs : 0, nowNs);
    boolean hasSlowRead = readWaits.recordWait(readWaitNs, nowNs);
    if (hasGap || hasSlowRead) {
      requestUrgentRounds();
    }
  }

  /** Runs the next few rounds at short intervals, if half of the budget remains. */
  void requestUrgentRounds() {
    if (budgetNs >= MAX_BUDGET_NS / 2) {
      outlierRoundCount = ROUNDS_PER_OUTLIER;
    }
  }

  /** Returns whether the client has no traffic that a move could help. */
  boolean isInactive(boolean hasStreams, long nowNs) {
    return !hasStreams && nowNs - lastProgressNs >= INACTIVITY_TIMEOUT_NS;
  }

  /** Returns the round that is due, and schedules the next one. */
  Round takeDueRound(boolean hasStreams, boolean isSuspect, long nowNs) {
    Round round;
    if ((isSuspect || outlierRoundCount > 0)
        && nowNs >= nextUrgentNs
        && budgetNs >= URGENT_ROUND_COST_NS) {
      budgetNs -= URGENT_ROUND_COST_NS;
      outlierRoundCount = Math.max(0, outlierRoundCount - 1);
      round = Round.URGENT;
    } else if (nowNs >= nextRegularNs) {
      nextRegularNs = nowNs + drawInterval(REGULAR_INTERVAL_NS);
      round = Round.REGULAR;
    } else if (hasStreams && nowNs >= nextLagCheckNs) {
      round = Round.LAG_CHECK;
    } else {
      return Round.NONE;
    }
    nextLagCheckNs = nowNs + IDLE_INTERVAL_NS;
    return round;
  }

  /** Starts the interval before an urgent round, so that one pause yields one sample. */
  void recordSample(long nowNs) {
    nextUrgentNs = nowNs + drawInterval(URGENT_INTERVAL_NS);
  }

  private long drawInterval(long meanNs) {
    return random.nextLong(meanNs / 2, meanNs * 3 / 2);
  }
}
