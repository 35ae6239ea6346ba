package io.tidemark.server.limit;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A token bucket that holds 100 ms of permits, and that one request may overdraw. Thread-safe. */
public final class RateLimiter {
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final double permitIntervalNs;
  private final LongSupplier clockNs;
  private long refilledAtNs;

  public RateLimiter(int permitsPerSecond, LongSupplier clockNs) {
    this.permitIntervalNs = 1e9 / permitsPerSecond;
    this.clockNs = clockNs;
    this.refilledAtNs = clockNs.getAsLong();
  }

  /** Charges further permits for a request that was just admitted. */
  public synchronized void addDebt(long permitCount) {
    refilledAtNs += (long) (permitCount * permitIntervalNs);
  }

  public synchronized boolean tryAcquire(int permitCount) {
    long nowNs = clockNs.getAsLong();
    long debtNs = Math.max(0, refilledAtNs - nowNs);
    if (debtNs > BURST_NS) {
      return false;
    }
    refilledAtNs = nowNs + debtNs + (long) (permitCount * permitIntervalNs);
    return true;
  }
}
