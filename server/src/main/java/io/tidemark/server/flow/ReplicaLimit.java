package io.tidemark.server.flow;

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

  private static final double MIN_SHARE = 0.25;

  /** Per sample without lag, so that a limit ends gradually. */
  private static final double RELEASE_FACTOR = 1.1;

  private static final double MAX_SHARE = 4;

  private final ApplyProgress progress;
  private double commitRate = CommitThrottle.UNLIMITED;
  private boolean isCatchingUp = true;
  private boolean isBehind = true;

  ReplicaLimit(ApplyProgress progress) {
    this.progress = progress;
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

  boolean isCurrent() {
    return !isCatchingUp && !isBehind;
  }

  /** Call it while the other replica is current. */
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
    }
    if (progress.isSaturated()) {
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
}
