package io.tidemark.server.delivery;

import io.tidemark.protocol.row.TableSchema;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The events of one binary batch, divided into {@link RowGroup}s and all others. Thread-safe. */
final class BatchIndex {

  final RowGroup[] groups;

  /** The schema changes, truncates and cascades, which no selection changes. Not modified. */
  final BitSet otherEventIndexes = new BitSet(0);

  private final @Nullable RowGroup[] groupsByEvent;

  BatchIndex(EncodedBatch batch, LongConsumer memoryListener) {
    Map<Long, BitSet> indexesByGroup = new LinkedHashMap<>();
    for (int index = 0; index < batch.getEventCount(); index++) {
      TableSchema schema = batch.getRowSchema(index);
      if (schema == null) {
        otherEventIndexes.set(index);
      } else {
        indexesByGroup
            .computeIfAbsent(schema.getFingerprintWithHints(), unused -> new BitSet())
            .set(index);
      }
    }
    groups =
        indexesByGroup.values().stream()
            .map(indexes -> new RowGroup(batch, indexes, memoryListener))
            .toArray(RowGroup[]::new);
    groupsByEvent = new RowGroup[batch.getEventCount()];
    for (RowGroup group : groups) {
      for (int index : group.eventIndexesByRow) {
        groupsByEvent[index] = group;
      }
    }
  }

  /** Returns the group of event {@code index}, or null if it concerns no single row. */
  @Nullable RowGroup findGroup(int index) {
    return groupsByEvent[index];
  }
}
