package io.tidemark.testkit.workload;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowDigest;
import io.tidemark.testkit.history.RowId;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one run, in a database of their own. Every table starts with the columns {@code
 * id}, {@code write_id}, {@code scheduled_us} and {@code version}. Immutable.
 *
 * @param traffic the parts of the mixed workload; empty for the other workloads
 */
public record BenchSchema(String database, Set<Traffic> traffic) {
  /** Orders of about 280 bytes. */
  public static final String ORDERS = "orders";

  /** At most one payment per order, with the order's id. */
  public static final String PAYMENTS = "payments";

  /** At most two shipments per order, with the ids 2 n and 2 n + 1 for order n. */
  public static final String SHIPMENTS = "shipments";

  /** In the mixed workload, at most four items per order, with ids from 4 n for order n. */
  public static final String ITEMS = "items";

  /** The start of the name under which a migration builds the next {@link #LEDGER}. */
  public static final String LEDGER_COPY_PREFIX = "ledger_copy_";

  /** Rows that are read but never written during a run, so no event puts them in a row cache. */
  public static final String CUSTOMERS = "customers";

  /** Rows whose events delimit the run in each shard's stream. */
  public static final String MARKERS = "markers";

  /** The tables that transactions change. */
  public static final List<String> WRITTEN_TABLES = List.of(ORDERS, PAYMENTS, SHIPMENTS);

  /** The tables that transactions of the mixed workload change. */
  public static final List<String> MIXED_TABLES = List.of(ORDERS, ITEMS, PAYMENTS, SHIPMENTS);

  /** The marker that precedes the run's first write. */
  public static final long START_MARKER_ID = 1;

  /** The marker that follows the run's last write. */
  public static final long END_MARKER_ID = 2;

  static final long FIRST_VERSION = 1;
  static final long FIRST_AMOUNT_CENTS = 1999;

  static final String STOCK = "stock";
  static final String DOCUMENTS = "documents";
  static final String LEDGER = "ledger";
  static final String ARCHIVE = "archive";
  static final int LOADED_ITEMS_PER_ORDER = 2;
  static final int IDLE_TABLE_COUNT = 5000;

  private static final int LOAD_BATCH_ROW_COUNT = 1000;

  /** Returns how many consecutive ids of {@code table} belong to one order, or 0. */
  public static int countIdsPerOrder(String table) {
    return switch (table) {
      case PAYMENTS -> 1;
      case SHIPMENTS -> 2;
      case ITEMS -> 4;
      default -> 0;
    };
  }

  /** Returns the rows of the child {@code table} that order {@code orderId} can have. */
  public static List<RowId> listChildren(String table, long orderId) {
    int count = countIdsPerOrder(table);
    return LongStream.range(orderId * count, (orderId + 1) * count)
        .mapToObj(id -> new RowId(table, id))
        .toList();
  }

