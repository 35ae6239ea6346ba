package io.tidemark.it.injection;

import java.util.concurrent.TimeUnit;

/** A link's capacity, which connections share in the order of their transfers. Thread-safe. */
public final class BandwidthLimit {
  private long bytesPerSecond;
  private long idleTimeNs = System.nanoTime();

  /** Creates an idle link. */
  public BandwidthLimit(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public synchronized void setRate(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  /** Blocks until the link has carried {@code byteCount} more bytes. */
  void awaitTransfer(int byteCount) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserveTransfer(byteCount));
  }

  private synchronized long reserveTransfer(int byteCount) {
    long nowNs = System.nanoTime();
    long delayNs =
        Math.max(0, idleTimeNs - nowNs) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    idleTimeNs = nowNs + delayNs;
    return delayNs;
  }
}
