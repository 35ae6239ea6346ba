package io.tidemark.server.delivery;

import io.tidemark.server.security.Principal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes batches from the log on the replay threads, into a cache. Thread-safe, non-blocking. */
interface BatchLoader {
  /**
   * Returns the batch of {@code key}, whose first position must be released. A null result means
   * that the call must be repeated: the future of a stalled subscriber must not retain a large row.
   */
  CompletableFuture<@Nullable EncodedBatch> loadBatch(BatchKey key, Principal principal);

  /** Starts to load up to {@code maxBatchCount} batches, from {@code key} on. */
  void prefetchBatches(BatchKey key, long maxBatchCount, Principal principal);

  BatchCache getCache();
}
