package io.tidemark.server.read;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.CacheFill;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.read.QueryQueue.Query;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers cache misses with a bounded number of concurrent queries, and offers their results to the
 * cache. Misses that arrive while all queries are busy share the next one, so the cost per row
 * falls as the load grows. Thread-safe; it starts no thread.
 */
public final class QueryScheduler {
  /** Receives a result or an error, exactly one of them, on any thread. It must not block. */
  public interface Callback {
    void onLoaded(@Nullable List<RowSet> rows, @Nullable TidemarkException error);
  }

  /** A request that waits for a query. */
  public interface Registration {
    /** Withdraws the request. If its query has started, the callback still runs. */
    void cancel();
  }

  /**
   * Beyond this many running queries, further ones start at least {@link #MIN_START_INTERVAL_NS}
   * apart. Slow queries still get every connection, and fast ones get larger batches instead. See
   * journal/row-cache.md.
   */
  private static final int UNPACED_CONCURRENCY = 2;

  private static final long MIN_START_INTERVAL_NS = 1_000_000;

  private final RowCache cache;
  private final LongSupplier clockNs;
  private final RowLoader loader;
  private final IntSupplier maxConcurrency;
  private final QueryQueue queue;
  private int runningCount;
  private long batchCount;
  private long lastStartTimeNs;

  /** Creates a scheduler that runs at most {@code maxConcurrency} loads at a time. */
  public QueryScheduler(
      RowCache cache,
      RowLoader loader,
      IntSupplier maxConcurrency,
      int maxQueuedKeys,
      LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.cache = cache;
    this.loader = loader;
    this.maxConcurrency = maxConcurrency;
    this.queue = new QueryQueue(maxQueuedKeys);
  }

