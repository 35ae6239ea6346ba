package io.tidemark.server.read;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.read.QueryQueue.Query;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers cache misses with a bounded number of concurrent queries, and offers their results to the
 * cache. Misses that arrive while all queries are busy share the next one, so the cost per row
 * falls as the load grows. Live reads go first. Thread-safe; it starts no thread.
 */
final class QueryScheduler {
  /**
   * Receives a result or an error, exactly one of them, on any thread. It must not block. With
   * {@link QueryMode#mayOverlay}, {@code NOT_VISIBLE_YET} means that the result is unresolved.
   */
  interface Callback {
    void onLoaded(@Nullable List<RowSet> rows, @Nullable TidemarkException error);
  }

  /** A request that waits for a query. */
  interface Registration {
    /** Withdraws the request. If its query has started, the callback still runs. */
    void cancel();

    /** Returns whether the request no longer waits for MySQL. */
    boolean isLoaded();
  }

  /**
   * Beyond this many running queries, further ones start at least {@link #MIN_START_INTERVAL_NS}
   * apart. Slow queries still get every connection, and fast ones get larger batches instead. See
   * journal/decisions/row-cache.md.
   */
  private static final int UNPACED_CONCURRENCY = 2;

  private static final long MIN_START_INTERVAL_NS = 1_000_000;

  /** After this many live batches in a row, replaying consumers get one. */
  private static final int MAX_CONSECUTIVE_LIVE_BATCHES = 8;

  /** The queued and running queries of one priority. */
  private final class PriorityLevel {
    final QueryQueue queue;
    int runningCount;
    long lastStartTimeNs;

    PriorityLevel(int maxQueuedKeys) {
      queue = new QueryQueue(maxQueuedKeys);
    }

    boolean isReady() {
      return queue.hasQueuedQuery()
          && (runningCount < UNPACED_CONCURRENCY
              || clockNs.getAsLong() - lastStartTimeNs >= MIN_START_INTERVAL_NS);
    }
  }

  private final RowCache cache;
  private final ReadPlanner planner;
  private final LongSupplier clockNs;
  private final RowLoader loader;
  private final IntSupplier maxConcurrency;
  private final PriorityLevel live;
  private final PriorityLevel replay;
  private int consecutiveLiveCount;
  private long batchCount;

  /** Creates a scheduler that runs at most {@code maxConcurrency} loads at a time. */
  QueryScheduler(
      RowCache cache,
      ReadPlanner planner,
      RowLoader loader,
      IntSupplier maxConcurrency,
      int maxQueuedKeys,
      LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.cache = cache;
    this.planner = planner;
    this.loader = loader;
    this.maxConcurrency = maxConcurrency;
    live = new PriorityLevel(maxQueuedKeys);
    replay = new PriorityLevel(maxQueuedKeys);
  }

