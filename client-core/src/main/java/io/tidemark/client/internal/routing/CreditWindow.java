package io.tidemark.client.internal.routing;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many bytes of one shard's events a node may send. Polled bytes leave the window only
 * after the requests that were pending at that time, so asynchronous read-backs cannot accumulate.
 * The window holds a fixed duration of the consumer's own throughput, which bounds how long a
 * result queues behind events and how much a move discards. See
 * journal/decisions/client-backpressure.md. It reads no clock. Not thread-safe.
 */
public final class CreditWindow {
  static final int MIN_BYTES = 256 << 10;

  /** Events without rows are smaller, so the same bytes would cause many more read-backs. */
  private static final int KEYS_ONLY_DIVISOR = 4;

  /** This many requests may stay unanswered, such as long waits, without delaying events. */
  public static final int IGNORED_REQUEST_COUNT = 128;

  /** Long enough that a live stream does not wait for credit after a stall. */
  private static final double DURATION_NS = (double) TimeUnit.SECONDS.toNanos(3);

  private final PendingRequests requests;
  private final int maxBytes;
  private double recentBytes = MIN_BYTES;
  private long lastDecayNs;
  private long releasedBytes;

  // The bytes up to barrierBytes are released once barrierRequestCount requests have finished.
  private long barrierBytes;
  private long barrierRequestCount;

  CreditWindow(StreamOptions options, PendingRequests requests, long nowNs) {
    lastDecayNs = nowNs;
    maxBytes = Math.max(1, options.bufferBytes() / (options.keysOnly() ? KEYS_ONLY_DIVISOR : 1));
    this.requests = requests;
  }

  long getSizeBytes() {
    return Math.min(maxBytes, (long) recentBytes);
  }

  /** Returns the total bytes that the stream may receive, given the total that was polled. */
  long updateLimitBytes(long polledBytes) {
    if (tryReleaseBarrier()) {
      barrierBytes = polledBytes;
      barrierRequestCount = requests.getStartedCount() - IGNORED_REQUEST_COUNT;
      tryReleaseBarrier();
    }
    return releasedBytes + getSizeBytes();
  }

  /** Applies exponential decay, which makes the size a moving average of the throughput. */
  void decaySize(long nowNs) {
    recentBytes = Math.max(MIN_BYTES, recentBytes * Math.exp((lastDecayNs - nowNs) / DURATION_NS));
    lastDecayNs = nowNs;
  }

  private boolean tryReleaseBarrier() {
    if (requests.getFinishedCount() < barrierRequestCount) {
      return false;
    }
    recentBytes += barrierBytes - releasedBytes;
    releasedBytes = barrierBytes;
    return true;
  }
}
