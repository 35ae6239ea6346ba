package io.tidemark.server.stream;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces the batches of snapshots or replays, so that together they stay within one rate. See
 * journal/background-pacing.md. Thread-safe.
 */
public final class BatchPacer {
  /** Unused time that later batches can spend, so that a slow one does not lower the mean rate. */
  static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final double eventIntervalNs;
  private final int eventBytes;
  private final LongSupplier clockNs;
  private long lastStartTimeNs;

  /**
   * Creates a pacer for which events above {@code eventBytes} count in proportion to their size.
   */
  public BatchPacer(int eventsPerSecond, int eventBytes, LongSupplier clockNs) {
    this.eventIntervalNs = 1e9 / eventsPerSecond;
    this.eventBytes = eventBytes;
    this.clockNs = clockNs;
    this.lastStartTimeNs = clockNs.getAsLong() - BURST_NS;
  }

  /** Charges finished batches, and returns the delay until the next one may start. */
  public synchronized long reserveDelayNs(long eventCount, long byteCount) {
    long nowNs = clockNs.getAsLong();
    long costNs = (long) (Math.max(eventCount, byteCount / eventBytes) * eventIntervalNs);
    long delayNs = Math.max(-BURST_NS, lastStartTimeNs - nowNs) + costNs;
    lastStartTimeNs = nowNs + delayNs;
    return Math.max(0, delayNs);
  }
}
