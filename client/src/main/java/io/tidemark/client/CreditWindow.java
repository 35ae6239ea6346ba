package io.tidemark.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many bytes of one shard's events a node may send. Polled bytes leave the window only
 * after the requests that were pending at that time, so asynchronous read-backs cannot accumulate.
 * The window holds a fixed duration of the consumer's own throughput, which bounds how long a
 * result queues behind events and how much a move discards. See journal/client-backpressure.md. It
 * reads no clock. Not thread-safe.
 */
final class CreditWindow {
  static final int MIN_BYTES = 128 << 10;

  /** About as many events, and so as many read-backs, as {@link #MIN_BYTES} with typical rows. */
  private static final int MIN_KEYS_ONLY_BYTES = 32 << 10;

  /** This many requests may stay unanswered, such as long waits, without delaying events. */
  static final int IGNORED_REQUEST_COUNT = 128;

  private static final long MIN_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  /** A window takes two round trips, for events and for reads, and needs more than that to grow. */
  private static final int DURATION_IN_ROUND_TRIPS = 4;

  private final PendingRequests requests;
  private final int minBytes;
  private final int maxBytes;
  private double recentBytes;
  private long lastDecayNs;
  private long releasedBytes;

  // The bytes up to barrierBytes are released once barrierRequestCount requests have finished.
  private long barrierBytes;
  private long barrierRequestCount;

  CreditWindow(SubscriptionRequest subscription, PendingRequests requests, long nowNs) {
    lastDecayNs = nowNs;
    minBytes = subscription.isKeysOnly() ? MIN_KEYS_ONLY_BYTES : MIN_BYTES;
    maxBytes = subscription.getBufferBytes();
    recentBytes = minBytes;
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
  void decaySize(long nowNs, long roundTripNs) {
    double durationNs =
        Math.max(MIN_DURATION_NS, Math.min(MAX_DURATION_NS, DURATION_IN_ROUND_TRIPS * roundTripNs));
    recentBytes = Math.max(minBytes, recentBytes * Math.exp((lastDecayNs - nowNs) / durationNs));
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
