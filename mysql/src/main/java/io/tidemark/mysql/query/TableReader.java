package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows with SQL, in the same bytes as the binlog decoder gives. Every method needs a
 * connection on which {@link #SESSION_SQL} has run. Stateless and thread-safe.
 */
public final class TableReader {
  /**
   * The session settings that print stored values as events have them, compute virtual columns
   * under the server's {@code sql_mode}, keep long key lists on the primary index, and sort keys
   * with an index prefix by their whole prefix.
   */
  public static final String SESSION_SQL =
      "SET SESSION time_zone = '+00:00',"
          + " sql_mode = REPLACE(@@global.sql_mode, 'PAD_CHAR_TO_FULL_LENGTH', ''),"
          + " character_set_results = utf8mb4, transaction_isolation = 'REPEATABLE-READ',"
          + " show_gipk_in_create_table_and_information_schema = ON,"
          + " range_optimizer_max_mem_size = 0, eq_range_index_dive_limit = 1,"
          + " max_sort_length = 65536, sort_buffer_size = 8388608";

  private static final String TABLES_SQL =
      "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES"
          + " WHERE TABLE_TYPE = 'BASE TABLE' AND TABLE_SCHEMA NOT IN "
          + SystemDatabases.SQL_LIST;

  private TableReader() {}

  /** Returns the base tables outside the system databases, in their natural order. */
  public static List<TableName> listTables(Connection connection) throws SQLException {
    List<TableName> tables = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(TABLES_SQL)) {
      while (result.next()) {
        tables.add(new TableName(result.getString(1), result.getString(2)));
      }
    }
    Collections.sort(tables);
    return tables;
  }

  /**
   * Describes a table or view, or returns null if it does not exist or is in a system database. It
   * runs its own transaction, so {@code connection} must have none open.
   *
   * @throws TidemarkException INVALID_REQUEST if a stored generated column can differ between
   *     copies
   */
  public static @Nullable TableDescription describeTable(Connection connection, TableName table)
      throws SQLException {
    return TableDescriber.describeTable(connection, table);
  }

  /**
   * Reads rows from one snapshot. The result is aligned with {@code keys}, and null where a row is
   * absent. Keys compare as they do in MySQL, so a row's own key can differ from the requested one.
   *
   * @throws IllegalArgumentException if a key does not fit the table's primary key
   * @throws TidemarkException REQUEST_TOO_LARGE if several rows together exceed {@code maxBytes}
   * @throws SchemaChangedException if the visible columns no longer match {@code description}
   */
  public static List<@Nullable Row> readRows(
      Connection connection, TableDescription description, List<Key> keys, long maxBytes)
      throws SQLException {
    return readRows(connection, description, keys, new ResultLimit(maxBytes));
  }

  /**
   * Like {@link #readRows(Connection, TableDescription, List, long)}, with a shared {@code limit}.
   */
  public static List<@Nullable Row> readRows(
      Connection connection, TableDescription description, List<Key> keys, ResultLimit limit)
      throws SQLException {
    if (keys.isEmpty()) {
      return List.of();
    }
    try (Statement statement = createStreamingStatement(connection)) {
      List<Key> normalizedKeys = keys.stream().map(description.getSchema()::normalizeKey).toList();
      ReadRequest request = ReadRequest.of(description.getSchema().getTable(), normalizedKeys);
      return new KeyLookup(description, request.keyColumns(), limit)
          .readRows(statement, request.keys());
    }
  }

  /**
   * Returns, for each element of {@code whereValues}, all rows with its values in ascending primary
   * key order. Each list comes from one snapshot, which the lists share only within a transaction.
   *
   * @param whereValues one or more keys that name the same columns
   * @throws IllegalArgumentException if the columns do not start a B-tree index, or {@link
   *     TableSchema#normalizeWhere} rejects the values
   * @throws SchemaChangedException if the visible columns no longer match {@code description}
   */
  public static List<List<Row>> readWhere(
      Connection connection, TableDescription description, List<Key> whereValues, ResultLimit limit)
      throws SQLException {
    List<Key> normalized =
        whereValues.stream().map(description.getSchema()::normalizeWhere).toList();
    try (Statement statement = createStreamingStatement(connection)) {
      return new WhereLookup(description, normalized.get(0).getColumnNames(), limit)
          .readRows(statement, normalized);
    }
  }

  /**
   * Reads the next rows in the order of the primary index. With a composite key this takes several
   * statements, which share a snapshot only if the caller has a transaction open.
   *
   * @param cursor {@link ScanChunk#nextCursor} of the previous chunk, or null for the first chunk
   * @param maxBytes the chunk ends with the row that reaches this size. MySQL still sends {@code
   *     maxRows} rows, so lower {@code maxRows} after a chunk that was cut short.
   * @throws IllegalArgumentException if there is no primary key or {@code cursor} does not fit it
   * @throws SchemaChangedException if the visible columns no longer match {@code description}
   */
  public static ScanChunk scanRows(
      Connection connection,
      TableDescription description,
      @Nullable Key cursor,
      int maxRows,
      long maxBytes)
      throws SQLException {
    description.getSchema().checkPrimaryKey();
    try (Statement statement = createStreamingStatement(connection)) {
      return new KeyScan(description, maxRows, maxBytes).scanRows(statement, cursor);
    }
  }

  /**
   * Reads the rows that have all values of one of {@code partialRows}, such as foreign key values.
   * Returns null if they exceed {@code maxRows} or {@code maxBytes}.
   *
   * @throws SchemaChangedException if the visible columns no longer match {@code description}
   */
  public static @Nullable List<Row> readMatchingRows(
      Connection connection,
      TableDescription description,
      Collection<Row> partialRows,
      int maxRows,
      long maxBytes)
      throws SQLException {
    String sql =
        "%s FROM %s AS t WHERE %s LIMIT %s"
            .formatted(
                description.formatSelect(""),
                description.getSchema().getTable().toSql(),
                String.join(" OR ", partialRows.stream().map(description::formatEquality).toList()),
                maxRows + 1L);
    List<Row> rows = new ArrayList<>();
    RowWriter writer = new RowWriter();
    long byteCount = 0;
    try (Statement statement = createStreamingStatement(connection);
        ResultSet result = description.executeQuery(statement, sql, 0)) {
      while (byteCount <= maxBytes && result.next()) {
        Row row = description.getSelectList().readRow(result, description.getSchema(), writer);
        rows.add(row);
        byteCount += row.getLength();
      }
    }
    return rows.size() > maxRows || byteCount > maxBytes ? null : rows;
  }

  /** Opens a stream of all rows in one snapshot. The table needs no primary key. */
  public static RowStream openRows(Connection connection, TableDescription description)
      throws SQLException {
    Statement statement = createStreamingStatement(connection);
    try {
      return new RowStream(statement, description);
    } catch (SQLException | RuntimeException e) {
      statement.close();
      throw e;
    }
  }

  private static Statement createStreamingStatement(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setFetchSize(Integer.MIN_VALUE); // Connector/J's setting for unbuffered results.
    return statement;
  }
}
