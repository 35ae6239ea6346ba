package io.tidemark.client.internal.routing;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts and limits a client's unanswered requests to one shard. Thread-safe, except for its retry
 * budget, which is confined to the client's event loop.
 */
public final class PendingRequests {
  private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
  private final int maxCount;
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong finishedCount = new AtomicLong();

  public PendingRequests(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Counts one more request, or returns false if {@code maxCount} are pending. */
  boolean tryStartRequest() {
    long count;
    do {
      count = startedCount.get();
      if (count - finishedCount.get() >= maxCount) {
        return false;
      }
    } while (!startedCount.compareAndSet(count, count + 1));
    return true;
  }

  RetryBudget getRetryBudget() {
    return retryBudget;
  }

  void finishRequest() {
    finishedCount.incrementAndGet();
  }

  public long getStartedCount() {
    return startedCount.get();
  }

  public long getFinishedCount() {
    return finishedCount.get();
  }
}
