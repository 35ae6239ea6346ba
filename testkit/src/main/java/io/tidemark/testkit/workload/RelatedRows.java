package io.tidemark.testkit.workload;

import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import io.tidemark.protocol.wire.ReadRequest;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;

/** Reads an order with its items and payments, and checks the answer. Thread-safe. */
public final class RelatedRows {
  private static final int CACHED_ROW_COUNT = 1 << 16;
  private static final List<String> WHERE_COLUMNS = List.of("order_id");
  private static final Map<BenchSchema, RelatedRows> INSTANCES = new ConcurrentHashMap<>();

  /** The encoded columns that follow {@code version} in the row {@code id}. */
  private record Content(long id, byte[] bytes) {}

  private record ChildTable(
      TableName name,
      int idsPerOrder,
      WorkloadTable layout,
      List<Object> defaultValues,
      AtomicReferenceArray<Content> contents) {
    ChildTable(BenchSchema schema, String table, Object... defaultValues) {
      this(
          schema.getTable(table),
          BenchSchema.countIdsPerOrder(table),
          new WorkloadTable(table, schema.traffic()),
          List.of(defaultValues),
          new AtomicReferenceArray<>(CACHED_ROW_COUNT));
    }

    boolean hasContent(Row row, long id) {
      int index = (int) (id % CACHED_ROW_COUNT);
      Content content = contents.get(index);
      if (content == null || content.id() != id) {
        Stream<Object> values =
            Stream.concat(defaultValues.stream(), layout.generateValues(id).stream().skip(1));
        content = new Content(id, Key.of(values.toArray()).toByteArray());
        contents.set(index, content);
      }
      return ContactColumns.hasSuffix(row, content.bytes());
    }
  }

  private final TableName orders;
  private final List<ChildTable> childTables;

  private RelatedRows(BenchSchema schema) {
    orders = schema.getTable(BenchSchema.ORDERS);
    childTables =
        List.of(
            new ChildTable(schema, BenchSchema.ITEMS, new BigDecimal("4.99")),
            new ChildTable(schema, BenchSchema.PAYMENTS, new BigDecimal("19.99"), "card"));
  }

  /** Returns the instance that all consumers of {@code schema} share, with its generated rows. */
  public static RelatedRows of(BenchSchema schema) {
    return INSTANCES.computeIfAbsent(schema, RelatedRows::new);
  }

  /** Returns the reads of the order with {@code orderKey} and then of its children. */
  public List<ReadRequest> createRequests(Key orderKey) {
    Key values = orderKey.withColumnNames(WHERE_COLUMNS);
    return List.of(
        ReadRequest.of(orders, List.of(orderKey)),
        ReadRequest.ofWhere(childTables.get(0).name(), values),
        ReadRequest.ofWhere(childTables.get(1).name(), values));
  }

  /**
   * Returns whether the children in {@code result} are intact, ordered and of the same committed
   * state as its order, whose {@code child_writes} is the sum of their versions.
   */
  public boolean isConsistent(MultiReadResult result, long orderId) {
    long versionSum = 0;
    for (int index = 0; index < childTables.size(); index++) {
      ChildTable table = childTables.get(index);
      long previousId = -1;
      for (Row row : result.getRows(index + 1)) {
        ValueReader reader = row.openReader();
        long id = BenchSchema.readLong(reader, 0);
        if (id <= previousId || id / table.idsPerOrder() != orderId || !table.hasContent(row, id)) {
          return false;
        }
        previousId = id;
        versionSum += BenchSchema.readLong(reader, 2);
      }
    }
    Row order = result.getFirstRow(0);
    return versionSum
        == (order == null
            ? 0
            : BenchSchema.readLong(
                order.openReader(), order.getSchema().getColumnIndex("child_writes")));
  }
}
