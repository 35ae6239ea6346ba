package io.tidemark.server.snapshot;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the chunks of all of a node's snapshots, so that together they stay within one rate.
 * Thread-safe; the caller supplies the clock.
 */
final class ScanPacer {
  /** A chunk of wider rows counts as its size divided by this. */
  static final int ROW_BYTES = 320;

  /** Unused time that later chunks can spend, so that a slow query does not lower the mean rate. */
  static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final double rowIntervalNs;
  private long lastStartTimeNs;

  ScanPacer(int rowsPerSecond, long nowNs) {
    this.rowIntervalNs = 1e9 / rowsPerSecond;
    this.lastStartTimeNs = nowNs;
  }

  /** Charges a snapshot's previous chunk, and returns the delay until its next one may start. */
  synchronized long reserveDelayNs(int rowCount, long byteCount, long nowNs) {
    long costNs = (long) Math.ceil(Math.max(rowCount, byteCount / ROW_BYTES) * rowIntervalNs);
    long delayNs = Math.max(-BURST_NS, lastStartTimeNs - nowNs) + costNs;
    lastStartTimeNs = nowNs + delayNs;
    return Math.max(0, delayNs);
  }
}
