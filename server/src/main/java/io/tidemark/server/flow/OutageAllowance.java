package io.tidemark.server.flow;

import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Lets writers keep their usual rate while a node is lost, although the only replica is too slow
 * for it. A limit would only move the backlog to the writers, and no failover is possible without
 * the third node. See journal/decisions/starved-commits.md. Not thread-safe.
 */
final class OutageAllowance {
  /** The allowed rate falls to zero between half of this backlog and all of it. */
  static final double MAX_BACKLOG_SECONDS = 30;

  /** The time that a node has to catch up after its return. */
  private static final long MAX_RETURN_NS = TimeUnit.MINUTES.toNanos(5);

  private static final double MEAN_PERIOD_SECONDS = 10;

  /** Writers exceed their usual rate after a failover, until their queues are empty. */
  private static final double USUAL_RATE_FACTOR = 2;

  /**
   * The moving average of the transactions per second while a replica kept up, before any outage.
   */
  private double usualRate;

  private long lastSampleNs;
  private long lastPosition = -1;
  private long lastAbsenceNs;
  private boolean isOutage;

  /**
   * Takes one sample.
   *
   * @param replicas those of the {@code peerCount} peers that apply the log
   */
  void addSample(
      long nowNs, long durablePosition, int peerCount, Collection<ReplicaLimit> replicas) {
    if (replicas.size() < peerCount) {
      lastAbsenceNs = nowNs;
      isOutage = true;
    } else if (nowNs - lastAbsenceNs > MAX_RETURN_NS
        || replicas.stream().noneMatch(ReplicaLimit::isCatchingUp)) {
      isOutage = false;
    }
    if (!isOutage
        && lastPosition >= 0
        && replicas.stream().anyMatch(replica -> replica.isCurrent() && !replica.isLimiting())) {
      double seconds = (nowNs - lastSampleNs) / 1e9;
      usualRate =
          (usualRate * MEAN_PERIOD_SECONDS + (double) (durablePosition - lastPosition))
              / (MEAN_PERIOD_SECONDS + seconds);
    }
    lastSampleNs = nowNs;
    lastPosition = durablePosition;
  }

  /** Returns the transactions per second to allow in any case, which are 0 without an outage. */
  double getCommitRate(double backlogSeconds) {
    double share = Math.min(1, 2 * (1 - backlogSeconds / MAX_BACKLOG_SECONDS));
    return isOutage && share > 0 ? USUAL_RATE_FACTOR * usualRate * share : 0;
  }
}
