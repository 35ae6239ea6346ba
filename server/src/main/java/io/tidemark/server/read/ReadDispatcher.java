package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes one thread's requests through the read gates, the cache and the query scheduler. A read
 * waits until the cache reaches its position, and for {@code visible} only if the log cannot
 * complete the result of its query. A waiting request holds no thread and no MySQL connection.
 *
 * <p>Confined to the single thread of its executor, on which it also answers.
 */
public final class ReadDispatcher implements AutoCloseable {
  private static final long DEADLINE_CHECK_INTERVAL_MS = 20;

  /** The limits on the number of waiting reads already bound results up to this size. */
  private static final int MAX_UNCOUNTED_RESULT_BYTES = 1 << 10;

  /** A read that waits for its query. */
  private final class Miss implements QueryScheduler.Callback {
    /** Null once the read is answered. */
    GatedRequest.@Nullable Read read;

    QueryScheduler.@Nullable Registration registration;
    @Nullable List<RowSet> rows;
    @Nullable TidemarkException error;
    final QueryMode mode;
    final long queryDeadlineNs =
        reader.clockNs.getAsLong() + reader.settings.queryTimeout().toNanos();
    boolean isResultCounted;

    /** The definitions that have converted a value of the request. */
    List<TableSchema> appliedSchemas = List.of();

    /** Whether the load is that of {@link ShardReader#verifyAbsences}. */
    boolean isVerification;

    /** Whether the load is that of a {@link ReplayLoader}, which can end without an outcome. */
    boolean isReplayLoad;

    Miss(GatedRequest.Read read, QueryMode mode) {
      this.read = read;
      this.mode = mode;
    }

    void cancelQuery() {
      requireNonNull(registration).cancel();
      clear();
    }

    void clear() {
      read = null;
      registration = null;
    }

    /** Returns whether the outcome can be due to a conversion for another definition. */
    boolean mayHaveOtherSchema() {
      if (rows == null) {
        return !appliedSchemas.isEmpty() && !requireNonNull(error).isRetryable();
      }
      return !appliedSchemas.isEmpty()
          && !rows.stream().map(RowSet::schema).toList().containsAll(appliedSchemas);
    }

    /** Called only after the miss has left {@code loadedMisses}, which publishes {@code rows}. */
    void releaseRows() {
      if (rows != null && isResultCounted) {
        unsentResults.releaseObject(rows);
      }
      rows = null;
    }

    @Override
    public void onLoaded(@Nullable List<RowSet> loadedRows, @Nullable TidemarkException loadError) {
      long byteCount = loadedRows == null ? 0 : RowSet.countBytes(loadedRows);
      isResultCounted = byteCount > MAX_UNCOUNTED_RESULT_BYTES;
      if (loadedRows == null
          || !isResultCounted
          || unsentResults.tryRetainObject(loadedRows, byteCount)) {
        rows = loadedRows;
        error = loadError;
      } else {
        error = createUnsentResultsError();
      }
      loadedMisses.add(this);
      scheduleDrain();
    }
  }

  private final ShardReader reader;
  private final ScheduledExecutorService executor;
  private final FairLimit waitingBytes;
  private final MemoryAccount unsentResults;
  private final Watermark visible;
  private final ReadGate<GatedRequest> cacheGate = new ReadGate<>();
  private final ReadGate<GatedRequest> visibleGate = new ReadGate<>();
  private final List<ReadGate<GatedRequest>> gates = List.of(cacheGate, visibleGate);
  // Answered misses leave this queue lazily.
  private final Queue<Miss> pendingMisses = new ArrayDeque<>();
  private final Queue<Miss> loadedMisses = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final Runnable watermarkListener = this::checkGates;
  private boolean isDeadlineCheckScheduled;

  /** Creates a dispatcher whose unanswered requests count against {@code waitingBytes}. */
  public ReadDispatcher(
      ShardReader reader,
      ScheduledExecutorService executor,
      FairLimit waitingBytes,
      MemoryBudget memory) {
    this.reader = reader;
    this.executor = executor;
    this.waitingBytes = waitingBytes;
    unsentResults = memory.getAccount("query_results", reader.settings.maxWaitingBytes() / 2);
    visible = reader.watermarks.visible();
    visible.addListener(watermarkListener);
    reader.cache.addListener(watermarkListener);
  }

  public ShardReader getReader() {
    return reader;
  }