  /**
   * Reads {@code requests} from one state at or after {@code minPosition}, which the cache must
   * have reached. Without {@link QueryMode#mayOverlay} it must be visible too.
   *
   * @throws TidemarkException with {@code OVERLOADED} if the queue is full
   */
  Registration submitQuery(
      Principal principal,
      List<ReadRequest> requests,
      long minPosition,
      QueryMode mode,
      Callback callback) {
    Query query;
    boolean canStartBatch;
    synchronized (this) {
      query = getLevel(mode).queue.findOrAddQuery(principal, requests, minPosition, mode);
      if (query == null) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED,
            "uncached reads of API key '" + principal + "' exceed its share of max_queued_keys");
      }
      query.callbacks.add(callback);
      canStartBatch = selectLevel() != null;
    }
    if (canStartBatch) {
      startBatches();
    }
    return new Registration() {
      @Override
      public void cancel() {
        cancelCallback(query, callback);
      }

      @Override
      public boolean isLoaded() {
        return query.isLoaded;
      }
    };
  }

  synchronized long getQueuedKeyCount() {
    return live.queue.getKeyCount() + replay.queue.getKeyCount();
  }

  synchronized long getBatchCount() {
    return batchCount;
  }

  /** Starts the queries that may run now. Call it periodically while a request waits. */
  void startBatches() {
    for (QueryBatch batch = takeBatch(); batch != null; batch = takeBatch()) {
      startBatch(batch);
    }
  }

  private PriorityLevel getLevel(QueryMode mode) {
    return mode.isLive() ? live : replay;
  }

  private synchronized void cancelCallback(Query query, Callback callback) {
    if (!query.isRunning) {
      query.callbacks.remove(callback);
    }
  }

  /** Returns the level whose batch may start now. Replays leave half of the connections free. */
  private @Nullable PriorityLevel selectLevel() {
    int concurrency = maxConcurrency.getAsInt();
    if (live.runningCount + replay.runningCount >= concurrency) {
      return null;
    }
    boolean isReplayReady = replay.runningCount < Math.max(1, concurrency / 2) && replay.isReady();
    boolean isReplayStarved =
        replay.runningCount == 0 && consecutiveLiveCount >= MAX_CONSECUTIVE_LIVE_BATCHES;
    if (live.isReady() && !(isReplayReady && isReplayStarved)) {
      return live;
    }
    return isReplayReady ? replay : null;
  }

  private synchronized @Nullable QueryBatch takeBatch() {
    for (PriorityLevel level = selectLevel(); level != null; level = selectLevel()) {
      List<Query> queries = level.queue.takeBatch();
      if (!queries.isEmpty()) {
        QueryBatch batch = new QueryBatch(queries, cache);
        queries.forEach(query -> query.maxJoinPosition = batch.maxJoinPosition);
        level.runningCount++;
        level.lastStartTimeNs = clockNs.getAsLong();
        consecutiveLiveCount =
            batch.mode.isLive() && replay.queue.hasQueuedQuery() ? consecutiveLiveCount + 1 : 0;
        batchCount++;
        return batch;
      }
    }
    return null;
  }

  private void startBatch(QueryBatch batch) {
    CompletableFuture<List<RowSet>> load = loadRows(batch);
    // The caller's loop continues after a load that is already done; recursion would be unbounded.
    boolean isAsynchronous = !load.isDone();
    load.whenComplete(
        (rows, failure) -> {
          runOrAbort(batch, () -> completeLoad(batch, rows, failure));
          releaseSlot(batch.mode);
          if (isAsynchronous) {
            startBatches();
          }
        });
  }

  private CompletableFuture<List<RowSet>> loadRows(QueryBatch batch) {
    try {
      return batch.loadRows(loader);
    } catch (TidemarkException | RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    } catch (RuntimeException | Error e) {
      TaskGuard.reportFailure(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private void completeLoad(QueryBatch batch, List<RowSet> rows, @Nullable Throwable failure) {
    if (!batch.isSameServer()) {
      failBatch(batch, createRestartError());
      return;
    }
    if (failure != null) {
      failBatch(batch, convertFailure(failure));
      return;
    }
    batch.addLoadedRows(rows);
    planner.prefetchRows(batch);
    if (!needsOverlay(batch)) {
      planner.fillCache(batch);
      if (tryRemoveAnswered(batch)) {
        answerBatch(batch, batch.getResults());
        return;
      }
    }
    planner
        .overlayBatch(batch)
        .whenComplete(
            (results, overlayFailure) ->
                runOrAbort(batch, () -> completeOverlay(batch, results, overlayFailure)));
  }

  private void completeOverlay(
      QueryBatch batch, Map<ReadRequest, QueryResult> results, @Nullable Throwable failure) {
    if (failure != null) {
      throw new IllegalStateException("the overlay failed", failure);
    }
    if (batch.isSameServer()) {
      removeQueries(batch);
      answerBatch(batch, results);
    } else {
      failBatch(batch, createRestartError());
    }
  }

  private static boolean needsOverlay(QueryBatch batch) {
    return batch.mode.mayOverlay()
        && batch.queries.stream().anyMatch(query -> !batch.isAnswered(query));
  }

  /** Returns false if a read has joined meanwhile whose position needs an overlay. */
  private synchronized boolean tryRemoveAnswered(QueryBatch batch) {
    if (needsOverlay(batch)) {
      return false;
    }
    removeQueries(batch);
    return true;
  }

  private static void answerBatch(QueryBatch batch, Map<ReadRequest, QueryResult> results) {
    TaskGuard.forEachGuarded(
        batch.queries,
        query -> {
          List<RowSet> rows = batch.findRows(query, results);
          runCallbacks(query, rows, rows == null ? createUncoveredError(batch) : null);
        });
  }

  private void runOrAbort(QueryBatch batch, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      TaskGuard.reportFailure(e);
      failBatch(batch, convertFailure(e));
    }
  }

  private synchronized void releaseSlot(QueryMode mode) {
    getLevel(mode).runningCount--;
  }

  private static void runCallbacks(
      Query query, @Nullable List<RowSet> rows, @Nullable TidemarkException error) {
    TaskGuard.forEachGuarded(query.callbacks, callback -> callback.onLoaded(rows, error));
  }

  private void failBatch(QueryBatch batch, TidemarkException error) {
    boolean mayConcernOneQuery =
        error.getCode() == ErrorCode.INVALID_REQUEST
            || error.getCode() == ErrorCode.KEY_MISMATCH
            || error.getCode() == ErrorCode.REQUEST_TOO_LARGE;
    if (mayConcernOneQuery && batch.queries.size() > 1) {
      batch.queries.forEach(this::retryInIsolation);
      return;
    }
    removeQueries(batch);
    for (Query query : batch.queries) {
      // An error in an earlier state, such as a missing table, says nothing about the token's.
      boolean isCovered = query.minPosition <= batch.getStartPosition();
      runCallbacks(query, null, isCovered ? error : createUncoveredError(batch));
    }
  }

  private synchronized void retryInIsolation(Query query) {
    query.isIsolated = true;
    getLevel(query.getMode()).queue.enqueueQuery(query);
  }

  /** Afterwards nothing changes the queries' callbacks, so they can be read without the lock. */
  private synchronized void removeQueries(QueryBatch batch) {
    batch.queries.forEach(getLevel(batch.mode).queue::removeQuery);
  }

  static TidemarkException convertFailure(Throwable failure) {
    Throwable cause = TidemarkException.unwrapFailure(failure);
    return cause instanceof TidemarkException error
        ? error
        : TidemarkException.of(ErrorCode.UNAVAILABLE, "the query failed: " + cause, cause);
  }

  /** A server that restarted while a query was queued can be behind a position it had shown. */
  private static TidemarkException createUncoveredError(QueryBatch batch) {
    return batch.mode.mayOverlay()
        ? TidemarkException.of(ErrorCode.NOT_VISIBLE_YET, "the log does not determine the result")
        : createRestartError();
  }

  private static TidemarkException createRestartError() {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE, "the copy lost its visible position during the read");
  }
}
