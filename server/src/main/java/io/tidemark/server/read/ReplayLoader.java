package io.tidemark.server.read;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the cache misses of replaying consumers without the query queue: from the log on a node,
 * and from a node on a gateway. Thread-safe; no method blocks.
 */
interface ReplayLoader {
  /** Returns false if {@code read} needs a query. It is called once, before {@link #loadBatch}. */
  boolean tryPrepareRead(ReplayRead read);

  /** Completes each of {@code reads}, and then the result. */
  CompletableFuture<?> loadBatch(List<ReplayRead> reads);
}