  /**
   * Creates the database and loads ids 1 to n into each table of {@code initialRowCounts}. A job's
   * table gets as many rows as the orders.
   */
  public void createTables(Connection connection, Map<String, Integer> initialRowCounts)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + TableName.quoteIdentifier(database));
      statement.execute("USE " + TableName.quoteIdentifier(database));
      int orderCount = initialRowCounts.getOrDefault(ORDERS, 0);
      Map<String, LongStream> idsByTable = new LinkedHashMap<>();
      for (String table : List.of(ORDERS, PAYMENTS, SHIPMENTS, CUSTOMERS, DOCUMENTS, MARKERS)) {
        idsByTable.put(table, LongStream.rangeClosed(1, initialRowCounts.getOrDefault(table, 0)));
      }
      if (!traffic.isEmpty()) {
        idsByTable.put(
            ITEMS,
            LongStream.rangeClosed(1, orderCount)
                .flatMap(
                    id ->
                        listChildren(ITEMS, id).stream()
                            .limit(LOADED_ITEMS_PER_ORDER)
                            .mapToLong(RowId::id)));
      }
      for (Job job : Job.selectJobs(traffic)) {
        idsByTable.putIfAbsent(job.getTable(), LongStream.rangeClosed(1, orderCount));
      }
      for (Map.Entry<String, LongStream> entry : idsByTable.entrySet()) {
        // No row cache follows the rename, so every run starts without cached rows.
        WorkloadTable layout = new WorkloadTable(entry.getKey(), traffic);
        statement.execute("CREATE TABLE loading (" + layout.formatDefinition() + ")");
        loadRows(connection, layout, entry.getValue().toArray());
        statement.execute("RENAME TABLE loading TO " + entry.getKey());
      }
      for (int index = 1;
          index <= IDLE_TABLE_COUNT && traffic.contains(Traffic.FREQUENT_DDL);
          index++) {
        statement.execute("CREATE TABLE idle_" + index + " (id INT PRIMARY KEY, name TEXT)");
      }
    }
  }

  /** Drops the database. */
  public void dropTables(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("DROP DATABASE IF EXISTS " + TableName.quoteIdentifier(database));
    }
  }

  /** Writes the marker row {@code markerId}. Each call causes an event, so it can be retried. */
  public void writeMarker(Connection connection, long markerId) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "INSERT INTO %s (id) VALUES (%d) ON DUPLICATE KEY UPDATE version = version + 1"
              .formatted(getTable(MARKERS).toSql(), markerId));
    }
  }

  /** Lets MySQL compute the digest of the workload's rows with {@code write_id >= minWriteId}. */
  public RowDigest queryDigest(Connection connection, long minWriteId) throws SQLException {
    RowDigest digest = RowDigest.EMPTY;
    for (String table : traffic.isEmpty() ? WRITTEN_TABLES : MIXED_TABLES) {
      String sql =
          "SELECT COUNT(*), SUM(%s) FROM %s WHERE write_id >= %d"
              .formatted(formatChecksum(table), getTable(table).toSql(), minWriteId);
      try (Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery(sql)) {
        result.next();
        digest = digest.plus(new RowDigest(result.getLong(1), result.getLong(2)));
      }
    }
    return digest;
  }

  /** Lets MySQL compute the image of {@code row}. Returns null if the row is absent. */
  public @Nullable RecordedRow queryImage(Connection connection, RowId row) throws SQLException {
    String sql =
        "SELECT write_id, %s FROM %s WHERE id = %d"
            .formatted(formatChecksum(row.table()), getTable(row.table()).toSql(), row.id());
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? new RecordedRow(result.getLong(1), result.getLong(2)) : null;
    }
  }

  /** Returns the qualified name of {@code table}. */
  public TableName getTable(String table) {
    return new TableName(database, table);
  }

  /** Returns the {@code id} of {@code row}, which need not be its key. */
  public static long getId(Row row) {
    return readLong(row.openReader(), 0);
  }

  /** Returns the time for which the write of {@code row} was scheduled. */
  public static long getScheduledUs(Row row) {
    // A reader avoids the offset table that Row builds for access by index.
    return readLong(row.openReader(), 2);
  }

  /** Skips {@code skippedCount} values and returns the next one. */
  static long readLong(ValueReader reader, int skippedCount) {
    for (int index = 0; index <= skippedCount; index++) {
      reader.next();
    }
    return reader.getLong();
  }

  /** Returns whether {@code row} is the complete, unchanged customer with {@code key}. */
  public static boolean isCustomer(@Nullable Row row, Key key) {
    if (row == null) {
      return false;
    }
    ValueReader reader = row.openReader();
    long id = key.getLong(0);
    return readLong(reader, 0) == id
        && readLong(reader, 0) == 0
        && readLong(reader, 0) == 0
        && readLong(reader, 0) == FIRST_VERSION
        && ContactColumns.CUSTOMERS.matchesRow(row, id);
  }

  /** Returns the image of {@code row}, or null if that is null. */
  public static @Nullable RecordedRow toImage(@Nullable Row row) {
    return row == null ? null : RecordedRow.of(row.getLong("write_id"), row.getValues().stream());
  }

  private static void loadRows(Connection connection, WorkloadTable layout, long[] ids)
      throws SQLException {
    List<String> columns = layout.listInsertedColumns();
    String placeholders = "(?" + ", ?".repeat(columns.size() - 1) + ")";
    for (int start = 0; start < ids.length; start += LOAD_BATCH_ROW_COUNT) {
      long[] batch =
          Arrays.copyOfRange(ids, start, Math.min(ids.length, start + LOAD_BATCH_ROW_COUNT));
      String sql =
          "INSERT INTO loading (%s) VALUES %s"
              .formatted(
                  String.join(", ", columns),
                  String.join(", ", Collections.nCopies(batch.length, placeholders)));
      try (PreparedStatement insert = connection.prepareStatement(sql)) {
        int index = 1;
        for (long id : batch) {
          for (Object value : layout.generateValues(id)) {
            insert.setObject(index++, value);
          }
        }
        insert.execute();
      }
    }
  }

  private String formatChecksum(String table) {
    return new WorkloadTable(table, traffic)
        .listColumnNames().stream()
            .collect(Collectors.joining(", ", "CRC32(CONCAT_WS('|', ", "))"));
  }
}