  /** Answers {@code request} now or later. */
  public void submitRequest(GatedRequest request) {
    if (!waitingBytes.tryAcquire(request.principal, request.estimateBytes())) {
      request.onFailure(
          TidemarkException.of(
              ErrorCode.OVERLOADED,
              "requests of API key '"
                  + request.principal
                  + "' exceed its share of max_waiting_bytes"));
      return;
    }
    request.submitTimeNs = reader.clockNs.getAsLong();
    long timeoutMs = Math.min(request.timeoutMs, reader.settings.maxWait().toMillis());
    request.deadlineNs = request.submitTimeNs + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    if (request instanceof GatedRequest.Read
        && request.getPosition() > reader.cache.getPosition()) {
      addWaiter(cacheGate, request);
    } else {
      serveRequest(request, visible.get());
    }
  }

  /** Fails the requests at a gate that match {@code condition}, such as a closed connection's. */
  public void failWaiting(Predicate<GatedRequest> condition, TidemarkException error) {
    for (ReadGate<GatedRequest> gate : gates) {
      gate.removeMatching(condition).forEach(request -> failRequest(request, error));
    }
  }

  /** Fails all unanswered requests and stops following the watermarks. */
  @Override
  public void close() {
    visible.removeListener(watermarkListener);
    reader.cache.removeListener(watermarkListener);
    failAll(createShutdownError());
  }

  static TidemarkException createShutdownError() {
    return TidemarkException.of(ErrorCode.UNAVAILABLE, "the server is shutting down");
  }

  private void addWaiter(ReadGate<GatedRequest> gate, GatedRequest request) {
    if (!reader.canReach(request.getPosition())) {
      // NOT_VISIBLE_YET would keep the client from trying the primary.
      failRequest(
          request,
          TidemarkException.of(
              ErrorCode.UNAVAILABLE,
              "this node has lost its shard's leader, and lacks position "
                  + request.getPosition()));
      return;
    }
    if (request.timeoutMs <= 0) {
      failRequest(request, createNotVisibleError(request));
      return;
    }
    gate.addWaiter(request);
    // A watermark may have advanced before its listener could see the request.
    checkGates();
    scheduleDeadlineCheck();
  }

  private void awaitVisible(GatedRequest request) {
    reader.watermarks.requestApply();
    addWaiter(visibleGate, request);
  }

  private void serveRequest(GatedRequest request, long visiblePosition) {
    if (request instanceof GatedRequest.Read read) {
      serveRead(read, visiblePosition);
    } else if (request.getPosition() > visiblePosition) {
      awaitVisible(request);
    } else {
      serveWait((GatedRequest.Wait) request, visiblePosition);
    }
  }

  private void serveWait(GatedRequest.Wait wait, long visiblePosition) {
    try {
      reader.quarantineGate.checkWait();
    } catch (TidemarkException e) {
      failRequest(wait, e);
      return;
    }
    releaseRequest(wait);
    wait.onVisible(visiblePosition);
  }

  private void serveRead(GatedRequest.Read read, long visiblePosition) {
    List<RowSet> rows;
    try {
      reader.checkServing();
      rows = reader.findCachedResults(read.getPosition(), read.requests);
      if (rows == null) {
        rows = resolveMiss(read, visiblePosition);
      }
    } catch (TidemarkException e) {
      failRequest(read, e);
      return;
    }
    if (rows != null) {
      verifyAndAnswer(read, rows);
    }
  }

  /**
   * Returns the rows if the normalized keys are cached; otherwise queries MySQL or waits for it.
   */
  private @Nullable List<RowSet> resolveMiss(GatedRequest.Read read, long visiblePosition) {
    List<ReadRequest> requests = new ArrayList<>(read.requests.size());
    List<TableSchema> appliedSchemas = new ArrayList<>(0);
    for (ReadRequest request : read.requests) {
      RowSet definition = reader.cache.findRows(request.table(), List.of(), read.getPosition());
      ReadRequest normalized = request;
      if (definition != null && !read.keepsValues) {
        normalized = KeyLists.normalizeRequest(definition.schema(), request);
        if (!normalized.equals(request)) {
          appliedSchemas.add(definition.schema());
        }
      }
      requests.add(normalized);
    }
    List<RowSet> rows =
        appliedSchemas.isEmpty() ? null : reader.findCachedResults(read.getPosition(), requests);
    if (rows != null && !rows.stream().map(RowSet::schema).toList().containsAll(appliedSchemas)) {
      rows = null;
    }
    if (rows == null) {
      startQuery(read, requests, appliedSchemas, visiblePosition);
    }
    return rows;
  }

