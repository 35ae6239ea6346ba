package io.tidemark.testkit.workload;

import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.WriteSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates transactions as a pure function of the seed, the shard and the write id, so that a
 * consumer on another machine can tell which rows each write must change. Immutable.
 */
public final class Workload {
  private static final int PARCELS_PER_ORDER = 2;
  private static final String NEXT_VERSION =
      " AS new ON DUPLICATE KEY UPDATE version = %s.version + 1, write_id = new.write_id, scheduled_us = new.scheduled_us";
  private static final String INSERT_ORDER =
      "INSERT INTO orders (write_id, scheduled_us, id) VALUES (?, ?, ?)";
  private static final String UPDATE_ORDER =
      "UPDATE orders SET version = version + 1, amount_cents = amount_cents + 1, write_id = ?, scheduled_us = ? WHERE id = ?";
  private static final String UPSERT_PAYMENT =
      "INSERT INTO payments (write_id, scheduled_us, id) VALUES (?, ?, ?)"
          + NEXT_VERSION.formatted(BenchSchema.PAYMENTS);
  private static final String UPSERT_SHIPMENT =
      "INSERT INTO shipments (write_id, scheduled_us, id) VALUES (?, ?, ?)"
          + NEXT_VERSION.formatted(BenchSchema.SHIPMENTS);

  private final WorkloadKind kind;
  private final long seed;
  private final int orderCount;
  private final ZipfSampler orderSampler;

  /**
   * Creates a workload over {@code orderCount} initial orders with Zipf exponent {@code keySkew}.
   */
  public Workload(WorkloadKind kind, long seed, int orderCount, double keySkew) {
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
    builder.writeRow(isNewOrder ? INSERT_ORDER : UPDATE_ORDER, BenchSchema.ORDERS, orderId);
    if (kind == WorkloadKind.ORDERS) {
      addRelatedRows(builder, orderId, random);
    }
    return builder.build();
  }

  /** Of all transactions 35% change only the order, 30% pay it, 20% ship it and 15% cancel it. */
  private static void addRelatedRows(
      TransactionBuilder builder, long orderId, SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 50) {
      builder.writeRow(UPSERT_PAYMENT, BenchSchema.PAYMENTS, orderId);
      int parcelCount = percentile < 20 ? 1 + random.nextInt(PARCELS_PER_ORDER) : 0;
      for (int parcel = 0; parcel < parcelCount; parcel++) {
        builder.writeRow(
            UPSERT_SHIPMENT, BenchSchema.SHIPMENTS, orderId * PARCELS_PER_ORDER + parcel);
      }
    } else if (percentile < 65) {
      builder.deleteRow(BenchSchema.PAYMENTS, orderId);
      for (int parcel = 0; parcel < PARCELS_PER_ORDER; parcel++) {
        builder.deleteRow(BenchSchema.SHIPMENTS, orderId * PARCELS_PER_ORDER + parcel);
      }
    }
  }

  private static final class TransactionBuilder {
    private final long writeId;
    private final long scheduledUs;
    private final List<String> statements = new ArrayList<>();
    private final List<Long> parameters = new ArrayList<>();
    private final List<RowId> written = new ArrayList<>();
    private final List<RowId> deleted = new ArrayList<>();

    TransactionBuilder(long writeId, long scheduledUs) {
      this.writeId = writeId;
      this.scheduledUs = scheduledUs;
    }

    void writeRow(String sql, String table, long id) {
      statements.add(sql);
      Collections.addAll(parameters, writeId, scheduledUs, id);
      written.add(new RowId(table, id));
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
