package io.tidemark.server.limit;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A token bucket that holds 100 ms of permits, and that one request may overdraw. It either rejects
 * or delays what exceeds the rate. Thread-safe.
 */
public final class RateLimiter {
  static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final double permitIntervalNs;
  private final LongSupplier clockNs;
  private long refilledAtNs;

  public RateLimiter(long permitsPerSecond, LongSupplier clockNs) {
    this.permitIntervalNs = 1e9 / permitsPerSecond;
    this.clockNs = clockNs;
    this.refilledAtNs = clockNs.getAsLong();
  }

  /** Charges further permits for a request that was just admitted. */
  public synchronized void addDebt(long permitCount) {
    refilledAtNs += (long) (permitCount * permitIntervalNs);
  }

  /** Charges {@code permitCount} permits, or returns false if the bucket is overdrawn. */
  public boolean tryAcquire(int permitCount) {
    return tryAcquire(permitCount, 0);
  }

  /** Charges {@code permitCount} permits, unless the debt already exceeds {@code maxDebtNs}. */
  public synchronized boolean tryAcquire(int permitCount, long maxDebtNs) {
    if (reserveDelayNs(0) > maxDebtNs) {
      return false;
    }
    addDebt(permitCount);
    return true;
  }

  /** Charges {@code permitCount} permits, and returns how long the bucket is then overdrawn. */
  public synchronized long reserveDelayNs(long permitCount) {
    long nowNs = clockNs.getAsLong();
    refilledAtNs = nowNs + Math.max(0, refilledAtNs - nowNs);
    addDebt(permitCount);
    return Math.max(0, refilledAtNs - nowNs - BURST_NS);
  }
}