  private void startQuery(
      GatedRequest.Read read,
      List<ReadRequest> requests,
      List<TableSchema> appliedSchemas,
      long visiblePosition) {
    boolean isLive = reader.planner.isLive(requests, read.getPosition());
    if (!isLive && tryStartReplayLoad(read, requests, appliedSchemas)) {
      return;
    }
    boolean mayOverlay =
        !read.isFallback
            && read.timeoutMs > 0
            && !reader.quarantineGate.hasMark(requests)
            && reader.planner.mayOverlay(requests);
    if (!mayOverlay && read.getPosition() > visiblePosition) {
      awaitVisible(read);
      return;
    }
    var mode = new QueryMode(mayOverlay, isLive, reader.quarantineGate.checkQuery(requests));
    Miss miss = new Miss(read, mode);
    miss.appliedSchemas = appliedSchemas;
    miss.registration =
        reader.scheduler.submitQuery(read.principal, requests, read.getPosition(), mode, miss);
    pendingMisses.add(miss);
    if (!read.isFallback && !read.needsQuery) {
      reader.recordMiss(ReadRequest.countKeys(requests));
    }
    scheduleDeadlineCheck();
  }

  private boolean tryStartReplayLoad(
      GatedRequest.Read read, List<ReadRequest> requests, List<TableSchema> appliedSchemas) {
    ReplayScheduler replays = reader.replays;
    if (replays == null
        || read.needsQuery
        || read.isFallback
        || reader.quarantineGate.hasMark(requests)) {
      return false;
    }
    Miss miss =
        new Miss(read, new QueryMode(false, false, reader.quarantineGate.checkQuery(requests)));
    miss.appliedSchemas = appliedSchemas;
    miss.isReplayLoad = true;
    miss.registration = replays.trySubmitRead(read.principal, requests, read.getPosition(), miss);
    if (miss.registration == null) {
      return false;
    }
    pendingMisses.add(miss);
    reader.recordMiss(ReadRequest.countKeys(requests));
    scheduleDeadlineCheck();
    return true;
  }

  /** Repeats a read without an overlay, because another one could be unresolved again. */
  private void startFallback(GatedRequest.Read read) {
    read.isFallback = true;
    reader.metrics.recordFallback();
    serveRead(read, visible.get());
  }

  private void answerMiss(Miss miss, GatedRequest.Read read) {
    if (miss.isReplayLoad) {
      if ((miss.rows == null && miss.error == null)
          || reader.quarantineGate.hasMark(read.requests)) {
        read.needsQuery = true;
        serveRead(read, visible.get());
        return;
      }
      reader.metrics.recordReplayLoad();
    }
    boolean isUnresolved = miss.error != null && miss.error.getCode() == ErrorCode.NOT_VISIBLE_YET;
    if (miss.mode.mayOverlay() && (isUnresolved || reader.quarantineGate.hasMark(read.requests))) {
      startFallback(read);
      return;
    }
    if (miss.mayHaveOtherSchema()) {
      read.keepsValues = true;
      serveRead(read, visible.get());
      return;
    }
    List<RowSet> rows = miss.rows;
    if (rows == null) {
      failRequest(read, requireNonNull(miss.error));
      return;
    }
    try {
      reader.checkServing();
      reader.quarantineGate.checkResults(read.requests, rows, miss.mode.releaseCount());
      reader.checkSize(read.requests, rows);
    } catch (TidemarkException e) {
      failRequest(read, e);
      return;
    }
    if (miss.isVerification) {
      answerRead(read, rows);
    } else {
      verifyAndAnswer(read, rows);
    }
  }

  private void verifyAndAnswer(GatedRequest.Read read, List<RowSet> rows) {
    if (!reader.hasUnverifiedAbsence(read.getPosition(), read.requests, rows)) {
      answerRead(read, rows);
      return;
    }
    try {
      startVerification(read, rows);
    } catch (TidemarkException e) {
      failRequest(read, e);
    } catch (RejectedExecutionException e) {
      failRequest(read, createShutdownError());
    }
  }

  private void startVerification(GatedRequest.Read read, List<RowSet> rows) {
    Miss miss =
        new Miss(
            read, new QueryMode(false, false, reader.quarantineGate.checkQuery(read.requests)));
    miss.isVerification = true;
    if (!unsentResults.tryRetainObject(rows, RowSet.countBytes(rows))) {
      throw createUnsentResultsError();
    }
    CompletableFuture<List<RowSet>> verification =
        reader.verifyAbsences(read.getPosition(), read.requests, rows);
    miss.registration =
        new QueryScheduler.Registration() {
          @Override
          public void cancel() {
            verification.cancel(false);
          }

          @Override
          public boolean isLoaded() {
            return true;
          }
        };
    pendingMisses.add(miss);
    scheduleDeadlineCheck();
    verification.whenComplete(
        (verifiedRows, failure) -> {
          unsentResults.releaseObject(rows);
          miss.onLoaded(
              verifiedRows, failure == null ? null : QueryScheduler.convertFailure(failure));
        });
  }

