package io.tidemark.server.flow;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a tenth of the apply rate free for a replica that catches up, while writers saturate the
 * current one too. The lagging replica would otherwise never gain.
 *
 * <p>The limit hides the current replica's maximum rate, which is therefore measured before each
 * period. Not thread-safe.
 */
final class CatchUpReserve {
  private static final long MEASUREMENT_NS = TimeUnit.SECONDS.toNanos(2);

  /** Periods grow while the saturation lasts, so that a short one does not limit a whole minute. */
  private static final long MIN_PERIOD_NS = TimeUnit.SECONDS.toNanos(8);

  private static final long MAX_PERIOD_NS = TimeUnit.SECONDS.toNanos(60);
  private static final int PERIOD_FACTOR = 3;

  /**
   * After a period, the limit first rises only this far, so that the backlog does not overshoot.
   */
  private static final double RELEASE_SHARE = 1.5;

  private static final long RELEASE_NS = TimeUnit.SECONDS.toNanos(1);

  private long measurementStartNs;
  private long periodEndNs;
  private long periodNs;

  /** The current replica's rate before the last period. */
  private double baselineRate;

  CatchUpReserve(long nowNs) {
    measurementStartNs = nowNs;
    periodEndNs = nowNs;
  }

  /** Returns the limit in transactions per second. */
  double computeCommitRate(long nowNs, ReplicaLimit current, ApplyProgress lagging) {
    if (periodEndNs - nowNs > 0 || !current.isLimiting()) {
      measurementStartNs = nowNs;
    } else if (nowNs - measurementStartNs >= MEASUREMENT_NS) {
      baselineRate = current.getProgress().getApplyRate();
      periodNs =
          nowNs - periodEndNs > periodNs
              ? MIN_PERIOD_NS
              : Math.min(MAX_PERIOD_NS, PERIOD_FACTOR * periodNs);
      periodEndNs = nowNs + periodNs;
      current.expectSaturation(periodEndNs + MEASUREMENT_NS);
    }
    // A slower replica would not catch up with the reserve either.
    boolean canGain = lagging.getApplyRate() > ReplicaLimit.CATCH_UP_SHARE * baselineRate;
    if (!canGain || periodNs == 0 || nowNs - periodEndNs >= RELEASE_NS) {
      return CommitThrottle.UNLIMITED;
    }
    double share = periodEndNs - nowNs > 0 ? ReplicaLimit.CATCH_UP_SHARE : RELEASE_SHARE;
    return share * Math.max(baselineRate, lagging.getApplyRate());
  }
}
