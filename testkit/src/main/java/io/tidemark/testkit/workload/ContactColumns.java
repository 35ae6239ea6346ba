package io.tidemark.testkit.workload;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Checks the text columns at the end of an order or a customer. Thread-safe. */
final class ContactColumns {
  /** Text repeats after this many ids, so that a check needs no generation. */
  static final int DISTINCT_COUNT = 1 << 16;

  static final ContactColumns ORDERS = new ContactColumns(BenchSchema.ORDERS);
  static final ContactColumns CUSTOMERS = new ContactColumns(BenchSchema.CUSTOMERS);

  private final WorkloadTable layout;
  private final AtomicReferenceArray<byte[]> encodedValues =
      new AtomicReferenceArray<>(DISTINCT_COUNT);

  private ContactColumns(String table) {
    layout = new WorkloadTable(table, Set.of());
  }

  boolean matchesRow(Row row, long id) {
    int index = (int) (id % DISTINCT_COUNT);
    byte[] expected = encodedValues.get(index);
    if (expected == null) {
      expected = Key.of(layout.generateValues(id).stream().skip(1).toArray()).toByteArray();
      encodedValues.set(index, expected);
    }
    return hasSuffix(row, expected);
  }

  static boolean hasSuffix(Row row, byte[] expected) {
    int end = row.getOffset() + row.getLength();
    return row.getLength() >= expected.length
        && Arrays.equals(row.getArray(), end - expected.length, end, expected, 0, expected.length);
  }
}
