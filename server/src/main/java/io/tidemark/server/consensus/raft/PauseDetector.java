package io.tidemark.server.consensus.raft;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Detects that this node did not run, as in a garbage collection or while its machine had no CPU.
 * The silence of its peers during that time is no evidence of their failure. Thread-safe.
 */
final class PauseDetector {
  private final long electionTimeoutNs;
  private final LongSupplier clockNs;
  private volatile long lastTickNs;
  private volatile long graceEndNs;

  PauseDetector(Duration electionTimeout, LongSupplier clockNs) {
    this.electionTimeoutNs = electionTimeout.toNanos();
    this.clockNs = clockNs;
    lastTickNs = clockNs.getAsLong();
    graceEndNs = lastTickNs;
  }

  /** Returns the interval at which one thread must call {@link #recordTick}. */
  Duration getTickInterval() {
    return Duration.ofNanos(electionTimeoutNs / 10);
  }

  void recordTick() {
    long nowNs = clockNs.getAsLong();
    if (isTickOverdue(nowNs)) {
      graceEndNs = nowNs + electionTimeoutNs / 4;
    }
    lastTickNs = nowNs;
  }

  /** Returns true from a pause until the peers have had time to respond after it. */
  boolean hasPausedRecently() {
    long nowNs = clockNs.getAsLong();
    // After a pause, the caller can run before the next tick.
    return isTickOverdue(nowNs) || nowNs - graceEndNs < 0;
  }

  private boolean isTickOverdue(long nowNs) {
    return nowNs - lastTickNs > electionTimeoutNs / 2;
  }
}
