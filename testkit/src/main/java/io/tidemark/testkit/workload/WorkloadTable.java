package io.tidemark.testkit.workload;

import static io.tidemark.testkit.workload.BenchSchema.FIRST_AMOUNT_CENTS;
import static io.tidemark.testkit.workload.BenchSchema.FIRST_VERSION;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongFunction;

/** One table's columns, and the values of a new row as a function of its id. Immutable. */
final class WorkloadTable {
  private final List<String> columns = new ArrayList<>();
  private final List<String> constraints = new ArrayList<>();
  private final Map<String, LongFunction<Object>> initialValues = new LinkedHashMap<>();

  WorkloadTable(String table, Set<Traffic> traffic) {
    columns.add("id BIGINT NOT NULL");
    columns.add("write_id BIGINT NOT NULL DEFAULT 0");
    columns.add("scheduled_us BIGINT NOT NULL DEFAULT 0");
    columns.add("version BIGINT NOT NULL DEFAULT " + FIRST_VERSION);
    switch (table) {
      case BenchSchema.ORDERS -> addOrderColumns(traffic);
      case BenchSchema.ITEMS -> {
        columns.add("price DECIMAL(12, 2) NOT NULL DEFAULT 4.99");
        addTextColumn("title", 80, 48);
      }
      case BenchSchema.PAYMENTS -> {
        columns.add("amount DECIMAL(12, 2) NOT NULL DEFAULT 19.99");
        columns.add("method ENUM('card', 'transfer') NOT NULL DEFAULT 'card'");
        addTextColumn("reference", 80, 64);
      }
      case BenchSchema.SHIPMENTS -> {
        columns.add("carrier VARCHAR(16) NOT NULL DEFAULT 'postal'");
        addTextColumn("tracking_number", 40, 24);
        addTextColumn("address", 120, 80);
      }
      case BenchSchema.DOCUMENTS -> columns.add("content LONGTEXT");
      case BenchSchema.MARKERS -> {}
      default -> addContactColumns(140);
    }
    boolean isChild = !traffic.isEmpty() && BenchSchema.countIdsPerOrder(table) > 0;
    if (isChild) {
      addOrderReference(table, traffic.contains(Traffic.CASCADES));
    }
    if (isChild && !table.equals(BenchSchema.ITEMS) && traffic.contains(Traffic.TEXT_KEYS)) {
      addColumn("code", "CHAR(36) NOT NULL PRIMARY KEY", WorkloadTable::generateUuid);
    } else {
      constraints.add("PRIMARY KEY (id)");
    }
  }

  String formatDefinition() {
    List<String> parts = new ArrayList<>(columns);
    parts.addAll(constraints);
    return String.join(", ", parts);
  }

  List<String> listColumnNames() {
    return columns.stream().map(column -> column.substring(0, column.indexOf(' '))).toList();
  }

  /** Returns the columns of {@link #generateValues}. */
  List<String> listInsertedColumns() {
    List<String> names = new ArrayList<>(List.of("id"));
    names.addAll(initialValues.keySet());
    return names;
  }

  List<Object> generateValues(long id) {
    List<Object> values = new ArrayList<>(List.of(id));
    initialValues.values().forEach(generator -> values.add(generator.apply(id)));
    return values;
  }

  private void addOrderColumns(Set<Traffic> traffic) {
    columns.add("amount_cents BIGINT NOT NULL DEFAULT " + FIRST_AMOUNT_CENTS);
    if (!traffic.isEmpty()) {
      columns.add("child_writes BIGINT NOT NULL DEFAULT " + BenchSchema.LOADED_ITEMS_PER_ORDER);
    }
    columns.add("quantity INT NOT NULL DEFAULT 1");
    columns.add("status VARCHAR(16) NOT NULL DEFAULT 'confirmed'");
    columns.add("currency CHAR(3) NOT NULL DEFAULT 'USD'");
    columns.add("created_at DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6)");
    if (traffic.contains(Traffic.VIRTUAL_COLUMN)) {
      columns.add("total_cents BIGINT AS (amount_cents * quantity) VIRTUAL");
    }
    if (traffic.contains(Traffic.JSON)) {
      addColumn("attributes", "JSON NOT NULL", RandomText::generateJson);
    }
    if (traffic.contains(Traffic.WIDE_ROWS)) {
      addColumn("document", "JSON NOT NULL", RandomText::generateWideJson);
    }
    addContactColumns(100);
  }

  private void addOrderReference(String table, boolean cascades) {
    addColumn("order_id", "BIGINT NOT NULL", id -> id / BenchSchema.countIdsPerOrder(table));
    constraints.add(
        cascades
            ? "FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE"
            : "KEY (order_id)");
  }

  private void addContactColumns(int noteLength) {
    addTextColumn("email", 60, 32);
    addTextColumn("address", 120, 80);
    addTextColumn("note", 200, noteLength);
  }

  private void addTextColumn(String name, int maxLength, int length) {
    addColumn(
        name,
        "VARCHAR(%d) NOT NULL".formatted(maxLength),
        id -> RandomText.generateText(id % ContactColumns.DISTINCT_COUNT, length));
  }

  private void addColumn(String name, String type, LongFunction<Object> generator) {
    columns.add(name + " " + type);
    initialValues.put(name, generator);
  }

  private static String generateUuid(long id) {
    SplittableRandom random = new SplittableRandom(id);
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }
}
