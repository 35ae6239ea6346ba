package io.tidemark.server.read;

import static io.tidemark.server.config.Quantities.checkPositive;

import java.time.Duration;

/**
 * The limits of the read path. Immutable.
 *
 * @param cacheBytes the heap that the row cache may use
 * @param maxKeysPerRead the most keys in one read
 * @param maxResultBytes the largest result of more than one row
 * @param maxWaitingBytes the heap that one listener's unanswered reads and waits may use
 * @param maxWait the longest wait for visibility; longer timeouts are reduced to it
 * @param queryConcurrency the most concurrent queries on a replica's MySQL
 * @param maxQueuedKeys the most keys that wait for a query
 * @param queryTimeout how long a cache miss may wait for its query
 * @param primaryQueryConcurrency the most concurrent queries on a primary's MySQL
 * @param primaryKeysPerSecond the most keys that a primary reads per second; an uncached key counts
 *     as 10
 */
public record ReadSettings(
    long cacheBytes,
    int maxKeysPerRead,
    long maxResultBytes,
    long maxWaitingBytes,
    Duration maxWait,
    int queryConcurrency,
    int maxQueuedKeys,
    Duration queryTimeout,
    int primaryQueryConcurrency,
    int primaryKeysPerSecond) {
  /** The defaults. The memory limits are fractions of the maximum heap. */
  public static final ReadSettings DEFAULTS =
      new ReadSettings(
          Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8),
          10_000,
          16 << 20,
          Runtime.getRuntime().maxMemory() / 8,
          Duration.ofSeconds(60),
          Math.max(4, Math.min(12, Runtime.getRuntime().availableProcessors() / 2)),
          131_072,
          Duration.ofSeconds(3),
          1,
          200_000);

  /** Rejects a value that is not positive with {@link IllegalArgumentException}. */
  public ReadSettings {
    checkPositive("cache_bytes", cacheBytes);
    checkPositive("max_keys_per_read", maxKeysPerRead);
    checkPositive("max_result_bytes", maxResultBytes);
    checkPositive("max_waiting_bytes", maxWaitingBytes);
    checkPositive("max_wait", maxWait.toMillis());
    checkPositive("query_concurrency", queryConcurrency);
    checkPositive("max_queued_keys", maxQueuedKeys);
    checkPositive("query_timeout", queryTimeout.toMillis());
    checkPositive("primary_query_concurrency", primaryQueryConcurrency);
    checkPositive("primary_keys_per_second", primaryKeysPerSecond);
    if (maxQueuedKeys < maxKeysPerRead) {
      throw new IllegalArgumentException("max_queued_keys must be at least max_keys_per_read");
    }
  }

  /** Returns these settings with another {@code cacheBytes}. */
  public ReadSettings withCacheBytes(long value) {
    return new ReadSettings(
        value,
        maxKeysPerRead,
        maxResultBytes,
        maxWaitingBytes,
        maxWait,
        queryConcurrency,
        maxQueuedKeys,
        queryTimeout,
        primaryQueryConcurrency,
        primaryKeysPerSecond);
  }
}
