package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Reads rows by primary key with one statement, and so from one snapshot. Not thread-safe. */
final class KeyLookup {
  private final TableDescription description;
  private final TableSchema schema;
  private final SelectList selectList;
  private final List<ColumnDefinition> keyColumns;
  private final RowWriter writer = new RowWriter();
  private final Map<Key, Row> rowsByKey = new HashMap<>();

  private final long maxBytes;
  private long byteCount;

  KeyLookup(TableDescription description, long maxBytes) {
    this.maxBytes = maxBytes;
    this.description = description;
    this.schema = description.getSchema();
    this.selectList = description.getSelectList();
    this.keyColumns = description.getKeyColumns();
  }

  List<@Nullable Row> readRows(Statement statement, List<Key> keys) throws SQLException {
    List<Key> normalizedKeys = keys.stream().map(schema::normalizeKey).toList();
    List<Key> distinctKeys = normalizedKeys.stream().distinct().toList();
    if (keyColumns.stream().anyMatch(definition -> needsJoin(definition.column().type()))) {
      selectWithJoin(statement, distinctKeys);
    } else {
      selectWithInList(statement, distinctKeys);
    }
    List<@Nullable Row> rows = new ArrayList<>(keys.size());
    for (Key key : normalizedKeys) {
      rows.add(rowsByKey.get(key));
    }
    return rows;
  }

  /** An IN list fails as a whole on one temporal literal that its column cannot hold. */
  private static boolean needsJoin(ColumnType type) {
    return !hasUniqueEncoding(type) || type.isTemporal();
  }

  private static boolean hasUniqueEncoding(ColumnType type) {
    return !type.isCollated() && !type.isFloatingPoint();
  }

  /** Matches rows to keys by their bytes. */
  private void selectWithInList(Statement statement, List<Key> keys) throws SQLException {
    StringJoiner columns = new StringJoiner(",", "(", ")");
    keyColumns.forEach(definition -> columns.add(SqlText.formatColumn(definition)));
    StringJoiner tuples = new StringJoiner("),(", "((", "))");
    keys.forEach(key -> tuples.add(formatValues(key)));
    String sql =
        "SELECT "
            + selectList.toSql()
            + " FROM "
            + description.getTableReference()
            + " WHERE "
            + columns
            + " IN "
            + tuples;
    try (ResultSet result = description.executeQuery(statement, sql, 0)) {
      while (result.next()) {
        Row row = readRow(result);
        rowsByKey.put(row.getKey(), row);
      }
    }
  }

  /** Joins a table of numbered keys, so that MySQL reports which key matched each row. */
  private void selectWithJoin(Statement statement, List<Key> keys) throws SQLException {
    StringJoiner tuples = new StringJoiner(",");
    for (int index = 0; index < keys.size(); index++) {
      tuples.add("ROW(" + index + "," + formatValues(keys.get(index)) + ")");
    }
    StringJoiner condition = new StringJoiner(" AND ");
    for (int index = 0; index < keyColumns.size(); index++) {
      condition.add(formatCondition(keyColumns.get(index), "k.column_" + (index + 1)));
    }
    String sql =
        "SELECT %s, k.column_0 FROM (VALUES %s) AS k STRAIGHT_JOIN %s ON %s"
            .formatted(selectList.toSql(), tuples, description.getTableReference(), condition);
    try (ResultSet result = description.executeQuery(statement, sql, 1)) {
      while (result.next()) {
        Row row = readRow(result);
        Key key = keys.get(result.getInt(selectList.getColumnCount() + 1));
        if (hasExactValues(row, key)) {
          rowsByKey.put(key, row);
        }
      }
    }
    keys.stream().filter(key -> !rowsByKey.containsKey(key)).forEach(this::checkUnambiguous);
  }

  private Row readRow(ResultSet result) throws SQLException {
    Row row = selectList.readRow(result, schema, writer);
    byteCount += row.getLength();
    if (byteCount > Math.max(maxBytes, row.getLength())) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "the requested rows of %s exceed %s bytes; read fewer keys at a time"
              .formatted(schema.getTable(), maxBytes));
    }
    return row;
  }

  private static String formatCondition(ColumnDefinition definition, String value) {
    String column = SqlText.formatOperand(definition);
    if (!definition.column().type().isCollated()) {
      return column + " = " + value;
    }
    String converted = SqlText.formatConversion(value, definition);
    if (definition.characterSet() == CharacterSet.UTF8MB4) {
      return column + " = " + converted;
    }
    // A character that the column cannot hold converts to '?', which must not match a stored '?'.
    return "%s = %s AND CAST(CONVERT(%s USING utf8mb4) AS BINARY) = CAST(%s AS BINARY)"
        .formatted(column, converted, converted, value);
  }

  /** Rejects matches through MySQL's coercions, such as an invalid date to the zero date. */
  private boolean hasExactValues(Row row, Key key) {
    ValueReader reader = key.openReader();
    for (int index : schema.getPrimaryKeyIndexes()) {
      reader.next();
      if (hasUniqueEncoding(schema.getColumn(index).type())
          && !Objects.deepEquals(reader.getObject(), row.getObject(index))) {
        return false;
      }
    }
    return true;
  }

  /** The lookup tried one stored form of each character, which proves no absence if it has more. */
  private void checkUnambiguous(Key key) {
    ValueReader reader = key.openReader();
    for (ColumnDefinition definition : keyColumns) {
      reader.next();
      CharacterSet characterSet = definition.characterSet();
      if (!characterSet.isReversible() && characterSet.isAmbiguous(reader.getString())) {
        throw new IllegalArgumentException(
            ("cannot determine whether %s has key %s: character set %s of column '%s' has several"
                    + " encodings for one of its characters; convert the column to utf8mb4")
                .formatted(
                    schema.getTable(), key, characterSet.getSqlName(), definition.column().name()));
      }
    }
  }

  private static String formatValues(Key key) {
    StringJoiner literals = new StringJoiner(",");
    for (ValueReader reader = key.openReader(); reader.hasNext(); ) {
      literals.add(SqlText.readLiteral(reader));
    }
    return literals.toString();
  }
}
