package io.tidemark.mysql.compare;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.binlog.rewrite.RepairTables;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.sql.DateSql;
import io.tidemark.protocol.row.TableName;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates, fills and drops the {@link RepairTables} of one table on the primary. Its own connection
 * is not logged, so that the log receives only what {@link #writeRepair} writes. Not thread-safe.
 */
public final class ScratchTables implements AutoCloseable {
  private static final String TARGET = qualifyName(RepairTables.TARGET);
  private static final String KEYS = qualifyName(RepairTables.KEYS);
  private static final String ROWS = qualifyName(RepairTables.ROWS);
  private static final String EVENTS = qualifyName(RepairTables.EVENTS);

  /** The replicas' rows that the repair deletes. */
  private static final String STAGING = qualifyName("tidemark_repair_staging");

  private static final List<String> NAMES = List.of(TARGET, KEYS, ROWS, EVENTS, STAGING);
  private static final String DROP_SQL = "DROP TABLE IF EXISTS " + String.join(", ", NAMES);
  private static final int MAX_INSERT_LENGTH = 256 << 10;

  private final ComparisonConnection connection;
  private final TableQueries queries;
  private final TableLayout layout;
  private final Map<String, StringJoiner> pendingInsertsByTable = new HashMap<>();

  /** Creates the tables. It owns {@code connection} from then on, also if it fails. */
  public ScratchTables(ComparisonConnection connection, TableQueries queries) throws SQLException {
    this.connection = connection;
    this.queries = queries;
    layout = queries.getLayout();
    try {
      createTables();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Empties the tables for the next transaction. */
  public void clearRows() throws SQLException {
    pendingInsertsByTable.clear();
    for (String name : NAMES) {
      connection.execute("DELETE FROM " + name);
    }
  }

  /** Runs a statement that sets a user variable for the values of later rows. */
  public void setVariable(String sql) throws SQLException {
    flushInserts();
    connection.execute(sql);
  }

  /**
   * Adds a replica's row.
   *
   * @param values an expression for each column
   * @param deleteCount how often the replicas delete the row
   * @param eventCount in how many events it is the old row
   */
  public void addReplicaRow(List<String> values, long deleteCount, long eventCount)
      throws SQLException {
    String tuple = "(" + String.join(", ", values) + ")";
    insertTuple(STAGING, tuple, deleteCount);
    insertTuple(EVENTS, tuple, eventCount);
  }

  /**
   * Writes the repair within the transaction of {@code logged}, which has locked the rows.
   *
   * @param condition selects the primary's rows of the repaired keys
   * @param missingCountsByDigest for a keyless table, the number of insert events of each row
   */
  public void writeRepair(
      ComparisonConnection logged, String condition, Map<String, Long> missingCountsByDigest)
      throws SQLException {
    flushInserts();
    String values =
        layout.columns().stream().map(Operand::formatCopiedValue).collect(Collectors.joining(", "));
    String primaryRows = queries.formatQuery(values, condition) + " FOR SHARE";
    // The appliers use the sql_mode of the first change.
    logged.execute(
        "INSERT INTO %s VALUES (%s, %s)"
            .formatted(
                TARGET,
                DefinitionQueries.formatText(layout.table().database()),
                DefinitionQueries.formatText(layout.table().table())));
    boolean hasInvalidDate = hasInvalidDate(logged, condition);
    try {
      logged.allowInvalidDates();
      logged.execute("INSERT" + formatTarget(KEYS) + formatSource(STAGING));
      if (!hasInvalidDate) {
        logged.useServerModes();
      }
      if (layout.isKeyless()) {
        // An upsert cannot replace a keyless row, so the replicas first delete each copy of it.
        logged.execute("INSERT" + formatTarget(KEYS) + primaryRows);
      }
      logged.execute("INSERT" + formatTarget(ROWS) + primaryRows);
      logged.allowInvalidDates();
      if (layout.isKeyless()) {
        writeKeylessEvents(logged, missingCountsByDigest);
      } else {
        writeKeyedEvents(logged);
      }
    } finally {
      logged.useServerModes();
    }
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      connection.execute(DROP_SQL);
    }
  }

  /** Returns whether the server's modes would change a date of the rows of {@code condition}. */
  private boolean hasInvalidDate(ComparisonConnection logged, String condition)
      throws SQLException {
    List<Operand> dates = layout.columns().stream().filter(Operand::isDate).toList();
    return !dates.isEmpty()
        && logged.queryRows(queries.formatSelectionQuery(dates, condition) + " FOR SHARE").stream()
            .flatMap(row -> RowKey.readKey(dates, row).literals().stream())
            .anyMatch(
                literal ->
                    !literal.equals("NULL")
                        && DateSql.isInvalidDate(DateSql.unquoteValue(literal)));
  }

  private void createTables() throws SQLException {
    connection.execute(
        """
        SET sql_log_bin = 0, sql_generate_invisible_primary_key = 0, sql_require_primary_key = 0,
          innodb_strict_mode = 0, explicit_defaults_for_timestamp = 1
        """);
    connection.execute(DROP_SQL);
    connection.execute(
        "CREATE TABLE "
            + TARGET
            + " (database_name VARCHAR(64), table_name VARCHAR(64)) CHARSET = utf8mb4");
    StringJoiner primaryKey = new StringJoiner(", ", "(PRIMARY KEY (", "))").setEmptyValue("");
    for (Operand part : layout.primaryKey()) {
      primaryKey.add(
          part.getQuotedName() + (part.prefixLength() > 0 ? "(" + part.prefixLength() + ")" : ""));
    }
    String createSql =
        "CREATE TABLE %s %s ROW_FORMAT = DYNAMIC %s"
            .formatted(
                ROWS,
                primaryKey,
                queries.formatQuery(TableLayout.formatNames(layout.columns()), "FALSE"));
    try {
      connection.execute(createSql);
    } catch (SQLException e) {
      if (e.getErrorCode() != MysqlErrorNumbers.ER_INVALID_DEFAULT) {
        throw e;
      }
      connection.allowInvalidDates();
      connection.execute(createSql);
    }
    connection.allowInvalidDates(); // No later statement opens the user's table.
    ColumnDefinition first = layout.columns().get(0).definition();
    if (first.isAutoIncrement()
        && !first.isVisible()
        && layout.primaryIndex().columns().equals(List.of(first))) {
      // A table map flags a generated invisible primary key, and the applier requires equal flags.
      connection.execute(
          "ALTER TABLE %s MODIFY %s %s NOT NULL AUTO_INCREMENT INVISIBLE"
              .formatted(ROWS, layout.columns().get(0).getQuotedName(), first.sqlType()));
    }
    for (String name : List.of(KEYS, EVENTS, STAGING)) {
      connection.execute("CREATE TABLE " + name + " LIKE " + ROWS);
    }
  }

  /** REPLACE logs an update if the replicas' row is present, and otherwise an insert. */
  private void writeKeyedEvents(ComparisonConnection logged) throws SQLException {
    String key =
        layout.primaryKey().stream()
            .map(Operand::formatExpression)
            .collect(Collectors.joining(", "));
    logged.execute(
        "DELETE FROM %s WHERE (%s) NOT IN (SELECT %s FROM %s)".formatted(EVENTS, key, key, ROWS));
    logged.execute("REPLACE" + formatTarget(EVENTS) + formatSource(ROWS));
  }

  private void writeKeylessEvents(
      ComparisonConnection logged, Map<String, Long> missingCountsByDigest) throws SQLException {
    logged.execute("DELETE FROM " + EVENTS);
    if (missingCountsByDigest.isEmpty()) {
      return;
    }
    String aliases =
        IntStream.range(0, layout.columns().size())
            .mapToObj(index -> "c" + index)
            .collect(Collectors.joining(", "));
    StringJoiner missingCount = new StringJoiner(" ", "CASE digest ", " END");
    missingCountsByDigest.forEach(
        (digest, count) -> missingCount.add("WHEN '" + digest + "' THEN " + count));
    String digest = queries.formatDigest();
    logged.execute(
        """
        INSERT INTO %s SELECT %s
        FROM (SELECT *, %s, ROW_NUMBER() OVER (PARTITION BY %s) FROM %s) t (%s, digest, ordinal)
        WHERE ordinal <= %s
        """
            .formatted(EVENTS, aliases, digest, digest, ROWS, aliases, missingCount));
  }

  /** Two replicas can have different rows of one key, of which the first is kept. */
  private void insertTuple(String table, String tuple, long count) throws SQLException {
    for (long index = 0; index < count; index++) {
      StringJoiner insert =
          pendingInsertsByTable.computeIfAbsent(
              table,
              name -> new StringJoiner(", ", "INSERT IGNORE" + formatTarget(name) + "VALUES ", ""));
      if (insert.add(tuple).length() > MAX_INSERT_LENGTH) {
        flushInserts();
      }
    }
  }

  private void flushInserts() throws SQLException {
    for (StringJoiner insert : pendingInsertsByTable.values()) {
      connection.execute(insert.toString());
    }
    pendingInsertsByTable.clear();
  }

  /** Names the columns, because one may be invisible. */
  private String formatTarget(String table) {
    return " INTO " + table + " (" + TableLayout.formatNames(layout.columns()) + ") ";
  }

  private String formatSource(String table) {
    return "SELECT " + TableLayout.formatNames(layout.columns()) + " FROM " + table;
  }

  private static String qualifyName(String name) {
    return new TableName(RepairTables.DATABASE, name).toSql();
  }
}
