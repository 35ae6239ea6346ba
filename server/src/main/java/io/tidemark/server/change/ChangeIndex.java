package io.tidemark.server.change;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The positions of recent transactions, by table. It holds no rows: {@link ChangeWindowLoader}
 * indexes those by key when a read needs them. Every range here excludes {@code afterPosition} and
 * includes {@code lastPosition}. Thread-safe.
 */
public final class ChangeIndex {
  /** The number of one table's transactions that share a reusable {@link EffectIndex}. */
  static final int SEGMENT_LENGTH = 128;

  /** A transaction with more effects on a table is a segment of its own, so it is indexed once. */
  private static final int MAX_SHARED_EFFECT_COUNT = 32;

  private static final int BYTES_PER_POSITION = 12;
  private static final int BYTES_PER_TABLE = 384;

  /** Consecutive decoded transactions of one table, or a single one with many rows. */
  static final class Segment {
    final long[] positions;
    final boolean isLarge;

    /** Whether other ranges have this same segment. */
    final boolean isComplete;

    Segment(long[] positions, boolean isLarge, boolean isComplete) {
      this.positions = positions;
      this.isLarge = isLarge;
      this.isComplete = isComplete;
    }

    long getLastPosition() {
      return positions[positions.length - 1];
    }
  }

  /** Each of a table's transactions is in exactly one list. */
  private static final class TableHistory {
    final PositionList decoded = new PositionList();
    final PositionList batches = new PositionList();
    final PositionList large = new PositionList();
    final PositionList unlogged = new PositionList();
    final PositionList ddl = new PositionList();
    long lastUnindexedPosition;

    PositionList selectList(List<CacheEffect> effects) {
      PositionList list = effects.size() > MAX_SHARED_EFFECT_COUNT ? batches : decoded;
      for (CacheEffect effect : effects) {
        if (effect instanceof InvalidateTable invalidation) {
          if (invalidation.cause() == InvalidateTable.Cause.DDL) {
            return ddl;
          }
          boolean isLarge = invalidation.cause() == InvalidateTable.Cause.LARGE_TRANSACTION;
          list = isLarge && effects.size() == 1 ? large : unlogged;
        }
      }
      return list;
    }

    int removeThrough(long position) {
      return Stream.of(decoded, batches, large, unlogged, ddl)
          .mapToInt(list -> list.removeThrough(position))
          .sum();
    }
  }

  private final DecodedTransactionSource transactions;
  private final long maxBytes;
  private final Map<TableName, TableHistory> histories = new HashMap<>();
  private final TableHistory emptyHistory = new TableHistory();
  private final AtomicLong epoch = new AtomicLong();
  private long sizeBytes;

  // The index describes (startPosition, position].
  private long startPosition = Long.MAX_VALUE;
  private volatile long position = Watermark.UNKNOWN;
  private volatile long lastLargePosition;

  /** Creates an index that drops its older half whenever it exceeds {@code maxBytes}. */
  public ChangeIndex(DecodedTransactionSource transactions, long maxBytes) {
    this.transactions = transactions;
    this.maxBytes = maxBytes;
  }

  /** Adds the transactions up to {@code newPosition}, which must be decoded already. */
  public synchronized void advanceTo(long newPosition) {
    if (position == Watermark.UNKNOWN && newPosition != Watermark.UNKNOWN) {
      restartAt(newPosition);
      position = newPosition;
    }
    for (long next = position + 1; next <= newPosition; next++) {
      DecodedTransaction transaction = transactions.getDecoded(next);
      if (transaction == null || transaction.affectsAllTables()) {
        restartAt(next);
      } else {
        transaction.getTables().forEach(table -> addTransaction(table, transaction));
      }
      position = next;
      while (sizeBytes > maxBytes) {
        removeThrough((startPosition + next + 1) / 2);
      }
    }
  }

  /** Forgets all positions, which may denote other transactions from now on. */
  public synchronized void clear() {
    epoch.incrementAndGet();
    restartAt(Long.MAX_VALUE);
    position = Watermark.UNKNOWN;
  }

  /** Counts the calls of {@link #clear}. Results of different epochs must not be combined. */
  public long getEpoch() {
    return epoch.get();
  }

  /** Returns the last indexed position, or {@link Watermark#UNKNOWN}. */
  public long getPosition() {
    return position;
  }

