package io.tidemark.server.stream;

import static io.tidemark.server.config.Quantities.checkPositive;

/**
 * The limits of event delivery on one node. Immutable and thread-safe.
 *
 * @param tailBytes memory for the most recent transactions, decoded and encoded
 * @param replayCacheBytes memory for batches that subscribers behind the tail share
 * @param replayThreads threads that decode the log for subscribers behind the tail
 * @param prefetchEventsPerSecond the rate at which they decode ahead of the subscribers, while
 *     there are several
 */
public record StreamSettings(
    long tailBytes, long replayCacheBytes, int replayThreads, int prefetchEventsPerSecond) {
  private static final long DEFAULT_CACHE_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 20);

  /** 32 MiB or 5% of the heap per cache, and one replay thread per two cores, at most four. */
  public static final StreamSettings DEFAULTS =
      new StreamSettings(
          DEFAULT_CACHE_BYTES,
          DEFAULT_CACHE_BYTES,
          Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)),
          1_200_000);

  /** Rejects values that are not positive with {@link IllegalArgumentException}. */
  public StreamSettings {
    checkPositive("tail_bytes", tailBytes);
    checkPositive("replay_cache_bytes", replayCacheBytes);
    checkPositive("replay_threads", replayThreads);
    checkPositive("prefetch_events_per_second", prefetchEventsPerSecond);
  }
}
