package io.tidemark.server.delivery;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tidemark.protocol.BoundSelection;
import io.tidemark.protocol.RowPredicate;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.security.ColumnGuard;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies one subscriber's {@link Selection} and column lists to binary batches, and adds ranges of
 * shared encodings to its deliveries. See journal/decisions/selections.md. Not thread-safe.
 */
final class EventSelector {
  /** Beyond this count the bindings are created again. */
  private static final int MAX_BINDING_COUNT = 4096;

  /** How the subscriber treats the rows of one schema. */
  private sealed interface Binding {}

  private record Rejected() implements Binding {}

  private record Failed(TidemarkException error) implements Binding {}

  private record Accepted(
      BoundSelection selection, RowPredicate predicate, RowGroup.Encoding encoding)
      implements Binding {}

  private final @Nullable Selection selection;
  private final @Nullable ColumnGuard guard;
  private final EventFormat format;
  private final BatchIndexCache indexes;
  private final LargeRowAdmission largeRows;
  private final LongObjectMap<Binding> bindingsBySchema = new LongObjectHashMap<>();
  private final BitSet selectedIndexes = new BitSet();

  /** The selected events that {@link #guard} refuses, whether or not they match. */
  private final BitSet refusedIndexes = new BitSet(0);

  private EventFilter filter;
  private boolean isInSnapshot;

  EventSelector(
      @Nullable Selection selection,
      @Nullable ColumnGuard guard,
      EventFormat format,
      EventFilter filter,
      BatchIndexCache indexes,
      LargeRowAdmission largeRows) {
    this.selection = selection;
    this.guard = guard;
    this.format = format;
    this.filter = filter;
    this.indexes = indexes;
    this.largeRows = largeRows;
  }

  /** Replaces the filter of tables. {@code changed} omits nothing while {@code isInSnapshot}. */
  void setFilter(EventFilter filter, boolean isInSnapshot) {
    this.filter = filter;
    this.isInSnapshot = isInSnapshot;
    bindingsBySchema.clear();
  }

  /**
   * Like {@link Delivery#addEvents}. It stops before a row whose schema the selection does not fit,
   * and then sets {@link Delivery#hasMore}.
   *
   * @throws TidemarkException if the subscriber has received every event before such a row
   */
  Token addEvents(
      Delivery delivery, EncodedBatch batch, Token afterToken, Token limitToken, int maxBytes) {
    if (!format.isJson()) {
      delivery.requestEarlyHeartbeat();
    }
    if (batch.getEventCount() == 0) {
      return limitToken;
    }
    BatchIndex batchIndex = indexes.getIndex(batch);
    if (!selectEvents(batch, batchIndex)) {
      return limitToken;
    }
    int startIndex = batch.findIndexAfter(afterToken);
    int endIndex = batch.findIndexAfter(limitToken);
    int index = selectedIndexes.nextSetBit(startIndex);
    while (index >= 0 && index < endIndex) {
      RowGroup group = batchIndex.findGroup(index);
      Binding binding = group == null ? null : getBinding(group);
      if (guard != null && refusedIndexes.get(index)) {
        binding = new Failed(guard.createPositionError(batch.getTable(index)));
      }
      if (binding instanceof Failed failed && delivery.getEventCount() == 0) {
        throw failed.error();
      }
      if (binding instanceof Failed
          || (index > startIndex && delivery.getByteCount() >= maxBytes)) {
        delivery.setHasMore(true);
        return index > startIndex ? batch.getToken(index - 1) : afterToken;
      }
      int runEnd = index + 1;
      if (group != null && binding instanceof Accepted accepted) {
        runEnd = Math.min(selectedIndexes.nextClearBit(index), endIndex);
        runEnd = Math.min(runEnd, group.eventIndexes.nextClearBit(index));
        int refusedIndex = refusedIndexes.nextSetBit(index);
        runEnd = refusedIndex < 0 ? runEnd : Math.min(runEnd, refusedIndex);
        runEnd = index + addRows(delivery, group, accepted, index, runEnd, maxBytes);
      } else if (filter.accepts(batch.getTable(index), batch.getScope(index))) {
        var events = batch.decodeEvents(index, runEnd);
        if (guard != null) {
          events.replaceAll(guard::redactEvent);
        }
        delivery.addAccepted(BatchEncoder.encode(events, batch.getEndToken(), format), filter);
        if (events.get(0).ddl() != null) {
          delivery.recordDdl();
        }
      }
      index = selectedIndexes.nextSetBit(runEnd);
    }
    return limitToken;
  }

