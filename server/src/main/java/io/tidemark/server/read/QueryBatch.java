package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.CacheFill;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.read.QueryQueue.Query;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Queries of one mode that share a load, and their results. Nothing changes it after {@link
 * #addLoadedRows}, so it is thread-safe from then on.
 */
final class QueryBatch {
  final List<Query> queries;
  final QueryMode mode;

  /** The highest position that a read can have when it joins a running query. */
  final long maxJoinPosition;

  private final RowCache cache;
  private final CacheFill start;
  private final Map<ReadRequest, QueryResult> results = new LinkedHashMap<>();
  private final Set<ReadRequest> missedRequests = new LinkedHashSet<>();
  private MergedRequests merged = new MergedRequests(List.of());
  private List<CacheFill> fills = List.of();
  private List<RowSet> loadedRows = List.of();

  /** Notes the copy's state, which must precede the load. */
  QueryBatch(List<Query> queries, RowCache cache) {
    this.queries = queries;
    this.cache = cache;
    mode = queries.get(0).getMode();
    start = cache.beginFill(queries.get(0).requests.get(0).table(), List.of());
    maxJoinPosition = mode.mayOverlay() ? cache.getPosition() : start.startPosition;
  }

  /** Returns a lower bound of the loaded state. */
  long getStartPosition() {
    return start.startPosition;
  }

  /** Returns false if the load may have run on a restarted server with an older state. */
  boolean isSameServer() {
    return start.startPosition != Watermark.UNKNOWN && cache.abandonFill(start);
  }

  /** Loads the requests, except for cached ones that an overlay can combine with the others. */
  CompletableFuture<List<RowSet>> loadRows(RowLoader loader) {
    for (Query query : queries) {
      for (ReadRequest request : query.requests) {
        RowSet cachedRows =
            mode.mayOverlay() ? ShardReader.findCachedRows(cache, request, 0) : null;
        if (cachedRows == null) {
          missedRequests.add(request);
        } else {
          results.put(request, QueryResult.ofExactState(request, cachedRows));
        }
      }
    }
    if (missedRequests.isEmpty() || !isSameServer()) {
      return CompletableFuture.completedFuture(List.of());
    }
    merged = new MergedRequests(List.copyOf(missedRequests));
    fills =
        merged.getRequests().stream()
            .map(
                request ->
                    cache.beginFill(
                        request.table(),
                        request.isWhere() ? List.of() : request.keys(),
                        mode.isLive()))
            .toList();
    return loader.loadRows(merged.getRequests(), start.startPosition, start.schemaEpoch);
  }

  void addLoadedRows(List<RowSet> rows) {
    loadedRows = rows;
    queries.forEach(query -> query.isLoaded = true);
    for (ReadRequest request : missedRequests) {
      results.put(
          request, new QueryResult(request, merged.selectRows(rows, request), start.startPosition));
    }
  }

  /** Returns the cached or loaded result of each request. */
  Map<ReadRequest, QueryResult> getResults() {
    return Collections.unmodifiableMap(results);
  }

  /**
   * Returns the rows of {@code query} from one state at or after its position, or null if neither
   * {@code latestResults}, which are {@link #getResults} or their overlay, nor the load has one.
   */
  @Nullable List<RowSet> findRows(Query query, Map<ReadRequest, QueryResult> latestResults) {
    boolean isLoadSufficient = isLoadSufficient(query);
    Map<ReadRequest, QueryResult> source = isLoadSufficient ? results : latestResults;
    List<QueryResult> parts = new ArrayList<>(query.requests.size());
    List<RowSet> rows = new ArrayList<>(query.requests.size());
    for (ReadRequest request : query.requests) {
      QueryResult part = requireNonNull(source.get(request));
      parts.add(part);
      rows.add(part.rows());
    }
    return isLoadSufficient || QueryResult.isOneState(parts, query.minPosition) ? rows : null;
  }

  /** Returns whether {@code query} needs no overlay. */
  boolean isAnswered(Query query) {
    return isLoadSufficient(query) || findRows(query, results) != null;
  }

  private boolean isLoadSufficient(Query query) {
    return query.minPosition <= start.startPosition
        && (missedRequests.size() == results.size() || missedRequests.containsAll(query.requests));
  }

  /** Offers the loaded rows to the cache, in their overlaid form where that is complete. */
  void fillCache(Map<ReadRequest, QueryResult> latestResults) {
    for (int index = 0; index < fills.size(); index++) {
      ReadRequest request = merged.getRequests().get(index);
      if (request.isWhere()) {
        QueryResult result = requireNonNull(latestResults.get(request));
        cache.completeWhereFill(
            fills.get(index), request.keys().get(0), result.rows(), result.lowerBound());
      } else {
        QueryResult result =
            mergeResults(
                new QueryResult(request, loadedRows.get(index), start.startPosition),
                latestResults);
        cache.completeFill(fills.get(index), result.rows(), result.lowerBound());
      }
    }
  }

  /** Returns the overlaid rows of a merged request, or {@code loaded} if any part has none. */
  private QueryResult mergeResults(
      QueryResult loaded, Map<ReadRequest, QueryResult> latestResults) {
    QueryShape shape = QueryShape.of(loaded.request());
    Map<Key, @Nullable Row> rowsByKey = new HashMap<>();
    long position = 0;
    for (ReadRequest request : missedRequests) {
      if (QueryShape.of(request).equals(shape)) {
        QueryResult part = requireNonNull(latestResults.get(request));
        if (part.lowerBound() == loaded.lowerBound()) {
          return loaded;
        }
        position = part.lowerBound();
        for (int index = 0; index < request.keys().size(); index++) {
          rowsByKey.put(request.keys().get(index), part.rows().rows()[index]);
        }
      }
    }
    @Nullable Row[] rows = new Row[loaded.request().keys().size()];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = rowsByKey.get(loaded.request().keys().get(index));
    }
    return QueryResult.ofExactState(
        loaded.request(),
        new RowSet(loaded.rows().schema(), loaded.rows().cachePolicy(), rows, position));
  }
}
