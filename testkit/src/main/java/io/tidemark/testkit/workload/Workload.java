package io.tidemark.testkit.workload;

import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.WriteSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Generates transactions as a pure function of the seed, the shard and the write id, so that a
 * consumer on another machine can tell which rows each write must change. Immutable.
 */
public final class Workload {
  private static final int PARCELS_PER_ORDER = BenchSchema.countIdsPerOrder(BenchSchema.SHIPMENTS);
  private static final String NEXT_VERSION =
      " AS new ON DUPLICATE KEY UPDATE version = %s.version + 1, write_id = new.write_id, scheduled_us = new.scheduled_us";
  private static final String UPDATE_ORDER =
      "UPDATE orders SET version = version + 1, amount_cents = amount_cents + 1, write_id = ?, scheduled_us = ? WHERE id = ?";

  private record Insert(String sql, WorkloadTable layout) {}

  private final WorkloadKind kind;
  private final boolean cascades;
  private final Map<String, Insert> insertsByTable = new HashMap<>();
  private final long seed;
  private final int orderCount;
  private final ZipfSampler orderSampler;

  /**
   * Creates a workload over {@code orderCount} initial orders with Zipf exponent {@code keySkew}.
   */
  public Workload(
      WorkloadKind kind, Set<Traffic> traffic, long seed, int orderCount, double keySkew) {
    cascades = traffic.contains(Traffic.CASCADES);
    BenchSchema.MIXED_TABLES.forEach(
        table -> insertsByTable.put(table, createInsert(table, traffic)));
    this.kind = kind;
    this.seed = new SplittableRandom(seed).nextLong();
    this.orderCount = orderCount;
    orderSampler = new ZipfSampler(orderCount, keySkew);
  }

  /** Returns write {@code writeId} of {@code shard}, whose rows will store {@code scheduledUs}. */
  public Transaction createTransaction(int shard, int writeId, long scheduledUs) {
    SplittableRandom random = new SplittableRandom(seed ^ ((long) shard << Integer.SIZE | writeId));
    TransactionBuilder builder = new TransactionBuilder(writeId, scheduledUs);
    boolean isNewOrder = random.nextInt(100) < 20;
    long orderId = isNewOrder ? (long) orderCount + writeId : orderSampler.drawRank(random);
    // The order is locked first, so transactions cannot deadlock.
    if (kind == WorkloadKind.MIXED) {
      addMixedRows(builder, orderId, isNewOrder, random);
    } else if (isNewOrder) {
      builder.insertRow(new RowId(BenchSchema.ORDERS, orderId));
    } else {
      builder.updateOrder(orderId);
    }
    if (kind == WorkloadKind.ORDERS) {
      addRelatedRows(builder, orderId, random);
    }
    return builder.build();
  }

  private static Insert createInsert(String table, Set<Traffic> traffic) {
    WorkloadTable layout = new WorkloadTable(table, traffic);
    List<String> columns = layout.listInsertedColumns();
    String onDuplicate = NEXT_VERSION.formatted(table);
    if (table.equals(BenchSchema.ORDERS) && traffic.isEmpty()) {
      onDuplicate = "";
    } else if (table.equals(BenchSchema.ORDERS)) {
      columns.add("child_writes");
      onDuplicate +=
          ", amount_cents = orders.amount_cents + 1"
              + ", child_writes = orders.child_writes + new.child_writes";
    }
    return new Insert(
        "INSERT INTO %s (write_id, scheduled_us, %s) VALUES (?, ?%s)%s"
            .formatted(
                table, String.join(", ", columns), ", ?".repeat(columns.size()), onDuplicate),
        layout);
  }

  /**
   * A new order has 1 to 4 items, and one in ten replaces an old order, which is deleted. Of the
   * other transactions 50% change only the order, 15% an item, 25% its payment and 10% a shipment.
   *
   * <p>An order's {@code child_writes} is the sum of its items' and its payment's versions in every
   * committed state.
   */
  private void addMixedRows(
      TransactionBuilder builder, long orderId, boolean isNewOrder, SplittableRandom random) {
    int percentile = random.nextInt(100);
    String table =
        isNewOrder || percentile < 15
            ? BenchSchema.ITEMS
            : percentile < 40 ? BenchSchema.PAYMENTS : BenchSchema.SHIPMENTS;
    List<RowId> children = BenchSchema.listChildren(table, orderId);
    int last = random.nextInt(children.size());
    children =
        isNewOrder || percentile < 50
            ? children.subList(isNewOrder ? 0 : last, last + 1)
            : List.of();
    builder.insertRow(new RowId(BenchSchema.ORDERS, orderId));
    builder.parameters.add(table.equals(BenchSchema.SHIPMENTS) ? 0 : children.size());
    children.forEach(builder::insertRow);
    if (isNewOrder && percentile < 10) {
      builder.deleteOrder(orderSampler.drawRank(random));
    }
  }

  /** Of all transactions 35% change only the order, 30% pay it, 20% ship it and 15% cancel it. */
  private static void addRelatedRows(
      TransactionBuilder builder, long orderId, SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 50) {
      builder.insertRow(new RowId(BenchSchema.PAYMENTS, orderId));
      int parcelCount = percentile < 20 ? 1 + random.nextInt(PARCELS_PER_ORDER) : 0;
      for (int parcel = 0; parcel < parcelCount; parcel++) {
        builder.insertRow(new RowId(BenchSchema.SHIPMENTS, orderId * PARCELS_PER_ORDER + parcel));
      }
    } else if (percentile < 65) {
      builder.deleteRow(BenchSchema.PAYMENTS, orderId);
      for (int parcel = 0; parcel < PARCELS_PER_ORDER; parcel++) {
        builder.deleteRow(BenchSchema.SHIPMENTS, orderId * PARCELS_PER_ORDER + parcel);
      }
    }
  }

  private final class TransactionBuilder {
    private final long writeId;
    private final long scheduledUs;
    private final List<String> statements = new ArrayList<>();
    private final List<Object> parameters = new ArrayList<>();
    private final List<RowId> written = new ArrayList<>();
    private final List<RowId> deleted = new ArrayList<>();

    TransactionBuilder(long writeId, long scheduledUs) {
      this.writeId = writeId;
      this.scheduledUs = scheduledUs;
    }

    void updateOrder(long id) {
      statements.add(UPDATE_ORDER);
      Collections.addAll(parameters, writeId, scheduledUs, id);
      written.add(new RowId(BenchSchema.ORDERS, id));
    }

    void insertRow(RowId row) {
      Insert insert = Objects.requireNonNull(insertsByTable.get(row.table()));
      statements.add(insert.sql());
      Collections.addAll(parameters, writeId, scheduledUs);
      parameters.addAll(insert.layout().generateValues(row.id()));
      written.add(row);
    }

    void deleteOrder(long id) {
      deleteRow(BenchSchema.ORDERS, id);
      for (String table : BenchSchema.MIXED_TABLES) {
        if (!cascades && !table.equals(BenchSchema.ORDERS)) {
          statements.add("DELETE FROM " + table + " WHERE order_id = ?");
          parameters.add(id);
          deleted.addAll(BenchSchema.listChildren(table, id));
        }
      }
    }

    void deleteRow(String table, long id) {
      statements.add("DELETE FROM " + table + " WHERE id = ?");
      parameters.add(id);
      deleted.add(new RowId(table, id));
    }

    Transaction build() {
      String sql =
          statements.size() == 1
              ? statements.get(0)
              : "START TRANSACTION; " + String.join("; ", statements) + "; COMMIT";
      return new Transaction(sql, List.copyOf(parameters), new WriteSet(written, deleted));
    }
  }
}
