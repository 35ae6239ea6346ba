package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes one thread's requests through the read gate, the cache and, on a miss, the query scheduler.
 * A waiting request holds no thread and no MySQL connection.
 *
 * <p>Confined to the single thread of its executor, on which it also answers.
 */
public final class ReadDispatcher implements AutoCloseable {
  private static final long DEADLINE_CHECK_INTERVAL_MS = 20;

  /** A read that waits for its query. */
  private final class Miss implements QueryScheduler.Callback {
    /** Null once the read is answered. */
    GatedRequest.@Nullable Read read;

    QueryScheduler.@Nullable Registration registration;
    @Nullable RowSet rows;
    @Nullable TidemarkException error;

    Miss(GatedRequest.Read read) {
      this.read = read;
    }

    void clear() {
      read = null;
      registration = null;
    }

    /** Called only after the miss has left {@code loadedMisses}, which publishes {@code rows}. */
    void releaseRows() {
      if (rows != null) {
        resultBudget.release(rows);
        rows = null;
      }
    }

    @Override
    public void onLoaded(@Nullable RowSet loadedRows, @Nullable TidemarkException loadError) {
      if (loadedRows == null || resultBudget.tryRetain(loadedRows)) {
        rows = loadedRows;
        error = loadError;
      } else {
        error =
            TidemarkException.of(
                ErrorCode.OVERLOADED, "unsent query results exceed half of max_waiting_bytes");
      }
      loadedMisses.add(this);
      scheduleDrain();
    }
  }

  private final ShardReader reader;
  private final ScheduledExecutorService executor;
  private final FairLimit waitingBytes;
  private final ResultBudget resultBudget;
  private final ReadGate<GatedRequest> gate = new ReadGate<>();
  // In deadline order, because every miss has the same timeout. Answered ones leave lazily.
  private final Queue<Miss> pendingMisses = new ArrayDeque<>();
  private final Queue<Miss> loadedMisses = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final Runnable visibilityListener = this::checkGate;
  private volatile long lowestAwaitedPosition = Long.MAX_VALUE;
  private boolean isDeadlineCheckScheduled;

  /** Creates a dispatcher whose unanswered requests count against {@code waitingBytes}. */
  public ReadDispatcher(
      ShardReader reader, ScheduledExecutorService executor, FairLimit waitingBytes) {
    this.reader = reader;
    this.executor = executor;
    this.waitingBytes = waitingBytes;
    resultBudget = new ResultBudget(reader.settings.maxWaitingBytes() / 2);
    reader.visible.addListener(visibilityListener);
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
    long visiblePosition = reader.visible.get();
    if (request.getPosition() <= visiblePosition) {
      serveRequest(request, visiblePosition);
    } else if (request.timeoutMs <= 0) {
      failRequest(request, createNotVisibleError(request));
    } else {
      long timeoutMs = Math.min(request.timeoutMs, reader.settings.maxWait().toMillis());
      request.deadlineNs = request.submitTimeNs + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
      gate.addWaiter(request);
      if (request.getPosition() < lowestAwaitedPosition) {
        publishLowestAwaitedPosition();
      }
      scheduleDeadlineCheck();
    }
  }

  /** Fails the requests at the gate that match {@code condition}, such as a closed connection's. */
  public void failWaiting(Predicate<GatedRequest> condition, TidemarkException error) {
    gate.removeMatching(condition).forEach(request -> failRequest(request, error));
  }

  /** Fails all unanswered requests and stops following the watermark. */
  @Override
  public void close() {
    reader.visible.removeListener(visibilityListener);
    failAll(createShutdownError());
  }

  static TidemarkException createShutdownError() {
    return TidemarkException.of(ErrorCode.UNAVAILABLE, "the server is shutting down");
  }

  private void serveRequest(GatedRequest request, long visiblePosition) {
    if (request instanceof GatedRequest.Read read) {
      serveRead(read);
    } else {
      releaseRequest(request);
      ((GatedRequest.Wait) request).onVisible(visiblePosition);
    }
  }

  private void serveRead(GatedRequest.Read read) {
    RowSet rows;
    try {
      reader.checkServing();
      rows = reader.findCachedRows(read.getPosition(), read.table, read.keys);
      if (rows == null) {
        rows = resolveMiss(read);
      }
    } catch (TidemarkException e) {
      failRequest(read, e);
      return;
    }
    if (rows != null) {
      answerRead(read, rows);
    }
  }

  /** Returns the rows if the normalized keys are cached; otherwise submits a query. */
  private @Nullable RowSet resolveMiss(GatedRequest.Read read) {
    RowSet definition = reader.cache.findRows(read.table, List.of(), read.getPosition());
    List<Key> keys =
        definition == null ? read.keys : KeyLists.normalizeKeys(definition.schema(), read.keys);
    RowSet rows =
        keys.equals(read.keys) ? null : reader.findCachedRows(read.getPosition(), read.table, keys);
    if (rows == null) {
      Miss miss = new Miss(read);
      miss.registration =
          reader.scheduler.submitQuery(read.principal, read.table, keys, read.getPosition(), miss);
      read.deadlineNs = reader.clockNs.getAsLong() + reader.settings.queryTimeout().toNanos();
      pendingMisses.add(miss);
      reader.recordMiss(keys.size());
      scheduleDeadlineCheck();
    }
    return rows;
  }

  private void answerMiss(Miss miss, GatedRequest.Read read) {
    RowSet rows = miss.rows;
    if (rows == null) {
      failRequest(read, requireNonNull(miss.error));
      return;
    }
    try {
      reader.checkServing();
      rows.checkSize(reader.settings.maxResultBytes());
    } catch (TidemarkException e) {
      failRequest(read, e);
      return;
    }
    answerRead(read, rows);
  }

  private void answerRead(GatedRequest.Read read, RowSet rows) {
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

  /** Checks the gate again, because the watermark may have advanced before the position was set. */
  private void publishLowestAwaitedPosition() {
    lowestAwaitedPosition = gate.getLowestPosition();
    checkGate();
  }

  /** Runs on any thread. */
  private void checkGate() {
    if (lowestAwaitedPosition <= reader.visible.get()) {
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
    long visiblePosition = reader.visible.get();
    gate.releaseVisible(visiblePosition, request -> serveRequest(request, visiblePosition));
    publishLowestAwaitedPosition();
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
    drainReadyRequests();
    try {
      reader.checkServing();
    } catch (TidemarkException e) {
      failAll(e);
    }
    long nowNs = reader.clockNs.getAsLong();
    for (GatedRequest request : gate.removeExpired(nowNs)) {
      failRequest(request, createNotVisibleError(request));
    }
    failOldestMisses(
        read -> read.deadlineNs - nowNs <= 0,
        TidemarkException.of(
            ErrorCode.UNAVAILABLE, "the query for uncached rows exceeded query_timeout"));
    if (!gate.isEmpty() || !pendingMisses.isEmpty()) {
      scheduleDeadlineCheck();
    }
  }

  private void failAll(TidemarkException error) {
    failWaiting(request -> true, error);
    failOldestMisses(read -> true, error);
  }

  private void failOldestMisses(Predicate<GatedRequest> condition, TidemarkException error) {
    for (Miss miss = pendingMisses.peek(); miss != null; miss = pendingMisses.peek()) {
      GatedRequest read = miss.read;
      if (read != null && !condition.test(read)) {
        return;
      }
      pendingMisses.remove();
      if (read != null) {
        requireNonNull(miss.registration).cancel();
        miss.clear();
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
            + reader.visible.get());
  }
}