  /**
   * Reads {@code requests} from one state at or after {@code minPosition}, which must be visible.
   *
   * @throws TidemarkException with {@code OVERLOADED} if the queue is full
   */
  public Registration submitQuery(
      Principal principal, List<ReadRequest> requests, long minPosition, Callback callback) {
    int concurrency = maxConcurrency.getAsInt();
    Query query;
    boolean canStartBatch;
    synchronized (this) {
      query = queue.findOrAddQuery(principal, requests, minPosition, concurrency);
      if (query == null) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED,
            "uncached reads of API key '"
                + principal
                + "' exceed what query_concurrency and max_queued_keys allow");
      }
      query.callbacks.add(callback);
      canStartBatch = canStartBatch();
    }
    if (canStartBatch) {
      startBatches();
    }
    return () -> cancelCallback(query, callback);
  }

  synchronized long getQueuedKeyCount() {
    return queue.getKeyCount();
  }

  synchronized long getBatchCount() {
    return batchCount;
  }

  private synchronized void cancelCallback(Query query, Callback callback) {
    if (!query.isRunning) {
      query.callbacks.remove(callback);
    }
  }

  private boolean canStartBatch() {
    return runningCount < maxConcurrency.getAsInt()
        && (runningCount < UNPACED_CONCURRENCY
            || clockNs.getAsLong() - lastStartTimeNs >= MIN_START_INTERVAL_NS);
  }

  /** Starts the queries that may run now. Call it periodically while a request waits. */
  void startBatches() {
    for (List<Query> batch = takeBatch(); batch != null; batch = takeBatch()) {
      try {
        startBatch(batch);
      } catch (RuntimeException | Error e) {
        abortBatch(batch, e);
        releaseSlot();
      }
    }
  }

  private synchronized @Nullable List<Query> takeBatch() {
    while (queue.hasQueuedQuery() && canStartBatch()) {
      List<Query> batch = queue.takeBatch(cache.getQueryStartPosition());
      if (!batch.isEmpty()) {
        runningCount++;
        batchCount++;
        lastStartTimeNs = clockNs.getAsLong();
        return batch;
      }
    }
    return null;
  }

  private void startBatch(List<Query> batch) {
    MergedRequests merged =
        new MergedRequests(batch.stream().flatMap(query -> query.requests.stream()).toList());
    List<CacheFill> fills = merged.getRequests().stream().map(this::beginFill).toList();
    loadRows(merged.getRequests(), fills.get(0))
        .whenComplete(
            (rows, failure) -> {
              try {
                completeBatch(batch, merged, fills, rows, failure);
              } catch (RuntimeException | Error e) {
                abortBatch(batch, e);
              }
              releaseSlot();
              startBatches();
            });
  }

  private CacheFill beginFill(ReadRequest request) {
    return cache.beginFill(request.table(), request.isWhere() ? List.of() : request.keys());
  }

  /** The load has started from the position of the first fill, which is the lowest. */
  private void completeFills(List<ReadRequest> requests, List<CacheFill> fills, List<RowSet> rows) {
    long lowerBound = fills.get(0).startPosition;
    for (int index = 0; index < fills.size(); index++) {
      ReadRequest request = requests.get(index);
      if (request.isWhere()) {
        cache.completeWhereFill(
            fills.get(index), request.keys().get(0), rows.get(index), lowerBound);
      } else {
        cache.completeFill(fills.get(index), rows.get(index), lowerBound);
      }
    }
  }

  private void completeBatch(
      List<Query> batch,
      MergedRequests merged,
      List<CacheFill> fills,
      List<RowSet> rows,
      @Nullable Throwable failure) {
    boolean isSameServer = cache.abandonFill(fills.get(0));
    if (!isSameServer || !isCoveredBy(batch, fills.get(0))) {
      failBatch(batch, createRestartError());
    } else if (failure != null) {
      failBatch(batch, convertFailure(failure));
    } else {
      completeFills(merged.getRequests(), fills, rows);
      List<List<RowSet>> results = new ArrayList<>(batch.size());
      for (Query query : batch) {
        results.add(
            query.requests.stream().map(request -> merged.selectRows(rows, request)).toList());
      }
      removeQueries(batch);
      for (int index = 0; index < batch.size(); index++) {
        runCallbacks(batch.get(index), results.get(index), null);
      }
    }
  }

  private void abortBatch(List<Query> batch, Throwable failure) {
    TaskGuard.reportFailure(failure);
    failBatch(batch, convertFailure(failure));
  }

  private synchronized void releaseSlot() {
    runningCount--;
  }

  private static void runCallbacks(
      Query query, @Nullable List<RowSet> rows, @Nullable TidemarkException error) {
    TaskGuard.forEachGuarded(query.callbacks, callback -> callback.onLoaded(rows, error));
  }

  private CompletableFuture<List<RowSet>> loadRows(List<ReadRequest> requests, CacheFill fill) {
    if (fill.startPosition == Watermark.VOID) {
      return CompletableFuture.failedFuture(createRestartError());
    }
    try {
      return loader.loadRows(requests, fill.startPosition, fill.schemaEpoch);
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
            || error.getCode() == ErrorCode.KEY_MISMATCH
            || error.getCode() == ErrorCode.REQUEST_TOO_LARGE;
    if (mayConcernOneQuery && batch.size() > 1) {
      batch.forEach(this::retryAlone);
      return;
    }
    removeQueries(batch);
    for (Query query : batch) {
      runCallbacks(query, null, error);
    }
  }

  private synchronized void retryAlone(Query query) {
    query.isIsolated = true;
    queue.enqueueQuery(query);
  }

  /** Afterwards nothing changes the queries' callbacks, so they can be read without the lock. */
  private synchronized void removeQueries(List<Query> batch) {
    batch.forEach(queue::removeQuery);
  }

  private static TidemarkException convertFailure(Throwable failure) {
    Throwable cause = TidemarkException.unwrapFailure(failure);
    return cause instanceof TidemarkException error
        ? error
        : TidemarkException.of(ErrorCode.UNAVAILABLE, "the query failed: " + cause, cause);
  }

  private static TidemarkException createRestartError() {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE, "the copy lost its visible position during the read");
  }
}