  /**
   * Selects the events that pass, and those at which the subscription fails. Returns false if there
   * are none.
   */
  private boolean selectEvents(EncodedBatch batch, BatchIndex batchIndex) {
    selectedIndexes.clear();
    refusedIndexes.clear();
    addIndexes(batchIndex.otherEventIndexes);
    for (RowGroup group : batchIndex.groups) {
      Binding binding = getBinding(group);
      if (binding instanceof Accepted accepted) {
        addIndexes(group.findMatches(accepted.predicate()));
      } else if (binding instanceof Failed) {
        addIndexes(group.eventIndexes);
      }
      if (guard != null && !(binding instanceof Rejected)) {
        selectRefusedEvents(guard, batch, group);
      }
    }
    return !selectedIndexes.isEmpty();
  }

  private void selectRefusedEvents(ColumnGuard columnGuard, EncodedBatch batch, RowGroup group) {
    IntPredicate isAllowed =
        index ->
            columnGuard.allowsPosition(group.schema.getTable(), batch.getToken(index).position());
    int[] rows = group.eventIndexesByRow;
    if (!isAllowed.test(rows[0]) || !isAllowed.test(rows[rows.length - 1])) {
      group.eventIndexes.stream().filter(isAllowed.negate()).forEach(refusedIndexes::set);
      selectedIndexes.or(refusedIndexes);
    }
  }

  private void addIndexes(BitSet eventIndexes) {
    if (!eventIndexes.isEmpty()) {
      selectedIndexes.or(eventIndexes);
    }
  }

  /** Adds one or more consecutive events of {@code group}, and returns their count. */
  private int addRows(
      Delivery delivery, RowGroup group, Accepted binding, int index, int endIndex, int maxBytes) {
    // Subscribers do not share the projections of a large batch.
    EncodedBatch rows =
        group.encodeEvents(binding.encoding(), binding.selection(), largeRows::allocateEncoding);
    int firstRow = group.getRowIndex(index);
    long limitOffset = (long) rows.getOffset(firstRow) + maxBytes - delivery.getByteCount();
    int rowCount = 1;
    while (index + rowCount < endIndex && rows.getOffset(firstRow + rowCount) < limitOffset) {
      rowCount++;
    }
    delivery.addRange(rows, firstRow, firstRow + rowCount);
    return rowCount;
  }

  private Binding getBinding(RowGroup group) {
    Binding binding = bindingsBySchema.get(group.schemaKey);
    if (binding == null) {
      TableSchema schema = group.schema;
      if (bindingsBySchema.size() == MAX_BINDING_COUNT) {
        bindingsBySchema.clear();
      }
      binding = filter.accepts(schema.getTable(), group.scope) ? bindTo(schema) : new Rejected();
      bindingsBySchema.put(group.schemaKey, binding);
    }
    return binding;
  }

  private Binding bindTo(TableSchema schema) {
    try {
      BoundSelection bound =
          guard != null
              ? guard.bindSelection(selection, schema)
              : Objects.requireNonNull(selection).bindTo(schema);
      return new Accepted(
          bound,
          isInSnapshot ? bound.predicate().withoutChanged() : bound.predicate(),
          new RowGroup.Encoding(bound.projection().getSchema().getFingerprint(), format));
    } catch (TidemarkException e) {
      return new Failed(e);
    }
  }
}
