package io.tidemark.it.fault;

import io.tidemark.client.JdbcClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Changes the orders of shard 0, and adds and drops one of their columns. Each transaction also
 * inserts its id into {@link #WRITES}, so SQL tells which ones were saved.
 */
final class FeatureWriters {
  static final String DATABASE = "features";
  static final String ORDERS = DATABASE + ".orders";
  static final String WRITES = DATABASE + ".writes";
  static final String CUSTOMERS = DATABASE + ".customers";
  static final int CUSTOMER_COUNT = 1000;
  static final List<String> COLUMNS =
      List.of("id", "write_id", "warehouse", "status", FeatureView.HIDDEN_PREFIX, "note");
  static final String TEMPORARY_COLUMN = FeatureView.HIDDEN_PREFIX + "_extra";

  private static final List<String> STATUSES = List.of("NEW", "PAID", "SHIPPED");
  private static final int ORDER_COUNT = 200;
  private static final int WRITER_COUNT = 3;
  private static final long WRITE_INTERVAL_MS = 60;
  private static final long DDL_INTERVAL_MS = 7000;

  /** The events of this many rows exceed the 8 KiB from which a frame is compressed. */
  private static final int BULK_ROW_COUNT = 50;

  private final JdbcClient jdbc;
  private final FeatureHistory history;
  private final RequestLoops loops;
  private final AtomicLong lastWriteId = new AtomicLong();
  private boolean addsColumn;

  FeatureWriters(JdbcClient jdbc, FeatureHistory history, RequestLoops loops) {
    this.jdbc = jdbc;
    this.history = history;
    this.loops = loops;
  }

  static String[] listSetupStatements() {
    return new String[] {
      "CREATE DATABASE " + DATABASE,
      "CREATE TABLE " + WRITES + " (id BIGINT PRIMARY KEY)",
      """
      CREATE TABLE %s (id INT PRIMARY KEY, write_id BIGINT, warehouse INT, status VARCHAR(8),
        %s VARCHAR(40), note VARCHAR(300))"""
          .formatted(ORDERS, FeatureView.HIDDEN_PREFIX),
      "CREATE TABLE " + CUSTOMERS + " (id INT PRIMARY KEY)",
      """
      INSERT %s WITH RECURSIVE n (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id < %d)
      SELECT id FROM n"""
          .formatted(CUSTOMERS, CUSTOMER_COUNT - 1)
    };
  }

  /** Returns the row that {@code writeId} stores. Versions share most bytes, which gives deltas. */
  static Map<String, String> computeRow(long writeId, long id) {
    var random = new Random(writeId * ORDER_COUNT + id);
    return Map.of(
        "id",
        Long.toString(id),
        "write_id",
        Long.toString(writeId),
        "warehouse",
        Integer.toString(random.nextInt(3)),
        "status",
        STATUSES.get(random.nextInt(STATUSES.size())),
        FeatureView.HIDDEN_PREFIX,
        "card " + random.nextInt(),
        "note",
        "a".repeat(random.nextInt(3)) + ("order " + id + ";").repeat(14) + random.nextInt(2));
  }

  void startWriters(long seed) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      loops.startLoop(new Random(seed + index), WRITE_INTERVAL_MS, this::writeUntilFailure);
    }
    loops.startLoop(TEMPORARY_COLUMN, DDL_INTERVAL_MS, this::toggleColumn);
  }

  private void writeUntilFailure(Random random) throws SQLException, InterruptedException {
    try (Connection connection = jdbc.getPrimaryDataSource(0).getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (; !loops.isStopped(); Thread.sleep(WRITE_INTERVAL_MS)) {
        commitTransaction(statement, random);
      }
    }
  }

  private void commitTransaction(Statement statement, Random random) throws SQLException {
    long writeId = lastWriteId.incrementAndGet();
    int rowCount = random.nextInt(30) == 0 ? BULK_ROW_COUNT : random.nextInt(2, 5);
    List<Long> ids =
        random.longs(0, ORDER_COUNT).distinct().limit(rowCount).sorted().boxed().toList();
    List<Long> upsertedIds = ids.subList(0, rowCount - 1);
    Long deletedId = random.nextInt(3) == 0 ? ids.get(rowCount - 1) : null;
    Long acknowledgmentNs = null;
    try {
      statement.execute("INSERT %s VALUES (%d)".formatted(WRITES, writeId));
      statement.execute(formatUpsert(writeId, upsertedIds));
      if (deletedId != null) {
        statement.execute("DELETE FROM %s WHERE id = %d".formatted(ORDERS, deletedId));
      }
      statement.getConnection().commit();
      acknowledgmentNs = System.nanoTime();
    } finally {
      history.writes.add(
          new FeatureHistory.Write(writeId, upsertedIds, deletedId, acknowledgmentNs));
    }
  }

  private static String formatUpsert(long writeId, List<Long> ids) {
    return "INSERT %s (%s) VALUES %s AS new ON DUPLICATE KEY UPDATE %s"
        .formatted(
            ORDERS,
            String.join(", ", COLUMNS),
            ids.stream()
                .map(id -> computeRow(writeId, id))
                .map(row -> COLUMNS.stream().map(row::get).collect(Collectors.joining("', '")))
                .collect(Collectors.joining("'), ('", "('", "')")),
            COLUMNS.stream()
                .map(name -> name + " = new." + name)
                .collect(Collectors.joining(", ")));
  }

  /** After an unknown outcome one statement may fail, and the next one succeeds. */
  private void toggleColumn(String name) throws SQLException {
    addsColumn = !addsColumn;
    try (Connection connection = jdbc.getPrimaryDataSource(0).getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "ALTER TABLE %s %s"
              .formatted(ORDERS, addsColumn ? "ADD " + name + " INT DEFAULT 7" : "DROP " + name));
    }
  }
}
