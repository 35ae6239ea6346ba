package io.tidemark.client.internal.routing;

import io.tidemark.protocol.Token;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts and limits a client's unanswered requests to one shard. Thread-safe, except for its retry
 * budget and last result, which are confined to the client's event loop.
 */
public final class PendingRequests {
  private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
  private final int maxCount;
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong finishedCount = new AtomicLong();
  private @Nullable Token lastResultToken;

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

  void recordResultToken(Token token) {
    lastResultToken = token;
  }

  /** Returns by how many positions the last result follows {@code token} in its history, or 0. */
  long computeLag(@Nullable Token token) {
    Token result = lastResultToken;
    return token == null || result == null || token.historyId() != result.historyId()
        ? 0
        : Math.max(0, result.position() - token.position());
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
