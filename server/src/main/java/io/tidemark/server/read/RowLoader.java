package io.tidemark.server.read;

import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads rows that the cache lacks: from MySQL on a node, from a node on a gateway. Thread-safe. */
public interface RowLoader {
  /**
   * Reads one result per request, all from one committed state at or after {@code minPosition},
   * without blocking. The future fails with a {@code TidemarkException}.
   *
   * @param schemaEpoch changes after each DDL up to {@code minPosition}; a table description may be
   *     reused only within one epoch
   */
  CompletableFuture<List<RowSet>> loadRows(
      List<ReadRequest> requests, long minPosition, long schemaEpoch);
}
