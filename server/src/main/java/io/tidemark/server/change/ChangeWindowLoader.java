package io.tidemark.server.change;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.ChangeIndex.Segment;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens {@link ChangeWindow}s. It indexes a table's changes by key only when a read needs them, and
 * reads rows again from the log once the decoded tail has dropped them. Thread-safe.
 */
public final class ChangeWindowLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeWindowLoader.class);

  /** Bounds the work of {@link #tryOpenWindow}, which runs on event loops. */
  private static final int MAX_INLINE_EFFECT_COUNT = 256;

  /** Up to this distance, advancing a cursor is cheaper than a seek. */
  private static final int MAX_SKIPPED_TRANSACTION_COUNT = 64;

  private static final int OVERHEAD_BYTES_PER_EFFECT = 192;

  private record SegmentId(IndexDefinition definition, long epoch, long lastPosition, int length) {}

  private final ChangeIndex changes;
  private final DecodedTransactionSource tail;
  private final @Nullable LongFunction<LogCursor> cursorFactory;
  private final long maxIndexBytes;
  private final long maxTransactionBytes;
  private final LruCache<SegmentId, EffectIndex> indexes;
  private final LruCache<EffectBlock, List<CacheEffect>> blocks;

  /**
   * Creates a loader whose indexes and decoded blocks take at most {@code maxBytes}.
   *
   * @param cursorFactory is {@code CommittedLog::openCursor}, or null if there is no log
   * @param maxTransactionBytes the logged size above which a transaction is not indexed
   */
  public ChangeWindowLoader(
      ChangeIndex changes,
      DecodedTransactionSource tail,
      @Nullable LongFunction<LogCursor> cursorFactory,
      long maxBytes,
      long maxTransactionBytes) {
    this.changes = changes;
    this.tail = tail;
    this.cursorFactory = cursorFactory;
    this.maxTransactionBytes = maxTransactionBytes;
    maxIndexBytes = maxBytes - maxBytes / 4;
    indexes = new LruCache<>(maxIndexBytes);
    blocks = new LruCache<>(maxBytes / 4);
  }

  /**
   * Opens ({@code afterPosition}, {@code lastPosition}] if it has few changes, all in memory, and
   * otherwise returns null. Neither this call nor the result blocks.
   */
  public @Nullable ChangeWindow tryOpenWindow(
      IndexDefinition definition, long afterPosition, long lastPosition)
      throws UnresolvedException {
    TableName table = definition.schema().getTable();
    List<Segment> segments = findSegments(table, afterPosition, lastPosition);
    if (segments.isEmpty()) {
      return new ChangeWindow(
          definition, List.of(), afterPosition, lastPosition, block -> List.of());
    }
    if (segments.size() > 1 || segments.get(0).isComplete) {
      return null;
    }
    EffectIndex index = new EffectIndex(definition);
    Map<EffectBlock, List<CacheEffect>> effectsByBlock = new HashMap<>();
    int effectCount = 0;
    for (long position : segments.get(0).positions) {
      DecodedTransaction transaction = tail.getDecoded(position);
      List<CacheEffect> effects = transaction == null ? List.of() : transaction.getEffects(table);
      effectCount += effects.size();
      if (effects.isEmpty() || effectCount > MAX_INLINE_EFFECT_COUNT) {
        return null;
      }
      var block = new EffectBlock(table, position, effects.size(), null);
      effectsByBlock.put(block, effects);
      index.addBlock(block, effects);
    }
    index.finishBuild();
    return new ChangeWindow(
        definition,
        List.of(index),
        afterPosition,
        lastPosition,
        block -> requireNonNull(effectsByBlock.get(block)));
  }

  /** Opens any indexed range. This call and the result can read the log. */
  public ChangeWindow openWindow(IndexDefinition definition, long afterPosition, long lastPosition)
      throws UnresolvedException {
    TableName table = definition.schema().getTable();
    long epoch = changes.getEpoch();
    LogReader reader = new LogReader();
    List<EffectIndex> windowIndexes = new ArrayList<>();
    // Half of the budget is left for the windows of other tables.
    long remainingBytes = maxIndexBytes / 2;
    for (Segment segment : findSegments(table, afterPosition, lastPosition)) {
      try {
        var id =
            new SegmentId(definition, epoch, segment.getLastPosition(), segment.positions.length);
        EffectIndex index = indexes.get(id);
        if (index == null) {
          index = reader.buildIndex(definition, segment, remainingBytes);
          // A rarely written table keeps its last segment for long, and beyond the tail.
          if (segment.isComplete || tail.getDecoded(segment.positions[0]) == null) {
            indexes.put(id, index, index.getSizeBytes());
          }
        }
        checkSize(index, remainingBytes);
        remainingBytes -= index.getSizeBytes();
        windowIndexes.add(index);
      } catch (UnresolvedException e) {
        LOGGER.debug("Cannot index {} at position {}", table, segment.getLastPosition(), e);
        changes.markUnindexed(table, segment.getLastPosition());
        throw e;
      }
    }
    return new ChangeWindow(
        definition, windowIndexes, afterPosition, lastPosition, reader::loadEffects);
  }

  private List<Segment> findSegments(TableName table, long afterPosition, long lastPosition)
      throws UnresolvedException {
    List<Segment> segments = changes.findSegments(table, afterPosition, lastPosition);
    if (segments == null) {
      throw new UnresolvedException("the range has a change without row images");
    }
    return segments;
  }

  private static void checkSize(EffectIndex index, long maxBytes) throws UnresolvedException {
    if (index.getSizeBytes() > maxBytes) {
      throw new UnresolvedException("the range exceeds the memory for indexes");
    }
  }

  /** Reads for one window. Not thread-safe. */
  private final class LogReader {
    private @Nullable TransactionDecoder decoder;
    private @Nullable LogCursor cursor;

    EffectIndex buildIndex(IndexDefinition definition, Segment segment, long maxBytes)
        throws UnresolvedException {
      TableName table = definition.schema().getTable();
      EffectIndex index = new EffectIndex(definition);
      try {
        for (long position : segment.positions) {
          if (segment.isLarge) {
            TransactionSplitter.splitTransaction(
                readTransaction(position),
                table,
                definition.columns(),
                (block, effects) -> {
                  index.addBlock(block, effects);
                  checkSize(index, maxBytes);
                });
          } else {
            List<CacheEffect> effects = readEffects(table, position);
            index.addBlock(new EffectBlock(table, position, effects.size(), null), effects);
          }
        }
      } catch (RuntimeException e) {
        throw new UnresolvedException("the log cannot be decoded", e);
      }
      index.finishBuild();
      return index;
    }

    List<CacheEffect> loadEffects(EffectBlock block) throws UnresolvedException {
      List<CacheEffect> effects = blocks.get(block);
      if (effects != null) {
        return effects;
      }
      try {
        effects =
            block.range == null
                ? readEffects(block.table, block.position)
                : TransactionSplitter.decodeRange(block.range, block.table);
      } catch (RuntimeException e) {
        throw new UnresolvedException("the log cannot be decoded", e);
      }
      if (effects.size() != block.effectCount) {
        throw new UnresolvedException("the position denotes another transaction now");
      }
      blocks.put(
          block, effects, effects.stream().mapToLong(ChangeWindowLoader::estimateBytes).sum());
      return effects;
    }

    private List<CacheEffect> readEffects(TableName table, long position)
        throws UnresolvedException {
      DecodedTransaction transaction = tail.getDecoded(position);
      List<CacheEffect> effects;
      if (transaction != null) {
        effects = transaction.getEffects(table);
      } else {
        decoder = decoder == null ? new TransactionDecoder() : decoder;
        effects =
            TransactionSplitter.readEffects(
                CommittedChanges.openChanges(readTransaction(position), decoder), table);
      }
      if (effects.isEmpty()) {
        throw new UnresolvedException("the position denotes another transaction now");
      }
      return effects;
    }

    private LoggedTransaction readTransaction(long position) throws UnresolvedException {
      if (cursorFactory == null) {
        throw new UnresolvedException("this process has no log");
      }
      if (cursor == null
          || cursor.getPosition() >= position
          || position - cursor.getPosition() > MAX_SKIPPED_TRANSACTION_COUNT) {
        cursor = cursorFactory.apply(position - 1);
      }
      LoggedTransaction transaction;
      do {
        transaction = requireNonNull(cursor.poll(), "the position is not committed");
      } while (transaction.getPosition() < position);
      if (CommittedChanges.getSizeBytes(transaction) > maxTransactionBytes) {
        throw new UnresolvedException("the transaction exceeds maxTransactionBytes");
      }
      return transaction;
    }
  }

  private static long estimateBytes(CacheEffect effect) {
    return OVERHEAD_BYTES_PER_EFFECT
        + (effect instanceof PutRow put ? getLength(put.before()) + getLength(put.after()) : 0);
  }

  private static long getLength(@Nullable Row row) {
    return row == null ? 0 : row.getLength();
  }
}
