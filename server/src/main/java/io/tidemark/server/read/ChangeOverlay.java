package io.tidemark.server.read;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.ChangeIndex;
import io.tidemark.server.change.ChangeWindow;
import io.tidemark.server.change.ChangeWindowLoader;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.change.IndexDefinition;
import io.tidemark.server.change.UnresolvedException;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.watermark.VisibilityObserver;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings query results to a later position by applying the log to them, so that a read need not
 * wait for MySQL's applier. journal/decisions/change-overlay.md has the rules. Thread-safe; it
 * starts no thread, and no method blocks.
 */
public final class ChangeOverlay implements VisibilityObserver {
  /** Bounds the rows that are resolved on the calling thread, which can be an event loop. */
  private static final int MAX_INLINE_ROW_COUNT = 1_024;

  private static final int OVERHEAD_BYTES_PER_ROW = 64;

  /** The results of one call. Each of its steps changes other elements. */
  private final class Task {
    final long epoch = changes.getEpoch();
    final QueryResult[] results;
    final long position;
    final CompletableFuture<List<QueryResult>> future = new CompletableFuture<>();
    final AtomicLong addedBytes = new AtomicLong();
    final AtomicInteger openStepCount = new AtomicInteger(1);

    Task(List<QueryResult> results, long position) {
      this.results = results.toArray(new QueryResult[0]);
      this.position = position;
    }

    void startSteps() {
      try {
        groupResults().forEach(this::startStep);
      } finally {
        finishStep();
      }
    }

    void finishStep() {
      if (openStepCount.decrementAndGet() == 0) {
        future.complete(List.of(results));
      }
    }

    private Map<IndexDefinition, List<Integer>> groupResults() {
      Map<IndexDefinition, List<Integer>> groups = new LinkedHashMap<>(4);
      for (int index = 0; index < results.length; index++) {
        IndexDefinition definition =
            results[index].lowerBound() < position ? findDefinition(results[index]) : null;
        if (definition != null) {
          groups.computeIfAbsent(definition, key -> new ArrayList<>()).add(index);
        }
      }
      return groups;
    }

    private void startStep(IndexDefinition definition, List<Integer> indexes) {
      List<QueryResult> group = indexes.stream().map(index -> results[index]).toList();
      long lowerBound = group.stream().mapToLong(QueryResult::lowerBound).min().orElseThrow();
      if (group.stream().mapToLong(result -> result.rows().getRowCount()).sum()
              <= MAX_INLINE_ROW_COUNT
          && tryResolve(indexes, () -> windows.tryOpenWindow(definition, lowerBound, position))) {
        return;
      }
      if (tryReserveMemory(group, future)) {
        openStepCount.incrementAndGet();
        tableExecutor.submitTask(
            definition.schema().getTable(),
            () -> {
              try {
                tryResolve(indexes, () -> windows.openWindow(definition, lowerBound, position));
              } finally {
                finishStep();
              }
            });
      }
    }

    /** Replaces the results that the log determines. Returns false if there was no window. */
    private boolean tryResolve(List<Integer> indexes, WindowSupplier supplier) {
      ChangeWindow window;
      try {
        window = supplier.openWindow();
      } catch (UnresolvedException e) {
        return true;
      }
      if (window == null) {
        return false;
      }
      for (int index : indexes) {
        try {
          QueryResult resolved = resolveResult(results[index], window, position);
          if (epoch == changes.getEpoch() && tryReserveGrowth(results[index], resolved)) {
            results[index] = resolved;
          }
        } catch (UnresolvedException e) {
          // The result keeps its bounds, from which the caller sees that.
        }
      }
      return true;
    }

    /** The logged rows can be far larger than those that the query's size limit has counted. */
    private boolean tryReserveGrowth(QueryResult original, QueryResult resolved) {
      return addedBytes.getAndAdd(resolved.rows().countBytes() - original.rows().countBytes())
          <= maxResultBytes;
    }
  }

  private interface WindowSupplier {
    @Nullable ChangeWindow openWindow() throws UnresolvedException;
  }

  private final ChangeIndex changes;
  private final ChangeWindowLoader windows;
  private final Executor executor;
  private final TableExecutor tableExecutor;
  private final long maxResultBytes;
  private final MemoryAccount pendingResults;
  private final Queue<Task> waitingTasks =
      new PriorityQueue<>(Comparator.comparingLong(task -> task.position));

  /**
   * Creates an overlay that reads the log on {@code executor}.
   *
   * @param maxResultBytes the size above which a result of several rows stays unresolved
   * @param pendingResults bounds the results that wait for a position or for {@code executor}
   */
  ChangeOverlay(
      ChangeIndex changes,
      ChangeWindowLoader windows,
      Executor executor,
      long maxResultBytes,
      MemoryAccount pendingResults) {
    this.changes = changes;
    this.windows = windows;
    this.executor = executor;
    this.maxResultBytes = maxResultBytes;
    this.pendingResults = pendingResults;
    tableExecutor = new TableExecutor(executor);
  }

