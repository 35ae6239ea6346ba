package io.tidemark.server.read;

import io.tidemark.protocol.row.TableName;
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
   * @param schemaEpoch changes after each DDL up to {@code minPosition}; see {@link
   *     DescriptionCache}
   */
  CompletableFuture<List<RowSet>> loadRows(
      List<ReadRequest> requests, long minPosition, long schemaEpoch);

  /**
   * Returns an upper bound of the positions of DDL that loads have seen ahead of the cache. It can
   * decrease once the cache has that DDL, so call it before reading the cache's.
   */
  default long getLastDdlPosition() {
    return 0;
  }

  /**
   * Returns true if it is known, without reading the log, that no DDL after {@code position} and
   * through {@code lastPosition} has converted one of {@code keyColumns}.
   */
  default boolean hasStableKeys(
      TableName table, List<String> keyColumns, long position, long lastPosition) {
    return true;
  }

  /**
   * Returns {@code results} or newer ones, without blocking. The future fails with {@code
   * KEY_MISMATCH} if a row may be absent, or another one, because DDL after {@code position} and
   * through {@code lastPosition} has converted its key. The caller may cancel it.
   */
  default CompletableFuture<List<RowSet>> verifyAbsences(
      List<ReadRequest> requests, List<RowSet> results, long position, long lastPosition) {
    return CompletableFuture.completedFuture(results);
  }
}
