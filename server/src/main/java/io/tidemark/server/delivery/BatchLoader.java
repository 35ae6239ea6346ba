package io.tidemark.server.delivery;

import io.tidemark.server.security.Principal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes batches from the log on the replay threads, into a cache. Thread-safe, non-blocking. */
interface BatchLoader {
  /**
   * Returns the batch of {@code key}, whose first position must be released. A null result means
   * that the call must be repeated: the future of a stalled subscriber must not retain a large row.
   * So must a call whose result is not {@link EncodedBatch#isCompleteFor complete for} {@code
   * filter}.
   */
  CompletableFuture<@Nullable EncodedBatch> loadBatch(
      BatchKey key, Principal principal, EventFilter filter);

  /** Starts to load up to {@code maxBatchCount} batches, from {@code key} on. */
  void prefetchBatches(BatchKey key, long maxBatchCount, Principal principal, EventFilter filter);

  BatchCache getCache();
}
