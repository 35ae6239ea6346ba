package io.tidemark.mysql.compare;

import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.query.KeyPartitioning;
import io.tidemark.mysql.query.PrimaryIndex;
import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The columns and unique indexes of a table, as a comparison and a repair need them. Immutable.
 *
 * @param primaryKey the parts of {@code primaryIndex}; empty for a keyless table
 * @param uniqueKeys the parts of each other unique index that a query can search
 * @param hasUnsearchableKey whether there is a further unique index
 * @param mayHaveEqualKeys whether different partitions can hold equal keys
 * @param zoneHint sets the server's zone for virtual columns and index expressions; empty if the
 *     queries run in UTC
 */
public record TableLayout(
    TableName table,
    List<Operand> columns,
    PrimaryIndex primaryIndex,
    List<Operand> primaryKey,
    List<List<Operand>> uniqueKeys,
    boolean hasUnsearchableKey,
    boolean mayHaveEqualKeys,
    String zoneHint) {
  /** No query can select a multi-valued part, and the dictionary garbles text beyond ASCII. */
  private static final Pattern UNSEARCHABLE_EXPRESSION = Pattern.compile(" array\\)$|\\P{ASCII}");

  private static final String UNIQUE_INDEXES_SQL =
      """
      SELECT INDEX_NAME, COLUMN_NAME, SUB_PART, EXPRESSION FROM information_schema.STATISTICS
      WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND NON_UNIQUE = 0 ORDER BY SEQ_IN_INDEX
      """;

  /**
   * Reads the layout within the transaction of {@code connection}, which then holds the table's
   * metadata lock.
   */
  public static TableLayout readLayout(Connection connection, TableName table) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("SELECT 1 FROM " + table.toSql() + " LIMIT 0");
      List<ColumnDefinition> columns = ColumnDefinition.readColumns(connection, table);
      PrimaryIndex primaryIndex = PrimaryIndex.readIndex(statement, table, columns);
      String serverZoneHint = ServerDefaults.readZoneHint(statement);
      String zoneHint =
          !serverZoneHint.isEmpty()
                  && CatalogReader.readDefinition(connection, table).hasExpressions()
              ? serverZoneHint
              : "";
      Map<String, List<Operand>> uniqueKeys =
          readUniqueKeys(connection, table, columns, zoneHint.isEmpty());
      List<Operand> primaryKey = uniqueKeys.remove(primaryIndex.name());
      boolean hasUnsearchableKey = uniqueKeys.values().removeIf(List::isEmpty);
      return new TableLayout(
          table,
          columns.stream().map(column -> new Operand(column, 0, null, zoneHint.isEmpty())).toList(),
          primaryIndex,
          primaryKey == null ? List.of() : primaryKey,
          List.copyOf(uniqueKeys.values()),
          hasUnsearchableKey,
          KeyPartitioning.readMaxEqualKeyCount(connection, table, primaryIndex) > 1,
          zoneHint);
    }
  }

  public boolean isKeyless() {
    return primaryKey.isEmpty();
  }

  /** Returns the leading parts of the primary key by which the table can be split into ranges. */
  public List<Operand> getRangeKey() {
    List<Operand> parts = primaryKey.stream().takeWhile(Operand::supportsRanges).toList();
    for (int index = 0; mayHaveEqualKeys && index < parts.size(); index++) {
      if (KeyPartitioning.hasInconsistentHash(parts.get(index).definition())) {
        // MySQL would prune a range within one value of this column to one of its partitions.
        return parts.subList(0, index + 1);
      }
    }
    return parts;
  }

  /** Returns the columns that are not virtual. */
  List<Operand> getStoredColumns() {
    return columns.stream().filter(column -> !column.definition().isVirtual()).toList();
  }

  /** Returns the columns that are not generated. */
  public List<Operand> getBaseColumns() {
    return getStoredColumns().stream()
        .filter(column -> !column.definition().isStoredGenerated())
        .toList();
  }

  /** Returns the quoted names of {@code operands}, separated by commas. */
  public static String formatNames(List<Operand> operands) {
    return operands.stream().map(Operand::getQuotedName).collect(Collectors.joining(", "));
  }

  /** Returns the parts of each unique index, or an empty list for one that no query can search. */
  private static Map<String, List<Operand>> readUniqueKeys(
      Connection connection, TableName table, List<ColumnDefinition> columns, boolean isUtcSession)
      throws SQLException {
    Map<String, List<Operand>> keys = new TreeMap<>();
    Set<String> unsearchableNames = new HashSet<>();
    try (PreparedStatement statement = connection.prepareStatement(UNIQUE_INDEXES_SQL)) {
      statement.setString(1, table.database());
      statement.setString(2, table.table());
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          String columnName = result.getString(2);
          String expression = result.getString(4);
          List<Operand> parts =
              keys.computeIfAbsent(result.getString(1), name -> new ArrayList<>());
          if (columnName != null) {
            int index = ColumnDefinition.getColumnIndex(columns, columnName);
            parts.add(new Operand(columns.get(index), result.getInt(3), null, isUtcSession));
          } else if (UNSEARCHABLE_EXPRESSION.matcher(expression).find()) {
            unsearchableNames.add(result.getString(1));
          } else {
            // The dictionary escapes the whole expression as a string.
            parts.add(Operand.ofIndexExpression(expression.replaceAll("\\\\(.)", "$1")));
          }
        }
      }
    }
    unsearchableNames.forEach(name -> keys.put(name, List.of()));
    return keys;
  }
}
