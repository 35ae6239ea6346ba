package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits one shard's retries after {@code OVERLOADED}, so that refusals stay a small part of the
 * servers' work. A success earns a fraction of a retry, and a successful retry also earns itself
 * back, so a backlog drains at a growing rate once the overload has ended. It reads no clock. Not
 * thread-safe.
 */
final class RetryBudget {
  private static final double MAX_RETRY_COUNT = 256;
  private static final double RETRIES_PER_SUCCESS = 0.04;

  /** The rate without any success, at which the client finds out that the overload has ended. */
  private static final double MIN_RETRIES_PER_NS = 50.0 / SECONDS.toNanos(1);

  private double retryCount = MAX_RETRY_COUNT;
  private long lastRefillNs;

  RetryBudget(long nowNs) {
    lastRefillNs = nowNs;
  }

  /** Returns whether a retry may start, and if so counts it. */
  boolean tryStartRetry(long nowNs) {
    addRetries((nowNs - lastRefillNs) * MIN_RETRIES_PER_NS);
    lastRefillNs = nowNs;
    if (retryCount < 1) {
      return false;
    }
    retryCount--;
    return true;
  }

  void recordSuccess(boolean isRetry) {
    addRetries(RETRIES_PER_SUCCESS + (isRetry ? 1 : 0));
  }

  private void addRetries(double count) {
    retryCount = Math.min(MAX_RETRY_COUNT, retryCount + count);
  }
}