  private static TidemarkException createUnsentResultsError() {
    return TidemarkException.of(
        ErrorCode.OVERLOADED, "unsent query results exceed half of max_waiting_bytes");
  }

  private void answerRead(GatedRequest.Read read, List<RowSet> rows) {
    releaseRequest(read);
    if (ReadMetrics.drawSample()) {
      reader.metrics.recordLatency(reader.clockNs.getAsLong() - read.submitTimeNs);
    }
    read.onRows(rows);
  }

  private void failRequest(GatedRequest request, TidemarkException error) {
    releaseRequest(request);
    request.onFailure(error);
  }

  private void releaseRequest(GatedRequest request) {
    waitingBytes.release(request.principal, request.estimateBytes());
  }

  /** Runs on any thread. */
  private void checkGates() {
    if (cacheGate.getLowestPosition() <= reader.cache.getPosition()
        || visibleGate.getLowestPosition() <= visible.get()) {
      scheduleDrain();
    }
  }

  /** Runs on any thread. */
  private void scheduleDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      try {
        executor.execute(this::drainReadyRequests);
      } catch (RejectedExecutionException e) {
        // The executor has stopped, so close() has failed every request.
      }
    }
  }

  private void drainReadyRequests() {
    isDrainScheduled.set(false);
    cacheGate.releaseWaiters(
        reader.cache.getPosition(), request -> serveRequest(request, visible.get()));
    long visiblePosition = visible.get();
    visibleGate.releaseWaiters(visiblePosition, request -> serveRequest(request, visiblePosition));
    for (Miss miss = loadedMisses.poll(); miss != null; miss = loadedMisses.poll()) {
      if (miss.read != null) {
        answerMiss(miss, miss.read);
      }
      miss.clear();
      miss.releaseRows();
    }
    while (!pendingMisses.isEmpty() && pendingMisses.element().read == null) {
      pendingMisses.remove();
    }
  }

  private void scheduleDeadlineCheck() {
    if (!isDeadlineCheckScheduled) {
      isDeadlineCheckScheduled = true;
      executor.schedule(this::checkDeadlines, DEADLINE_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkDeadlines() {
    isDeadlineCheckScheduled = false;
    try {
      expireRequests();
    } finally {
      if (!cacheGate.isEmpty() || !visibleGate.isEmpty() || !pendingMisses.isEmpty()) {
        scheduleDeadlineCheck();
      }
    }
  }

  private void expireRequests() {
    drainReadyRequests();
    reader.scheduler.startBatches();
    try {
      reader.checkServing();
    } catch (TidemarkException e) {
      failAll(e);
    }
    long nowNs = reader.clockNs.getAsLong();
    expireMisses(nowNs);
    for (ReadGate<GatedRequest> gate : gates) {
      for (GatedRequest request : gate.removeExpired(nowNs)) {
        failRequest(request, createNotVisibleError(request));
      }
    }
  }

  /**
   * A read's own timeout applies, as at the gate, while it waits for a MySQL server that is behind.
   * An overlay is not lag: refusing the read would send its client to the primary.
   */
  private void expireMisses(long nowNs) {
    long visiblePosition = visible.get();
    for (int remainingCount = pendingMisses.size(); remainingCount > 0; remainingCount--) {
      Miss miss = pendingMisses.poll();
      GatedRequest.Read read = miss == null ? null : miss.read;
      if (miss == null || read == null) {
        continue;
      }
      boolean isQueryExpired = miss.queryDeadlineNs - nowNs <= 0;
      boolean isWaitExpired =
          read.deadlineNs - nowNs <= 0 && !requireNonNull(miss.registration).isLoaded();
      if ((isQueryExpired || isWaitExpired)
          && miss.mode.mayOverlay()
          && read.getPosition() > visiblePosition) {
        miss.cancelQuery();
        startFallback(read);
      } else if (isQueryExpired) {
        miss.cancelQuery();
        failRequest(
            read,
            TidemarkException.of(
                ErrorCode.OVERLOADED, "the query for uncached rows exceeded query_timeout"));
      } else {
        pendingMisses.add(miss);
      }
    }
  }

  private void failAll(TidemarkException error) {
    failWaiting(request -> true, error);
    for (Miss miss = pendingMisses.poll(); miss != null; miss = pendingMisses.poll()) {
      GatedRequest read = miss.read;
      if (read != null) {
        miss.cancelQuery();
        failRequest(read, error);
      }
    }
  }

  private TidemarkException createNotVisibleError(GatedRequest request) {
    return TidemarkException.of(
        ErrorCode.NOT_VISIBLE_YET,
        "position "
            + request.getPosition()
            + " did not become visible within the timeout; the visible position is "
            + visible.get());
  }
}
