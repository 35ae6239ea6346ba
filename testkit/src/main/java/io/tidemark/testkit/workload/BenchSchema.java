package io.tidemark.testkit.workload;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import io.tidemark.testkit.history.RowDigest;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.RowImage;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one run, in a database of their own. Every table starts with the columns {@code
 * id}, {@code write_id}, {@code scheduled_us} and {@code version}. Immutable.
 */
public record BenchSchema(String database) {
  /** Orders of about 280 bytes. */
  public static final String ORDERS = "orders";

  /** At most one payment per order, with the order's id. */
  public static final String PAYMENTS = "payments";

  /** At most two shipments per order, with the ids 2 n and 2 n + 1 for order n. */
  public static final String SHIPMENTS = "shipments";

  /** Rows that are read but never written during a run, so no event puts them in a row cache. */
  public static final String CUSTOMERS = "customers";

  /** Rows whose events delimit the run in each shard's stream. */
  public static final String MARKERS = "markers";

  /** The tables that transactions change. */
  public static final List<String> WRITTEN_TABLES = List.of(ORDERS, PAYMENTS, SHIPMENTS);

  /** The marker that precedes the run's first write. */
  public static final long START_MARKER_ID = 1;

  /** The marker that follows the run's last write. */
  public static final long END_MARKER_ID = 2;

  static final long FIRST_VERSION = 1;
  static final long FIRST_AMOUNT_CENTS = 1999;

  private static final String EMAIL = "0".repeat(32);
  private static final String ADDRESS = "0".repeat(80);
  private static final String ORDER_NOTE = "0".repeat(100);
  private static final String CUSTOMER_NOTE = "0".repeat(140);

  /** The encoded text columns at the end of every order. */
  static final byte[] ORDER_TEXT_VALUES = Key.of(EMAIL, ADDRESS, ORDER_NOTE).toByteArray();

  private static final int LOAD_BATCH_ROW_COUNT = 1000;
  private static final List<String> COMMON_COLUMNS =
      List.of(
          "id BIGINT PRIMARY KEY",
          "write_id BIGINT NOT NULL DEFAULT 0",
          "scheduled_us BIGINT NOT NULL DEFAULT 0",
          "version BIGINT NOT NULL DEFAULT " + FIRST_VERSION);
  private static final Map<String, List<String>> OTHER_COLUMNS =
      Map.of(
          ORDERS,
              List.of(
                  "amount_cents BIGINT NOT NULL DEFAULT " + FIRST_AMOUNT_CENTS,
                  "quantity INT NOT NULL DEFAULT 1",
                  "status VARCHAR(16) NOT NULL DEFAULT 'confirmed'",
                  "currency CHAR(3) NOT NULL DEFAULT 'USD'",
                  "created_at DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6)",
                  defineTextColumn("email", 60, EMAIL),
                  defineTextColumn("address", 120, ADDRESS),
                  defineTextColumn("note", 200, ORDER_NOTE)),
          PAYMENTS,
              List.of(
                  "amount DECIMAL(12, 2) NOT NULL DEFAULT 19.99",
                  "method ENUM('card', 'transfer') NOT NULL DEFAULT 'card'",
                  defineTextColumn("reference", 80, "0".repeat(64))),
          SHIPMENTS,
              List.of(
                  "carrier VARCHAR(16) NOT NULL DEFAULT 'postal'",
                  defineTextColumn("tracking_number", 40, "0".repeat(24)),
                  defineTextColumn("address", 120, ADDRESS)),
          CUSTOMERS,
              List.of(
                  defineTextColumn("email", 60, EMAIL),
                  defineTextColumn("address", 120, ADDRESS),
                  defineTextColumn("note", 200, CUSTOMER_NOTE)),
          MARKERS, List.of());

  /** The encoded default values of a customer's columns after {@code id}. */
  private static final byte[] CUSTOMER_VALUES =
      Key.of(0, 0, FIRST_VERSION, EMAIL, ADDRESS, CUSTOMER_NOTE).toByteArray();

  /** Creates the database and loads ids 1 to n into each table of {@code initialRowCounts}. */
  public void createTables(Connection connection, Map<String, Integer> initialRowCounts)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + TableName.quoteIdentifier(database));
      for (String table : List.of(ORDERS, PAYMENTS, SHIPMENTS, CUSTOMERS)) {
        createTable(statement, table);
        loadRows(statement, table, initialRowCounts.getOrDefault(table, 0));
      }
      // DDL comes last because it clears the row caches: every run starts with them empty.
      createTable(statement, MARKERS);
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
    for (String table : WRITTEN_TABLES) {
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
  public @Nullable RowImage queryImage(Connection connection, RowId row) throws SQLException {
    String sql =
        "SELECT write_id, %s FROM %s WHERE id = %d"
            .formatted(formatChecksum(row.table()), getTable(row.table()).toSql(), row.id());
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? new RowImage(result.getLong(1), result.getLong(2)) : null;
    }
  }

  /** Returns the qualified name of {@code table}. */
  public TableName getTable(String table) {
    return new TableName(database, table);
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
    byte[] expected =
        ByteBuffer.allocate(key.getLength() + CUSTOMER_VALUES.length)
            .put(key.toByteArray())
            .put(CUSTOMER_VALUES)
            .array();
    return row != null && Arrays.equals(row.toByteArray(), expected);
  }

  /** Returns the image of {@code row}, or null if that is null. */
  public static @Nullable RowImage toImage(@Nullable Row row) {
    return row == null ? null : RowImage.of(row.getLong("write_id"), row.getValues().stream());
  }

  private void createTable(Statement statement, String table) throws SQLException {
    statement.execute(
        "CREATE TABLE %s (%s)"
            .formatted(
                getTable(table).toSql(), streamColumns(table).collect(Collectors.joining(", "))));
  }

  private void loadRows(Statement statement, String table, int rowCount) throws SQLException {
    for (int firstId = 1; firstId <= rowCount; firstId += LOAD_BATCH_ROW_COUNT) {
      statement.execute(
          "INSERT INTO %s (id) WITH RECURSIVE ids (id) AS (SELECT %d UNION ALL SELECT id + 1 FROM ids WHERE id < %d) SELECT id FROM ids"
              .formatted(
                  getTable(table).toSql(),
                  firstId,
                  Math.min(rowCount, firstId + LOAD_BATCH_ROW_COUNT - 1)));
    }
  }

  private static String formatChecksum(String table) {
    return streamColumns(table)
        .map(column -> column.substring(0, column.indexOf(' ')))
        .collect(Collectors.joining(", ", "CRC32(CONCAT_WS('|', ", "))"));
  }

  private static Stream<String> streamColumns(String table) {
    return Stream.concat(
        COMMON_COLUMNS.stream(), Objects.requireNonNull(OTHER_COLUMNS.get(table)).stream());
  }

  private static String defineTextColumn(String name, int maxLength, String defaultValue) {
    return "%s VARCHAR(%d) NOT NULL DEFAULT '%s'".formatted(name, maxLength, defaultValue);
  }
}
