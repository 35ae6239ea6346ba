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
import java.util.BitSet;

/**
 * Applies one subscriber's {@link Selection} to binary batches, and adds ranges of shared encodings
 * to its deliveries. See journal/decisions/selections.md. Not thread-safe.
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

  private final Selection selection;
  private final EventFormat format;
  private final BatchIndexCache indexes;
  private final LargeRowAdmission largeRows;
  private final LongObjectMap<Binding> bindingsBySchema = new LongObjectHashMap<>();
  private final BitSet selectedIndexes = new BitSet();
  private EventFilter filter;
  private boolean isInSnapshot;

  EventSelector(
      Selection selection,
      EventFormat format,
      EventFilter filter,
      BatchIndexCache indexes,
      LargeRowAdmission largeRows) {
    this.selection = selection;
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
    if (!selectEvents(batchIndex)) {
      return limitToken;
    }
    int startIndex = batch.findIndexAfter(afterToken);
    int endIndex = batch.findIndexAfter(limitToken);
    int index = selectedIndexes.nextSetBit(startIndex);
    while (index >= 0 && index < endIndex) {
      RowGroup group = batchIndex.findGroup(index);
      Binding binding = group == null ? null : getBinding(group);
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
        runEnd = index + addRows(delivery, group, accepted, index, runEnd, maxBytes);
      } else if (filter.accepts(batch.getTable(index), batch.getScope(index))) {
        var events = batch.decodeEvents(index, runEnd);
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
  private boolean selectEvents(BatchIndex batchIndex) {
    selectedIndexes.clear();
    addIndexes(batchIndex.otherEventIndexes);
    for (RowGroup group : batchIndex.groups) {
      Binding binding = getBinding(group);
      if (binding instanceof Accepted accepted) {
        addIndexes(group.findMatches(accepted.predicate()));
      } else if (binding instanceof Failed) {
        addIndexes(group.eventIndexes);
      }
    }
    return !selectedIndexes.isEmpty();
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
      BoundSelection bound = selection.bindTo(schema);
      return new Accepted(
          bound,
          isInSnapshot ? bound.predicate().withoutChanged() : bound.predicate(),
          new RowGroup.Encoding(bound.projection().getSchema().getFingerprint(), format));
    } catch (TidemarkException e) {
      return new Failed(e);
    }
  }
}
