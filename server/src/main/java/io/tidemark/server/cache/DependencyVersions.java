package io.tidemark.server.cache;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Invalidates the cached records that an effect changes without naming their keys: the children of
 * a cascade, and the absence of another spelling of an inserted key. A record lists the slots on
 * which it depends, and an effect stores its {@link Sequence} number in the slots that it concerns.
 * A hash collision only causes a miss.
 *
 * <p>One thread may write while any number read under the cache's lock.
 */
final class DependencyVersions {
  static final int[] NO_SLOTS = {};

  /** Stands for the values that have no collation key, and so may equal any value. */
  private static final Key UNKNOWN_VALUES = Key.of();

  /** Stands for the primary key, whose columns can also be those of a foreign key. */
  private static final List<String> PRIMARY_KEY = List.of();

  private final long[] sequences;

  DependencyVersions(int slotCount) {
    sequences = new long[slotCount];
  }

  /**
   * Returns the slots on which {@code row} depends, or the absence of {@code key} if it is null.
   */
  int[] listSlots(CachedTable table, Key key, @Nullable Row row) {
    if (row == null) {
      return table.comparesKeysByBytes
          ? NO_SLOTS
          : new int[] {computeSlot(table, PRIMARY_KEY, table.toCollationKey(key))};
    }
    int[] slots = new int[table.policy.cascadeColumns().size()];
    int slotCount = 0;
    for (List<String> columns : table.policy.cascadeColumns()) {
      slots[slotCount++] =
          computeSlot(table, columns, table.toCollationKey(row.selectColumns(columns)));
    }
    return slots;
  }

  /** Invalidates the absence of each key that may equal {@code key}. */
  void recordKey(CachedTable table, Key key, long sequence) {
    if (!table.comparesKeysByBytes && !tryRecordValues(table, PRIMARY_KEY, key, sequence)) {
      table.absenceSequence = sequence;
    }
  }

  /** Invalidates the rows that may have {@code values}. Returns false if any row may have them. */
  boolean tryRecordCascade(CachedTable table, Key values, long sequence) {
    return table.policy.cascadeColumns().contains(values.getColumnNames())
        && tryRecordValues(table, values.getColumnNames(), values, sequence);
  }

  /** Returns whether a record written at {@code sequence} is newer than the slot's last effect. */
  boolean isCurrent(int slot, long sequence) {
    return sequences[slot] < sequence;
  }

  long getSizeBytes() {
    return (long) sequences.length * Long.BYTES;
  }

  private boolean tryRecordValues(
      CachedTable table, List<String> columns, Key values, long sequence) {
    Key collationKey = table.toCollationKey(values);
    sequences[computeSlot(table, columns, collationKey)] = sequence;
    sequences[computeSlot(table, columns, null)] = sequence;
    return collationKey != null;
  }

  private int computeSlot(CachedTable table, List<String> columns, @Nullable Key collationKey) {
    long scopeHash = 31L * table.schema.hashCode() + columns.hashCode();
    long hash =
        RowStore.mixHash(
            scopeHash, Objects.requireNonNullElse(collationKey, UNKNOWN_VALUES).hashCode());
    return RowStore.reduceHash(hash, sequences.length);
  }
}
