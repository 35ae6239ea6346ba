package io.tidemark.server.change;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.ColumnSelection;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.CacheEffect.TableEffect;
import io.tidemark.server.log.LoggedTransaction;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a large transaction at event boundaries into blocks that can be decoded separately.
 * Stateless and thread-safe.
 */
final class TransactionSplitter {
  private static final int BLOCK_BYTES = 128 << 10;

  /** Receives a block with its effects. */
  interface BlockConsumer {
    void acceptBlock(EffectBlock block, List<CacheEffect> effects) throws UnresolvedException;
  }

  /** Counts the events that a decoder takes, after repeating the table maps that it has missed. */
  private static final class TrackingReader implements BinlogEventReader {
    private final BinlogEventReader events;
    private final Iterator<BinlogEvent> missedTableMaps;
    private final int maxEventCount;
    private final Map<Long, BinlogEvent> tableMapsById = new LinkedHashMap<>();
    private Runnable boundaryListener = () -> {};
    private long offset;
    private int eventCount;

    TrackingReader(InputStream input, List<BinlogEvent> tableMaps, int maxEventCount) {
      events = BinlogEventReader.of(input);
      missedTableMaps = tableMaps.iterator();
      this.maxEventCount = maxEventCount;
    }

    @Override
    public @Nullable BinlogEvent next() {
      return readEvent(events::next);
    }

    @Override
    public @Nullable BinlogEvent nextPrefix() {
      return readEvent(events::nextPrefix);
    }

    @Override
    public @Nullable EventStream getUnfinishedEvent() {
      return events.getUnfinishedEvent();
    }

    @Override
    public void close() {
      events.close();
    }

    private @Nullable BinlogEvent readEvent(Supplier<@Nullable BinlogEvent> source) {
      if (missedTableMaps.hasNext()) {
        return missedTableMaps.next();
      }
      boundaryListener.run();
      BinlogEvent event = eventCount == maxEventCount ? null : source.get();
      if (event != null) {
        EventStream unfinished = events.getUnfinishedEvent();
        offset += unfinished == null ? event.getBodyLength() : unfinished.getBodyLength();
        offset += BinlogEvent.HEADER_BYTES + BinlogEvent.CHECKSUM_BYTES;
        eventCount++;
        if (event.getType() == EventType.TABLE_MAP) {
          tableMapsById.put(new ByteCursor(event).readLittleEndian(6), event);
        }
      }
      return event;
    }
  }

  /** A point between two events. */
  private record Boundary(long offset, int eventCount, List<BinlogEvent> tableMaps) {
    Boundary(TrackingReader reader) {
      this(reader.offset, reader.eventCount, List.copyOf(reader.tableMapsById.values()));
    }
  }

  private TransactionSplitter() {}

  /**
   * Decodes {@code transaction}, and passes on the blocks that have effects on {@code table}. Their
   * rows have only the primary key and {@code columns}.
   */
  static void splitTransaction(
      LoggedTransaction transaction, TableName table, List<String> columns, BlockConsumer consumer)
      throws UnresolvedException {
    LoggedTransaction source =
        Objects.requireNonNullElse(transaction.getPreparedTransaction(), transaction);
    var events = new TrackingReader(source.openStream(), List.of(), Integer.MAX_VALUE);
    Deque<Boundary> boundaries = new ArrayDeque<>(List.of(new Boundary(events)));
    // The decoder asks for an event only after it has returned all changes of the earlier ones.
    events.boundaryListener =
        () -> {
          if (events.offset - boundaries.getLast().offset() >= BLOCK_BYTES) {
            boundaries.add(new Boundary(events));
          }
        };
    try (ChangeReader changes = openChanges(events, source, new ColumnSelection(columns, false))) {
      List<CacheEffect> effects = new ArrayList<>();
      Change change;
      do {
        change = changes.next();
        if (change == null) {
          boundaries.add(new Boundary(events));
        }
        while (boundaries.size() > 1) {
          Boundary start = boundaries.remove();
          int eventCount = boundaries.element().eventCount() - start.eventCount();
          if (!effects.isEmpty()) {
            var range =
                new EffectBlock.EventRange(
                    source,
                    start.offset(),
                    eventCount,
                    start.tableMaps(),
                    computeChecksum(effects));
            consumer.acceptBlock(
                new EffectBlock(table, transaction.getPosition(), effects.size(), range), effects);
            effects.clear();
          }
        }
        addEffect(change, table, effects);
      } while (change != null && events.offset <= source.getSizeBytes());
    }
    if (events.offset != source.getSizeBytes()) {
      throw new UnresolvedException("the events of a compressed transaction have no offsets");
    }
  }

  /**
   * Decodes the effects on {@code table} in one block of {@link #splitTransaction}, with complete
   * after images.
   */
  static List<CacheEffect> decodeRange(EffectBlock.EventRange range, TableName table)
      throws UnresolvedException {
    var events =
        new TrackingReader(
            range.source().openStream(range.offset()), range.tableMaps(), range.eventCount());
    List<CacheEffect> effects =
        readEffects(
            openChanges(events, range.source(), new ColumnSelection(List.of(), true)), table);
    // The whole transaction has no invalidation, but a partial statement can look malformed.
    effects.removeIf(effect -> effect instanceof InvalidateTable);
    if (computeChecksum(effects) != range.checksum()) {
      throw new UnresolvedException("a block depends on earlier events of its transaction");
    }
    return effects;
  }

  /** Returns the effects of {@code changes} on {@code table}, and closes the reader. */
  static List<CacheEffect> readEffects(ChangeReader changes, TableName table) {
    try (changes) {
      List<CacheEffect> effects = new ArrayList<>();
      for (Change change = changes.next(); change != null; change = changes.next()) {
        addEffect(change, table, effects);
      }
      return effects;
    }
  }

  private static void addEffect(
      @Nullable Change change, TableName table, List<CacheEffect> effects) {
    if (change != null) {
      CacheEffect effect = CacheEffects.fromChange(change);
      if (!(effect instanceof TableEffect tableEffect) || tableEffect.table().equals(table)) {
        effects.add(effect);
      }
    }
  }

  private static ChangeReader openChanges(
      BinlogEventReader events, LoggedTransaction source, ColumnSelection selection) {
    ChangeReader changes = new TransactionDecoder().openChanges(events, source.getCatalog());
    changes.setMaxRowBytes(HeapLimit.LARGE_BUFFER_BYTES / 2);
    changes.selectColumns(selection);
    return changes;
  }

  private static int computeChecksum(List<CacheEffect> effects) {
    int checksum = 1;
    for (CacheEffect effect : effects) {
      checksum =
          31 * checksum + (effect instanceof PutRow put ? put.key().hashCode() : effect.hashCode());
    }
    return checksum;
  }
}
