package io.tidemark.server.read;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.ChangeIndex;
import io.tidemark.server.change.ChangeWindow;
import io.tidemark.server.change.ChangeWindowLoader;
import io.tidemark.server.change.IndexDefinition;
import io.tidemark.server.change.UnresolvedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads the rows of a large transaction from the log into the row cache, from the block of a missed
 * key onwards, because its subscribers read them back in log order. Thread-safe; it starts no
 * thread.
 */
public final class RowPrefetcher {
  /** Misses that were in flight during a run must not repeat it. */
  private static final long MIN_REPEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /** A run indexes all later changes of its table, which would delay its overlays beyond this. */
  private static final int MAX_LAG = 16_384;

  private static final int BLOCKS_PER_STEP = 8;
  private static final int OVERHEAD_BYTES_PER_ROW = 48;

  /** Loads consecutive blocks, a few per task, so that the table's overlays run between them. */
  private final class Run {
    final IndexDefinition definition;
    final long position;
    int firstBlockIndex = -1;
    int nextBlockIndex;
    long loadedBytes;
    long endTimeNs;
    volatile boolean isFinished;

    Run(IndexDefinition definition, long position) {
      this.definition = definition;
      this.position = position;
    }

    void scheduleStep(Key missedKey, @Nullable Run previousRun) {
      executor.submitTask(definition.schema().getTable(), () -> runStep(missedKey, previousRun));
    }

    private void runStep(Key missedKey, @Nullable Run previousRun) {
      boolean hasNextStep = false;
      try {
        long lastPosition = changes.getPosition();
        ChangeWindow window = windows.openWindow(definition, position - 1, lastPosition);
        if (firstBlockIndex >= 0 || trySelectFirstBlock(window, missedKey, previousRun)) {
          int blockCount = window.countBlocks(position);
          int endIndex = Math.min(blockCount, nextBlockIndex + BLOCKS_PER_STEP);
          for (; nextBlockIndex < endIndex && loadedBytes < maxBytes; nextBlockIndex++) {
            loadBlock(window, lastPosition);
          }
          hasNextStep = nextBlockIndex < blockCount && loadedBytes < maxBytes;
          endTimeNs = clockNs.getAsLong();
        }
      } catch (UnresolvedException e) {
        // Queries answer the transaction's read-backs.
      } finally {
        isFinished = !hasNextStep;
      }
      if (hasNextStep) {
        scheduleStep(missedKey, null);
      }
    }

    /** Returns false, and stands for {@code previousRun}, if that has just loaded the block. */
    private boolean trySelectFirstBlock(
        ChangeWindow window, Key missedKey, @Nullable Run previousRun) {
      int blockIndex = window.findBlockIndex(position, missedKey);
      if (previousRun != null
          && previousRun.position == position
          && (blockIndex < 0
              || (blockIndex >= previousRun.firstBlockIndex
                  && blockIndex < previousRun.nextBlockIndex))) {
        firstBlockIndex = previousRun.firstBlockIndex;
        nextBlockIndex = previousRun.nextBlockIndex;
        endTimeNs = previousRun.endTimeNs;
        return false;
      }
      firstBlockIndex = blockIndex;
      nextBlockIndex = blockIndex;
      return blockIndex >= 0;
    }

    private void loadBlock(ChangeWindow window, long lastPosition) throws UnresolvedException {
      List<Key> keys = new ArrayList<>();
      List<@Nullable Row> rows = new ArrayList<>();
      for (PutRow put : window.loadBlock(position, nextBlockIndex)) {
        try {
          // The window contains this change, so the row before it does not matter.
          Row row = window.resolveKey(put.key(), null);
          keys.add(put.key());
          rows.add(row);
          loadedBytes += row == null ? 0 : row.getLength();
        } catch (UnresolvedException e) {
          // A query answers this key.
        }
        loadedBytes += OVERHEAD_BYTES_PER_ROW;
        if (loadedBytes >= 2 * maxBytes) {
          break; // Later transactions have made the block's rows far larger.
        }
      }
      cache.completeFill(
          cache.beginFill(definition.schema().getTable(), keys),
          new RowSet(
              definition.schema(), definition.policy(), rows.toArray(new Row[0]), lastPosition),
          lastPosition);
      rowCount.addAndGet(rows.size());
    }
  }

  private final ChangeIndex changes;
  private final ChangeWindowLoader windows;
  private final TableExecutor executor;
  private final RowCache cache;
  private final long maxBytes;
  private final LongSupplier clockNs;
  private final Map<TableName, Run> lastRuns = new HashMap<>();
  private final AtomicLong rowCount = new AtomicLong();

  RowPrefetcher(
      ChangeIndex changes,
      ChangeWindowLoader windows,
      TableExecutor executor,
      RowCache cache,
      long maxBytes,
      LongSupplier clockNs) {
    this.changes = changes;
    this.windows = windows;
    this.executor = executor;
    this.cache = cache;
    this.maxBytes = maxBytes;
    this.clockNs = clockNs;
  }

  /** Starts to prefetch if {@code result} answers a read-back of a large transaction. */
  public void recordMiss(QueryResult result, long tokenPosition) {
    ReadRequest request = result.request();
    IndexDefinition definition =
        changes.getPosition() - tokenPosition <= MAX_LAG
                && changes.isLargeTransaction(request.table(), tokenPosition)
            ? ChangeOverlay.findDefinition(result)
            : null;
    if (definition == null
        || request.isWhere()
        || request.keys().isEmpty()
        || !definition.policy().hasExactImages()) {
      return;
    }
    Key key = definition.schema().normalizeKey(request.keys().get(0));
    Run run = new Run(definition, tokenPosition);
    Run previousRun;
    synchronized (this) {
      long nowNs = clockNs.getAsLong();
      lastRuns
          .values()
          .removeIf(last -> last.isFinished && nowNs - last.endTimeNs > MIN_REPEAT_INTERVAL_NS);
      previousRun = lastRuns.get(request.table());
      if (previousRun != null && !previousRun.isFinished) {
        return;
      }
      run.endTimeNs = nowNs;
      lastRuns.put(request.table(), run);
    }
    run.scheduleStep(key, previousRun);
  }

  /** Returns the number of rows that have been offered to the cache. */
  public long getRowCount() {
    return rowCount.get();
  }
}
