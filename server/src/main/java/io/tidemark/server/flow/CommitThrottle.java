package io.tidemark.server.flow;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces a primary's group commits at a rate that can change while one of them waits. Thread-safe.
 */
public final class CommitThrottle {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** Unused permits of this period are kept, so that uneven arrivals still reach the rate. */
  private static final double BURST_SECONDS = 0.1;

  private static final double MAX_DELAY_SECONDS = 2;

  private final LongSupplier clockNs;
  private double commitRate = UNLIMITED;
  private boolean isEnabled;
  private double permitCount;
  private long refillTimeNs;
  private double totalDelaySeconds;

  public CommitThrottle(LongSupplier clockNs) {
    this.clockNs = clockNs;
    refillTimeNs = clockNs.getAsLong();
  }

  /** A throttle starts disabled, and then delays nothing. */
  public synchronized void setEnabled(boolean isEnabled) {
    refillPermits();
    this.isEnabled = isEnabled;
  }

  /** Returns how long the next group must still wait at the current rate. */
  public synchronized Duration getDelay() {
    refillPermits();
    return permitCount >= 0
        ? Duration.ZERO
        : Duration.ofNanos((long) (-permitCount / commitRate * TimeUnit.SECONDS.toNanos(1)));
  }

  /** Charges a group's transactions, which delays the next group. */
  public synchronized void recordGroup(int transactionCount, Duration delay) {
    refillPermits();
    permitCount -= transactionCount;
    totalDelaySeconds += delay.toNanos() / 1e9;
  }

  /** Sets the limit to a positive number of transactions per second, or {@link #UNLIMITED}. */
  synchronized void setCommitRate(double commitRate) {
    refillPermits();
    this.commitRate = commitRate;
  }

  /** Returns the limit that is in effect. */
  synchronized double getCommitRate() {
    return isEnabled ? commitRate : UNLIMITED;
  }

  synchronized double getTotalDelaySeconds() {
    return totalDelaySeconds;
  }

  private void refillPermits() {
    long nowNs = clockNs.getAsLong();
    if (getCommitRate() == UNLIMITED) {
      permitCount = 0;
    } else {
      permitCount = Math.max(permitCount, -MAX_DELAY_SECONDS * commitRate);
      permitCount += (nowNs - refillTimeNs) / 1e9 * commitRate;
      permitCount = Math.min(permitCount, BURST_SECONDS * commitRate);
    }
    refillTimeNs = nowNs;
  }
}
