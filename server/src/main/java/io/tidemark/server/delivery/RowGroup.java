package io.tidemark.server.delivery;

import io.tidemark.protocol.BoundSelection;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.RowPredicate;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The row events of one schema in one binary batch, and what subscribers with a selection derive
 * from them, each once and on first use: an index per filtered column, a bitmap per predicate and
 * an encoding per projection. Thread-safe.
 */
final class RowGroup {
  private static final int DECODED_EVENT_BYTES = 400;
  private static final int INDEXED_EVENT_BYTES = 150;
  private static final int ENTRY_OVERHEAD_BYTES = 100;
  private static final BitSet NO_EVENTS = new BitSet(0);

  /** Everything that decides the bytes of a group's events. */
  record Encoding(long schemaFingerprint, EventFormat format) {}

  /** The group's events whose {@code before} or {@code after} has one value in one column. */
  private static final class Postings {
    int[] rowIndexes = new int[1];
    int count;

    void addEvent(int rowIndex) {
      if (count > 0 && rowIndexes[count - 1] == rowIndex) {
        return;
      }
      if (count == rowIndexes.length) {
        rowIndexes = Arrays.copyOf(rowIndexes, 2 * count);
      }
      rowIndexes[count++] = rowIndex;
    }
  }

  /**
   * The events by their values in one column.
   *
   * @param valueMask the union of {@link RowPredicate.Condition#computeValueMask} of those values
   * @param previous the index that was created before this one
   */
  private record ColumnIndex(
      int columnIndex,
      long valueMask,
      Map<Key, Postings> postingsByValue,
      @Nullable ColumnIndex previous) {}

  final TableSchema schema;
  final EventScope scope;

  /** Identifies the schema with its hints, which the fingerprint does not cover. */
  final long schemaKey;

  /** The batch's indexes of this group's events. */
  final BitSet eventIndexes;

  /** The same indexes, in order. Not modified. */
  final int[] eventIndexesByRow;

  private final EncodedBatch batch;
  private final LongConsumer memoryListener;

  private final Map<RowPredicate, BitSet> matchesByPredicate = new ConcurrentHashMap<>(2);
  private final Map<Encoding, EncodedBatch> batchesByEncoding = new ConcurrentHashMap<>(2);
  private volatile @Nullable ColumnIndex lastColumnIndex;
  private @Nullable List<ChangeEvent> decodedEvents;

  /** Creates a group that reports the size of each derived object to {@code memoryListener}. */
  RowGroup(EncodedBatch batch, BitSet eventIndexes, LongConsumer memoryListener) {
    this.batch = batch;
    this.schema = Objects.requireNonNull(batch.getSchema(eventIndexes.nextSetBit(0)));
    this.schemaKey = schema.getFingerprintWithHints();
    this.scope = batch.getScope(eventIndexes.nextSetBit(0));
    this.eventIndexes = eventIndexes;
    this.eventIndexesByRow = eventIndexes.stream().toArray();
    this.memoryListener = memoryListener;
  }

  /** Returns the index in this group's encodings of the batch's event {@code eventIndex}. */
  int getRowIndex(int eventIndex) {
    return Arrays.binarySearch(eventIndexesByRow, eventIndex);
  }

  /** Returns the batch's indexes of the events that pass. The caller must not modify the result. */
  BitSet findMatches(RowPredicate predicate) {
    if (predicate.acceptsAll()) {
      return eventIndexes;
    }
    // Most subscribers of a tenant end here, after one mask test or hash lookup and without an
    // entry.
    List<Postings> candidates = null;
    List<RowPredicate.Condition> conditions = predicate.getConditions();
    for (int index = 0; index < conditions.size(); index++) {
      List<Postings> postings = findPostings(conditions.get(index));
      if (postings.isEmpty()) {
        return NO_EVENTS;
      }
      if (candidates == null || countEvents(postings) < countEvents(candidates)) {
        candidates = postings;
      }
    }
    List<Postings> fewestCandidates = candidates;
    return matchesByPredicate.computeIfAbsent(
        predicate, unused -> evaluatePredicate(predicate, fewestCandidates));
  }

  /** Returns all events of this group with the columns of {@code selection}. */
  EncodedBatch encodeEvents(
      Encoding encoding, BoundSelection selection, IntFunction<byte[]> allocator) {
    EncodedBatch encoded = batchesByEncoding.get(encoding);
    return encoded != null
        ? encoded
        : batchesByEncoding.computeIfAbsent(
            encoding, unused -> projectEvents(selection, encoding.format(), allocator));
  }

