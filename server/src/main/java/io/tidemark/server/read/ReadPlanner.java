package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.delivery.EventSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cache miss waits for MySQL's applier or overlays the log on its query, and runs
 * the overlays of batches. See journal/decisions/change-overlay.md. Thread-safe; no method blocks.
 */
final class ReadPlanner {
  /** Up to this many positions, the cache brings a result up to date by itself. */
  private static final int MAX_DIRECT_FILL_LAG = 512;

  private final RowCache cache;
  private final @Nullable ChangeOverlay overlay;
  private final @Nullable RowPrefetcher prefetcher;
  private final AtomicLong overlayCount = new AtomicLong();

  /** Creates a planner; {@code overlay} is null on a gateway, whose nodes run it. */
  ReadPlanner(
      RowCache cache,
      @Nullable ChangeOverlay overlay,
      long maxPrefetchBytes,
      LongSupplier clockNs) {
    this.cache = cache;
    this.overlay = overlay;
    prefetcher =
        overlay == null ? null : overlay.createPrefetcher(cache, maxPrefetchBytes, clockNs);
  }

  /** Returns false if an overlay of {@code requests} is known to leave them unresolved. */
  boolean mayOverlay(List<ReadRequest> requests) {
    long startPosition = cache.getQueryStartPosition();
    for (ReadRequest request : requests) {
      if (overlay == null
          || overlay
              .getChanges()
              .hasUnknownChanges(request.table(), startPosition, Long.MAX_VALUE)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false for the reads of a replay, and for the read-backs of a large transaction. */
  boolean isLive(List<ReadRequest> requests, long position) {
    return cache.getPosition() - position <= EventSource.MAX_LIVE_LAG
        && (overlay == null
            || !overlay.getChanges().isLargeTransaction(requests.get(0).table(), position));
  }

  /** Prefetches the rows that follow a missed read-back of a large transaction. */
  void prefetchRows(QueryBatch batch) {
    if (prefetcher != null && !batch.mode.isLive()) {
      QueryQueue.Query query = batch.queries.get(0);
      prefetcher.recordMiss(
          requireNonNull(batch.getResults().get(query.requests.get(0))), query.minPosition);
    }
  }

  /** Offers the rows of a batch whose reads need no overlay to the cache. */
  void fillCache(QueryBatch batch) {
    if (batch.mode.mayOverlay()
        && cache.getPosition() - batch.getStartPosition() > MAX_DIRECT_FILL_LAG) {
      overlayBatch(batch);
    } else {
      batch.fillCache(batch.getResults());
    }
  }

  /** Brings a batch's results to a position that covers its reads, and offers them to the cache. */
  CompletableFuture<Map<ReadRequest, QueryResult>> overlayBatch(QueryBatch batch) {
    overlayCount.incrementAndGet();
    return requireNonNull(overlay)
        .advanceResults(List.copyOf(batch.getResults().values()), batch.maxJoinPosition)
        .thenApply(
            results -> {
              Map<ReadRequest, QueryResult> resultsByRequest =
                  results.stream()
                      .collect(Collectors.toMap(QueryResult::request, result -> result));
              batch.fillCache(resultsByRequest);
              return resultsByRequest;
            });
  }

  long getOverlayCount() {
    return overlayCount.get();
  }

  long getPrefetchedRowCount() {
    return prefetcher == null ? 0 : prefetcher.getRowCount();
  }
}
