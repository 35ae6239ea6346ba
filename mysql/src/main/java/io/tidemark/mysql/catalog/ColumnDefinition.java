package io.tidemark.mysql.catalog;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnLabels;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A column as {@code information_schema.COLUMNS} describes it. Immutable.
 *
 * @param column equal to the column that the binlog's row metadata gives
 * @param sqlType the full type, with its length or members
 * @param characterSet the character set of a column with a collation, otherwise BINARY
 * @param collation the column's collation, or {@code binary}
 * @param isVirtual whether MySQL computes the value on each read
 * @param isStoredGenerated whether MySQL computes the value on each write
 * @param isVisible whether {@code SELECT *} includes the column
 * @param isInPrimaryKey whether the column is in the index that MySQL treats as the primary key
 * @param isAutoIncrement whether the column has the AUTO_INCREMENT attribute
 */
public record ColumnDefinition(
    Column column,
    String sqlType,
    CharacterSet characterSet,
    String collation,
    boolean isVirtual,
    boolean isStoredGenerated,
    boolean isVisible,
    boolean isInPrimaryKey,
    boolean isAutoIncrement) {

  private static final String COLUMNS_SQL =
      """
      SELECT TABLE_NAME, COLUMN_NAME, DATA_TYPE, COLUMN_TYPE, IS_NULLABLE,
             NUMERIC_PRECISION, NUMERIC_SCALE, DATETIME_PRECISION, CHARACTER_MAXIMUM_LENGTH,
             CHARACTER_SET_NAME, COLLATION_NAME, EXTRA, COLUMN_KEY
      FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME IN (%s)
      ORDER BY ORDINAL_POSITION
      """;

  /** Returns the columns of {@code table} in table order; empty if the table does not exist. */
  public static List<ColumnDefinition> readColumns(Connection connection, TableName table)
      throws SQLException {
    return readColumnsByTable(connection, table.database(), List.of(table.table()))
        .values()
        .stream()
        .findFirst()
        .orElse(List.of());
  }

  /** Returns the columns of the existing tables among {@code tableNames}, with one query. */
  public static Map<String, List<ColumnDefinition>> readColumnsByTable(
      Connection connection, String database, List<String> tableNames) throws SQLException {
    Map<String, List<ColumnDefinition>> definitions = new HashMap<>();
    String sql =
        COLUMNS_SQL.formatted(String.join(",", Collections.nCopies(tableNames.size(), "?")));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, database);
      for (int index = 0; index < tableNames.size(); index++) {
        statement.setString(index + 2, tableNames.get(index));
      }
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          List<ColumnDefinition> columns =
              definitions.computeIfAbsent(
                  result.getString("TABLE_NAME"), name -> new ArrayList<>());
          columns.add(
              new ColumnDefinition(
                  readColumn(result),
                  result.getString("COLUMN_TYPE"),
                  CharacterSet.fromSqlName(
                      requireNonNullElse(result.getString("CHARACTER_SET_NAME"), "binary")),
                  requireNonNullElse(result.getString("COLLATION_NAME"), "binary"),
                  result.getString("EXTRA").contains("VIRTUAL GENERATED"),
                  result.getString("EXTRA").contains("STORED GENERATED"),
                  !result.getString("EXTRA").contains("INVISIBLE"),
                  result.getString("COLUMN_KEY").equals("PRI"),
                  result.getString("EXTRA").contains("auto_increment")));
        }
      }
    }
    return definitions;
  }

  /**
   * Returns the index in {@code definitions} of a column that another dictionary query named.
   *
   * @throws SQLTransientException if it is missing, because DDL committed between the queries
   */
  public static int getColumnIndex(List<ColumnDefinition> definitions, String name)
      throws SQLTransientException {
    for (int index = 0; index < definitions.size(); index++) {
      if (definitions.get(index).column().name().equalsIgnoreCase(name)) {
        return index;
      }
    }
    throw new SQLTransientException("column '" + name + "' was changed by concurrent DDL");
  }

  /**
   * Returns the labels of the ENUM and SET columns whose type shows them exactly. The dictionary
   * has {@code ?} for a character outside utf8mb3, and can have hexadecimal digits for binary
   * labels.
   */
  public static ColumnLabels collectLabels(List<ColumnDefinition> definitions) {
    Map<String, List<String>> labelsByColumn = new HashMap<>();
    for (ColumnDefinition definition : definitions) {
      ColumnType type = definition.column.type();
      if ((type == ColumnType.ENUM || type == ColumnType.SET)
          && definition.characterSet != CharacterSet.BINARY
          && !definition.sqlType.contains("?")) {
        labelsByColumn.put(
            definition.column.name(), ColumnSignature.parseLabels(definition.sqlType));
      }
    }
    return new ColumnLabels(labelsByColumn);
  }

  private static Column readColumn(ResultSet result) throws SQLException {
    String dataType = result.getString("DATA_TYPE");
    ColumnType type = parseType(dataType);
    int precision =
        switch (dataType) {
          case "decimal", "bit" -> result.getInt("NUMERIC_PRECISION");
          case "vector" -> result.getInt("CHARACTER_MAXIMUM_LENGTH") / Float.BYTES;
          default -> 0;
        };
    return new Column(
        result.getString("COLUMN_NAME"),
        type,
        dataType.endsWith("int") && result.getString("COLUMN_TYPE").contains(" unsigned"),
        result.getString("IS_NULLABLE").equals("YES"),
        precision,
        result.getInt(type == ColumnType.DECIMAL ? "NUMERIC_SCALE" : "DATETIME_PRECISION"));
  }

  private static ColumnType parseType(String dataType) throws SQLException {
    return switch (dataType) {
      case "tinytext", "mediumtext", "longtext" -> ColumnType.TEXT;
      case "tinyblob", "mediumblob", "longblob", "vector" -> ColumnType.BLOB;
      case "point",
          "linestring",
          "polygon",
          "multipoint",
          "multilinestring",
          "multipolygon",
          "geomcollection" ->
          ColumnType.GEOMETRY;
      default -> {
        try {
          yield ColumnType.valueOf(dataType.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
          throw new SQLFeatureNotSupportedException("unsupported column type " + dataType, e);
        }
      }
    };
  }
}