  /**
   * Returns an overlay whose limits follow from {@code cacheBytes}, the row cache's capacity.
   *
   * @param cursorFactory is {@code CommittedLog::openCursor}, or null if there is no log
   */
  public static ChangeOverlay create(
      DecodedTransactionSource tail,
      @Nullable LongFunction<LogCursor> cursorFactory,
      Executor executor,
      long cacheBytes,
      long maxResultBytes,
      MemoryBudget memory) {
    var changes = new ChangeIndex(tail, cacheBytes / 16);
    var windows = new ChangeWindowLoader(changes, tail, cursorFactory, cacheBytes / 4, cacheBytes);
    return new ChangeOverlay(
        changes, windows, executor, maxResultBytes, memory.getAccount("overlays", cacheBytes / 4));
  }

  public ChangeIndex getChanges() {
    return changes;
  }

  /** Returns a prefetcher that adds at most {@code maxBytes} to {@code cache} per miss. */
  public RowPrefetcher createPrefetcher(RowCache cache, long maxBytes, LongSupplier clockNs) {
    return new RowPrefetcher(changes, windows, tableExecutor, cache, maxBytes, clockNs);
  }

  /**
   * Brings {@code results} to the highest of their positions and {@code minPosition}, once that is
   * indexed. A result that the log does not determine is returned unchanged.
   */
  public CompletableFuture<List<QueryResult>> advanceResults(
      List<QueryResult> results, long minPosition) {
    Task task = new Task(results, QueryResult.findUpperBound(results, minPosition));
    if (task.position <= changes.getPosition()) {
      TaskGuard.runGuarded(task::startSteps);
    } else if (tryReserveMemory(results, task.future)) {
      synchronized (this) {
        waitingTasks.add(task);
      }
      startReadyTasks();
    } else {
      task.finishStep();
    }
    return task.future;
  }

  /** Indexes the decoded transactions up to {@code position}. */
  public void advanceIndex(long position) {
    changes.advanceTo(position);
    startReadyTasks();
  }

  @Override
  public void prepareVisible(long position) {}

  @Override
  public void prepareRelease(long position) {}

  @Override
  public void handleInvalidation() {
    changes.clear();
    startReadyTasks();
  }

  private void startReadyTasks() {
    List<Task> tasks = new ArrayList<>();
    synchronized (this) {
      long position = changes.getPosition();
      while (!waitingTasks.isEmpty()
          && (position == Watermark.UNKNOWN || waitingTasks.element().position <= position)) {
        tasks.add(waitingTasks.remove());
      }
    }
    try {
      if (!tasks.isEmpty()) {
        executor.execute(() -> TaskGuard.forEachGuarded(tasks, Task::startSteps));
      }
    } catch (RejectedExecutionException e) {
      tasks.forEach(Task::finishStep);
    }
  }

  /** Counts {@code results} against {@code pendingResults} until {@code future} completes. */
  private boolean tryReserveMemory(List<QueryResult> results, CompletableFuture<?> future) {
    long byteCount =
        results.stream()
            .map(QueryResult::rows)
            .mapToLong(
                rows -> rows.countBytes() + OVERHEAD_BYTES_PER_ROW * (1L + rows.getRowCount()))
            .sum();
    if (!pendingResults.tryAddBytes(byteCount)) {
      return false;
    }
    future.thenRun(() -> pendingResults.addBytes(-byteCount));
    return true;
  }

  /** Returns null if the log does not identify the rows that the result selects. */
  static @Nullable IndexDefinition findDefinition(QueryResult result) {
    ReadRequest request = result.request();
    TableSchema schema = result.rows().schema();
    CachePolicy policy = result.rows().cachePolicy();
    if (!policy.isCacheable() || !schema.getTable().equals(request.table())) {
      return null;
    }
    if (request.isWhere()) {
      return new IndexDefinition(
          schema, policy, schema.normalizeWhere(request.keys().get(0)).getColumnNames());
    }
    boolean isPrimaryKey =
        schema.matchesPrimaryKey(request.keyColumns())
            || request.keys().isEmpty()
            || schema.matchesPrimaryKey(
                schema.normalizeKey(request.keys().get(0)).getColumnNames());
    return isPrimaryKey ? new IndexDefinition(schema, policy, List.of()) : null;
  }

  private QueryResult resolveResult(QueryResult result, ChangeWindow window, long position)
      throws UnresolvedException {
    RowSet base = result.rows();
    List<Key> keys = result.request().keys();
    @Nullable Row[] rows;
    if (window.isEmpty()) {
      rows = base.rows();
    } else if (result.request().isWhere()) {
      List<Row> baseRows = Arrays.stream(base.rows()).map(Objects::requireNonNull).toList();
      rows =
          window
              .resolveWhere(base.schema().normalizeWhere(keys.get(0)), baseRows, maxResultBytes)
              .toArray(new Row[0]);
    } else {
      rows = new Row[keys.size()];
      long byteCount = 0;
      for (int index = 0; index < rows.length; index++) {
        if (byteCount > maxResultBytes) {
          throw new UnresolvedException("the rows exceed maxResultBytes");
        }
        Row row =
            window.resolveKey(base.schema().normalizeKey(keys.get(index)), base.rows()[index]);
        rows[index] = row;
        byteCount += row == null ? 0 : row.getLength();
      }
    }
    return QueryResult.ofExactState(
        result.request(), new RowSet(base.schema(), base.cachePolicy(), rows, position));
  }
}
