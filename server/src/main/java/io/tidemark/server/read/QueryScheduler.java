package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.read.QueryQueue.Query;
import io.tidemark.server.read.QueryQueue.Selection;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers cache misses with a bounded number of concurrent queries, and offers their results to the
 * cache. Misses that arrive while all queries are busy share the next one, so the cost per row
 * falls as the load grows. Thread-safe; it starts no thread.
 */
public final class QueryScheduler {
  /** Receives a result or an error, exactly one of them, on any thread. It must not block. */
  public interface Callback {
    void onLoaded(@Nullable RowSet rows, @Nullable TidemarkException error);
  }

  /** A request that waits for a query. */
  public interface Registration {
    /** Withdraws the request. A callback that is already under way still runs. */
    void cancel();
  }

  private final RowCache cache;
  private final RowLoader loader;
  private final IntSupplier maxConcurrency;
  private final QueryQueue queue;
  private int runningCount;
  private long batchCount;

  /** Creates a scheduler that runs at most {@code maxConcurrency} loads at a time. */
  public QueryScheduler(
      RowCache cache, RowLoader loader, IntSupplier maxConcurrency, int maxQueuedKeys) {
    this.cache = cache;
    this.loader = loader;
    this.maxConcurrency = maxConcurrency;
    this.queue = new QueryQueue(maxQueuedKeys);
  }

  /**
   * Reads {@code keys} from one state at or after {@code minPosition}, which must be visible.
   *
   * @throws TidemarkException with {@code OVERLOADED} if the queue is full
   */
  public Registration submitQuery(
      Principal principal, TableName table, List<Key> keys, long minPosition, Callback callback) {
    Query query;
    synchronized (this) {
      query = queue.findOrAddQuery(principal, new Selection(table, keys), minPosition);
      if (query == null) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED,
            "uncached reads of API key '" + principal + "' exceed its share of max_queued_keys");
      }
      query.callbacks.add(callback);
    }
    startBatches();
    return () -> cancelCallback(query, callback);
  }

  synchronized long getQueuedKeyCount() {
    return queue.getKeyCount();
  }

  synchronized long getBatchCount() {
    return batchCount;
  }

  private synchronized void cancelCallback(Query query, Callback callback) {
    if (query.callbacks.remove(callback) && query.callbacks.isEmpty() && !query.isRunning) {
      queue.removeQuery(query);
    }
  }

  private void startBatches() {
    for (List<Query> batch = takeBatch(); batch != null; batch = takeBatch()) {
      startBatch(batch);
    }
  }

  private synchronized @Nullable List<Query> takeBatch() {
    if (!queue.hasQueuedQuery() || runningCount >= maxConcurrency.getAsInt()) {
      return null;
    }
    runningCount++;
    batchCount++;
    return queue.takeBatch(cache.getPosition());
  }

  private void startBatch(List<Query> batch) {
    Map<Key, Integer> indexesByKey = new LinkedHashMap<>();
    for (Query query : batch) {
      query.selection.keys().forEach(key -> indexesByKey.putIfAbsent(key, indexesByKey.size()));
    }
    CacheFill fill =
        cache.beginFill(batch.get(0).selection.table(), List.copyOf(indexesByKey.keySet()));
    loadRows(fill)
        .whenComplete(
            (rows, failure) -> {
              boolean isSameServer =
                  failure == null ? cache.completeFill(fill, rows) : cache.abandonFill(fill);
              if (!isSameServer || !isCoveredBy(batch, fill)) {
                failBatch(batch, createRestartError());
              } else if (failure != null) {
                failBatch(batch, convertFailure(failure));
              } else {
                for (Query query : batch) {
                  finishQuery(query, selectRows(rows, query.selection.keys(), indexesByKey), null);
                }
              }
              synchronized (this) {
                runningCount--;
              }
              startBatches();
            });
  }

  private CompletableFuture<RowSet> loadRows(CacheFill fill) {
    if (fill.startPosition == Watermark.VOID) {
      return CompletableFuture.failedFuture(createRestartError());
    }
    try {
      return loader.loadRows(fill.table, fill.keys, fill.startPosition, fill.schemaEpoch);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** A server that restarted while a query was queued can be behind a position it had shown. */
  private synchronized boolean isCoveredBy(List<Query> batch, CacheFill fill) {
    return batch.stream().allMatch(query -> query.minPosition <= fill.startPosition);
  }

  private void failBatch(List<Query> batch, TidemarkException error) {
    boolean mayConcernOneQuery =
        error.getCode() == ErrorCode.INVALID_REQUEST
            || error.getCode() == ErrorCode.REQUEST_TOO_LARGE;
    for (Query query : batch) {
      if (mayConcernOneQuery && batch.size() > 1) {
        retryAlone(query);
      } else {
        finishQuery(query, null, error);
      }
    }
  }

  private synchronized void retryAlone(Query query) {
    query.isIsolated = true;
    queue.enqueueQuery(query);
  }

  private void finishQuery(Query query, @Nullable RowSet rows, @Nullable TidemarkException error) {
    List<Callback> callbacks;
    synchronized (this) {
      queue.removeQuery(query);
      callbacks = new ArrayList<>(query.callbacks);
      query.callbacks.clear();
    }
    callbacks.forEach(callback -> callback.onLoaded(rows, error));
  }

  private static RowSet selectRows(RowSet all, List<Key> keys, Map<Key, Integer> indexesByKey) {
    @Nullable Row[] rows = new Row[keys.size()];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = all.rows()[requireNonNull(indexesByKey.get(keys.get(index)))];
    }
    return new RowSet(all.schema(), all.cachePolicy(), rows, all.position());
  }

  private static TidemarkException convertFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return cause instanceof TidemarkException error
        ? error
        : TidemarkException.of(ErrorCode.UNAVAILABLE, "the query failed: " + cause, cause);
  }

  private static TidemarkException createRestartError() {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE, "the copy lost its visible position during the read");
  }
}