  /** Returns whether a large transaction changed {@code table} at {@code transactionPosition}. */
  public boolean isLargeTransaction(TableName table, long transactionPosition) {
    if (transactionPosition > lastLargePosition) {
      return false;
    }
    synchronized (this) {
      return getHistory(table).large.countBetween(transactionPosition - 1, transactionPosition) > 0;
    }
  }

  /** Returns whether the range, as far as it is indexed, lacks the rows of a change. */
  public synchronized boolean hasUnknownChanges(
      TableName table, long afterPosition, long lastPosition) {
    TableHistory history = getHistory(table);
    return afterPosition < Math.max(startPosition, history.lastUnindexedPosition)
        || history.unlogged.countBetween(afterPosition, lastPosition) > 0
        || history.ddl.countBetween(afterPosition, lastPosition) > 0;
  }

  /** Returns false only if a committed range has no DDL of {@code table}. It can block. */
  public boolean mayHaveDdl(TableName table, long afterPosition, long lastPosition) {
    long checkedPosition = afterPosition;
    synchronized (this) {
      if (getHistory(table).ddl.countBetween(afterPosition, lastPosition) > 0) {
        return true;
      }
      if (afterPosition >= startPosition) {
        checkedPosition = Math.max(afterPosition, position);
      }
    }
    return LongStream.rangeClosed(checkedPosition + 1, lastPosition)
        .mapToObj(transactions::getDecoded)
        .anyMatch(transaction -> transaction == null || transaction.hasDdl());
  }

  /**
   * Returns segments that cover the range, newest first, or null if the range is not indexed or
   * {@link #hasUnknownChanges}.
   */
  synchronized @Nullable List<Segment> findSegments(
      TableName table, long afterPosition, long lastPosition) {
    if (lastPosition > position || hasUnknownChanges(table, afterPosition, lastPosition)) {
      return null;
    }
    TableHistory history = getHistory(table);
    List<Segment> segments = new ArrayList<>(2);
    for (long largePosition : history.large.copyBetween(afterPosition, lastPosition)) {
      segments.add(new Segment(new long[] {largePosition}, true, true));
    }
    for (long batchPosition : history.batches.copyBetween(afterPosition, lastPosition)) {
      segments.add(new Segment(new long[] {batchPosition}, false, true));
    }
    long startIndex = history.decoded.findIndexAfter(afterPosition);
    long endIndex = history.decoded.findIndexAfter(lastPosition);
    if (endIndex - startIndex >= SEGMENT_LENGTH) {
      startIndex -= startIndex % SEGMENT_LENGTH;
    }
    for (long index = startIndex; index < endIndex; index += SEGMENT_LENGTH) {
      long[] positions =
          history.decoded.copyRange(index, Math.min(endIndex, index + SEGMENT_LENGTH));
      segments.add(new Segment(positions, false, positions.length == SEGMENT_LENGTH));
    }
    segments.sort(Comparator.comparingLong(Segment::getLastPosition).reversed());
    return segments;
  }

  /** Records that the rows of {@code table} up to {@code lastPosition} cannot be indexed. */
  synchronized void markUnindexed(TableName table, long lastPosition) {
    TableHistory history = histories.get(table);
    if (history != null) {
      history.lastUnindexedPosition = Math.max(history.lastUnindexedPosition, lastPosition);
    }
  }

  private TableHistory getHistory(TableName table) {
    return histories.getOrDefault(table, emptyHistory);
  }

  private void addTransaction(TableName table, DecodedTransaction transaction) {
    int tableCount = histories.size();
    TableHistory history = histories.computeIfAbsent(table, name -> new TableHistory());
    PositionList list = history.selectList(transaction.getEffects(table));
    list.addPosition(transaction.position());
    sizeBytes += BYTES_PER_POSITION + (histories.size() > tableCount ? BYTES_PER_TABLE : 0);
    if (list.equals(history.large)) {
      lastLargePosition = transaction.position();
    }
  }

  private void restartAt(long newStartPosition) {
    histories.clear();
    sizeBytes = 0;
    startPosition = newStartPosition;
  }

  private void removeThrough(long newStartPosition) {
    startPosition = newStartPosition;
    sizeBytes = 0;
    for (var iterator = histories.values().iterator(); iterator.hasNext(); ) {
      long positionCount = iterator.next().removeThrough(newStartPosition);
      if (positionCount == 0) {
        iterator.remove();
      } else {
        sizeBytes += BYTES_PER_TABLE + BYTES_PER_POSITION * positionCount;
      }
    }
  }
}
