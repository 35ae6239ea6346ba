package io.tidemark.server.flow;

import java.util.concurrent.TimeUnit;

/** The commit rate that one replica can follow. Not thread-safe. */
final class ReplicaLimit {
  /** The share of the apply rate that writers get while a replica catches up. */
  static final double CATCH_UP_SHARE = 0.9;

  /** The backlog at which commits are limited to exactly the apply rate. */
  private static final double TARGET_BACKLOG_SECONDS = 0.4;

  /** Above this backlog, a replica gets a reserve until it is back at the target. */
  private static final double MAX_CURRENT_BACKLOG_SECONDS = 0.8;

  /** Above this backlog, a replica must not slow writes further if the current one fails. */
  private static final double MAX_SUCCESSOR_BACKLOG_SECONDS = 2;

  /** A stall or a burst may keep the backlog above the target for this long without a limit. */
  private static final long MAX_EXCESS_NS = TimeUnit.SECONDS.toNanos(3);

  private static final double MIN_SHARE = 0.25;

  /** Per sample without lag, so that a limit ends gradually. */
  private static final double RELEASE_FACTOR = 1.1;

  private static final double MAX_SHARE = 4;

  private final ApplyProgress progress;
  private double commitRate = CommitThrottle.UNLIMITED;
  private long lastOnTargetNs;
  private long expectedSaturationEndNs;
  private boolean isCatchingUp = true;
  private boolean isBehind = true;

  ReplicaLimit(ApplyProgress progress) {
    this.progress = progress;
    lastOnTargetNs = progress.getLastSampleTimeNs();
    expectedSaturationEndNs = lastOnTargetNs;
  }

  ApplyProgress getProgress() {
    return progress;
  }

  /** Returns the limit in transactions per second. */
  double getCommitRate() {
    return commitRate;
  }

  /** Returns whether the backlog has another cause than the shard's commit rate. */
  boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** Returns whether the commit rate is at this replica's maximum. */
  boolean isLimiting() {
    return commitRate < CommitThrottle.UNLIMITED && progress.isSaturated();
  }

  /** Makes any backlog until {@code endNs} start a limit, because it is not a burst. */
  void expectSaturation(long endNs) {
    expectedSaturationEndNs = endNs;
  }

  boolean isCurrent() {
    return !isCatchingUp && !isBehind;
  }

  /** Call it while this replica's limit does not apply. */
  void exemptLargeBacklog() {
    isCatchingUp |= progress.getBacklogSeconds() > MAX_SUCCESSOR_BACKLOG_SECONDS;
  }

  void addSample(long timeNs, long durablePosition, long visiblePosition) {
    progress.addSample(timeNs, durablePosition, visiblePosition);
    double backlogSeconds = progress.getBacklogSeconds();
    isBehind |= backlogSeconds > MAX_CURRENT_BACKLOG_SECONDS;
    if (progress.isStalled()) {
      // Slower writes would not end the stall.
      isCatchingUp |= progress.isBlocked();
      return;
    }
    if (progress.isBacklogKnown() && backlogSeconds <= TARGET_BACKLOG_SECONDS) {
      isCatchingUp = false;
      isBehind = false;
      lastOnTargetNs = timeNs;
    }
    if (progress.isSaturated() && (commitRate < CommitThrottle.UNLIMITED || needsLimit(timeNs))) {
      // Near the target, the square root halves the loop's gain, so that the rate stays smooth.
      double ratio = TARGET_BACKLOG_SECONDS / backlogSeconds;
      double share = Math.max(MIN_SHARE, Math.min(Math.sqrt(ratio), 1.25 * ratio));
      commitRate = progress.getApplyRate() * (isCatchingUp ? CATCH_UP_SHARE : share);
    } else if (!progress.isLagging()) {
      commitRate =
          commitRate > MAX_SHARE * progress.getApplyRate()
              ? CommitThrottle.UNLIMITED
              : commitRate * RELEASE_FACTOR;
    }
  }

  /** A backlog that soon ends by itself needs no limit, which would only queue the writers. */
  private boolean needsLimit(long timeNs) {
    return expectedSaturationEndNs - timeNs > 0
        || timeNs - lastOnTargetNs >= MAX_EXCESS_NS
        || progress.getBacklogSeconds()
            > (progress.isFallingBehind()
                ? MAX_CURRENT_BACKLOG_SECONDS
                : MAX_SUCCESSOR_BACKLOG_SECONDS);
  }
}
