package io.tidemark.server.flow;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a tenth of the apply rate free while one replica catches up and the other is current.
 *
 * <p>The limit must not follow a slow replica downwards, and it hides the rate that writers would
 * reach without it. That rate is therefore measured before each period. Not thread-safe.
 */
final class CatchUpReserve {
  private static final long MEASUREMENT_NS = TimeUnit.SECONDS.toNanos(2);

  /** The period after a measurement at the current replica's maximum rate, which rarely changes. */
  private static final long LONG_PERIOD_NS = TimeUnit.SECONDS.toNanos(60);

  /** The period after a measurement of the writers' demand, which may rise at any time. */
  private static final long SHORT_PERIOD_NS = TimeUnit.SECONDS.toNanos(15);

  private long phaseStartNs;
  private long periodNs;

  /** The current replica's rate before this period, or 0 between periods. */
  private double baselineRate;

  CatchUpReserve(long nowNs) {
    phaseStartNs = nowNs;
  }

  /** Returns the limit in transactions per second. */
  double computeCommitRate(long nowNs, ReplicaLimit current, ApplyProgress lagging) {
    if (baselineRate > 0) {
      if (nowNs - phaseStartNs >= periodNs) {
        baselineRate = 0;
        phaseStartNs = nowNs;
      }
    } else if (!isReserveNeeded(current, lagging)) {
      phaseStartNs = nowNs;
    } else if (nowNs - phaseStartNs >= MEASUREMENT_NS) {
      baselineRate = current.getProgress().getApplyRate();
      periodNs = current.getProgress().isSaturated() ? LONG_PERIOD_NS : SHORT_PERIOD_NS;
      phaseStartNs = nowNs;
    }
    return baselineRate > 0
        ? ReplicaLimit.CATCH_UP_SHARE * Math.max(baselineRate, lagging.getApplyRate())
        : CommitThrottle.UNLIMITED;
  }

  /** Returns whether writes use nearly all of either replica's apply rate, and not much more. */
  private static boolean isReserveNeeded(ReplicaLimit current, ApplyProgress lagging) {
    double commitRate = current.getProgress().getApplyRate();
    return current.getCommitRate() < CommitThrottle.UNLIMITED
        || (commitRate > ReplicaLimit.CATCH_UP_SHARE * lagging.getApplyRate()
            && lagging.getApplyRate() > ReplicaLimit.CATCH_UP_SHARE * commitRate);
  }
}