  private EncodedBatch projectEvents(
      BoundSelection selection, EventFormat format, IntFunction<byte[]> allocator) {
    List<ChangeEvent> events =
        getEvents().stream().map(event -> selection.projectEvent(event, allocator)).toList();
    EncodedBatch encoded = BatchEncoder.encode(events, batch.getEndToken(), format);
    memoryListener.accept(ENTRY_OVERHEAD_BYTES + encoded.getRetainedBytes());
    return encoded;
  }

  private List<Postings> findPostings(RowPredicate.Condition condition) {
    ColumnIndex index = findIndex(condition.columnIndex());
    index = index != null ? index : indexColumn(condition.columnIndex());
    List<Postings> found = List.of();
    if ((index.valueMask() & condition.valueMask()) == 0) {
      return found;
    }
    Map<Key, Postings> postingsByValue = index.postingsByValue();
    boolean hasFewerValues = condition.values().size() <= postingsByValue.size();
    for (Key value : hasFewerValues ? condition.values() : postingsByValue.keySet()) {
      Postings postings =
          hasFewerValues || condition.values().contains(value) ? postingsByValue.get(value) : null;
      if (postings != null) {
        found = found.isEmpty() ? new ArrayList<>(1) : found;
        found.add(postings);
      }
    }
    return found;
  }

  private static int countEvents(List<Postings> candidates) {
    return candidates.stream().mapToInt(postings -> postings.count).sum();
  }

  /** Evaluates {@code candidates}, or every event if it is null. */
  private BitSet evaluatePredicate(RowPredicate predicate, @Nullable List<Postings> candidates) {
    List<ChangeEvent> events = getEvents();
    BitSet rowIndexes = new BitSet();
    if (candidates == null) {
      rowIndexes.set(0, events.size());
    } else {
      for (Postings postings : candidates) {
        Arrays.stream(postings.rowIndexes, 0, postings.count).forEach(rowIndexes::set);
      }
    }
    BitSet matches = new BitSet();
    rowIndexes.stream()
        .filter(rowIndex -> predicate.acceptsEvent(events.get(rowIndex)))
        .forEach(rowIndex -> matches.set(eventIndexesByRow[rowIndex]));
    memoryListener.accept(ENTRY_OVERHEAD_BYTES + matches.size() / Byte.SIZE);
    return matches;
  }

  private @Nullable ColumnIndex findIndex(int columnIndex) {
    ColumnIndex index = lastColumnIndex;
    while (index != null && index.columnIndex() != columnIndex) {
      index = index.previous();
    }
    return index;
  }

  private synchronized ColumnIndex indexColumn(int columnIndex) {
    ColumnIndex existing = findIndex(columnIndex);
    if (existing != null) {
      return existing;
    }
    Map<Key, Postings> postingsByValue = new HashMap<>();
    List<ChangeEvent> events = getEvents();
    for (int rowIndex = 0; rowIndex < events.size(); rowIndex++) {
      addImage(postingsByValue, events.get(rowIndex).before(), columnIndex, rowIndex);
      addImage(postingsByValue, events.get(rowIndex).after(), columnIndex, rowIndex);
    }
    memoryListener.accept(ENTRY_OVERHEAD_BYTES + (long) INDEXED_EVENT_BYTES * events.size());
    long valueMask = RowPredicate.Condition.computeValueMask(postingsByValue.keySet());
    var index = new ColumnIndex(columnIndex, valueMask, postingsByValue, lastColumnIndex);
    lastColumnIndex = index;
    return index;
  }

  private static void addImage(
      Map<Key, Postings> postingsByValue, @Nullable Row row, int columnIndex, int rowIndex) {
    if (row != null) {
      postingsByValue
          .computeIfAbsent(row.sliceValue(columnIndex), unused -> new Postings())
          .addEvent(rowIndex);
    }
  }

  /** The rows share the batch's array. */
  private synchronized List<ChangeEvent> getEvents() {
    if (decodedEvents == null) {
      List<ChangeEvent> events = new ArrayList<>(eventIndexesByRow.length);
      for (int index = eventIndexes.nextSetBit(0); index >= 0; ) {
        int endIndex = eventIndexes.nextClearBit(index);
        events.addAll(batch.decodeEvents(index, endIndex));
        index = eventIndexes.nextSetBit(endIndex);
      }
      decodedEvents = events;
      memoryListener.accept((long) DECODED_EVENT_BYTES * events.size());
    }
    return decodedEvents;
  }
}
