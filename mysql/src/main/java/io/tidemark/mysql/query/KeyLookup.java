package io.tidemark.mysql.query;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.charset.KeyText;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.KeyMismatchException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows by key with one statement, and so from one snapshot. The keys can have the columns of
 * an earlier primary key. Not thread-safe.
 */
final class KeyLookup {
  /** Bounds a lookup by a former key that no index supports. */
  private static final int FORMER_KEY_TIMEOUT_MS = 1_000;

  private final TableDescription description;
  private final TableSchema schema;
  private final SelectList selectList;
  private final List<ColumnDefinition> keyColumns;
  private final List<String> keyNames;
  private final List<Boolean> hasEmptyLabels;
  private final RowWriter writer = new RowWriter();
  private final Map<Key, Row> rowsByKey = new HashMap<>();

  private final long maxBytes;
  private long byteCount;

  KeyLookup(TableDescription description, List<String> keyNames, long maxBytes) {
    this.maxBytes = maxBytes;
    this.description = description;
    this.schema = description.getSchema();
    this.selectList = description.getSelectList();
    this.keyNames = keyNames;
    this.keyColumns =
        schema.resolveKeyColumns(keyNames).stream()
            .map(column -> selectList.getDefinition(schema.getColumnIndex(column.name())))
            .toList();
    this.hasEmptyLabels = keyColumns.stream().map(SqlText::hasEmptyLabel).toList();
  }

  List<@Nullable Row> readRows(Statement statement, List<Key> normalizedKeys) throws SQLException {
    List<Key> distinctKeys = normalizedKeys.stream().distinct().toList();
    if (!schema.matchesPrimaryKey(keyNames)) {
      selectByFormerKey(statement, distinctKeys);
    } else if (keyColumns.stream().anyMatch(definition -> needsJoin(definition.column().type()))) {
      selectWithJoin(
          statement, distinctKeys, "", "STRAIGHT_JOIN " + description.getTableReference());
    } else {
      selectWithInList(statement, distinctKeys);
    }
    List<@Nullable Row> rows = new ArrayList<>(normalizedKeys.size());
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

  /** Leaves the index and the join order to MySQL, which scans the table once at worst. */
  private void selectByFormerKey(Statement statement, List<Key> keys) throws SQLException {
    try {
      selectWithJoin(
          statement,
          keys,
          "/*+ MAX_EXECUTION_TIME(" + FORMER_KEY_TIMEOUT_MS + ") */",
          "JOIN " + schema.getTable().toSql() + " AS t");
    } catch (SQLException e) {
      if (e.getErrorCode() == MysqlErrorNumbers.ER_QUERY_TIMEOUT) {
        throw TidemarkException.ofInvalidArgument(
            new KeyMismatchException(
                schema,
                keyNames,
                "the search exceeded " + FORMER_KEY_TIMEOUT_MS + " ms; index these columns"));
      }
      throw e;
    }
  }

  /** Joins a table of numbered keys, so that MySQL reports which key matched each row. */
  private void selectWithJoin(Statement statement, List<Key> keys, String hint, String join)
      throws SQLException {
    StringJoiner tuples = new StringJoiner(",");
    for (int index = 0; index < keys.size(); index++) {
      tuples.add("ROW(" + index + "," + formatValues(keys.get(index)) + ")");
    }
    String sql =
        "SELECT %s %s, k.column_0 FROM (VALUES %s) AS k %s ON %s"
            .formatted(hint, selectList.toSql(), tuples, join, formatJoinCondition());
    try (ResultSet result = description.executeQuery(statement, sql, 1)) {
      while (result.next()) {
        Row row = readRow(result);
        Key key = keys.get(result.getInt(selectList.getColumnCount() + 1));
        if (hasExactValues(row, key) && rowsByKey.put(key, row) != null) {
          throw TidemarkException.ofInvalidArgument(
              new KeyMismatchException(schema, keyNames, "several rows match " + key));
        }
      }
    }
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

  private String formatJoinCondition() {
    StringJoiner condition = new StringJoiner(") AND (", "(", ")");
    int valueIndex = 0;
    for (int index = 0; index < keyColumns.size(); index++) {
      ColumnDefinition definition = keyColumns.get(index);
      String column = SqlText.formatOperand(definition);
      String value = "k.column_" + ++valueIndex;
      if (definition.column().type().isCollated()) {
        value = SqlText.formatConversion(value, definition);
      }
      String numberMatch =
          hasEmptyLabels.get(index) ? " OR " + column + " = k.column_" + ++valueIndex : "";
      condition.add(column + " = " + value + numberMatch);
    }
    return condition.toString();
  }

  /** Rejects matches through MySQL's coercions, such as an invalid date to the zero date. */
  private boolean hasExactValues(Row row, Key key) {
    ValueReader reader = key.openReader();
    for (int index = 0; index < keyColumns.size(); index++) {
      reader.next();
      Column column = keyColumns.get(index).column();
      Object value = row.getObject(schema.getColumnIndex(column.name()));
      if (hasUniqueEncoding(column.type()) && !Objects.deepEquals(reader.getObject(), value)) {
        return false;
      }
      if (hasEmptyLabels.get(index)
          && !Objects.equals(
              KeyText.findNumber(reader.getString()), KeyText.findNumber(String.valueOf(value)))) {
        return false;
      }
    }
    return true;
  }

  /** Text is passed as its stored bytes. A column with the label '' also gets its member number. */
  private String formatValues(Key key) {
    StringJoiner literals = new StringJoiner(",");
    ValueReader reader = key.openReader();
    for (int index = 0; index < keyColumns.size(); index++) {
      ColumnDefinition definition = keyColumns.get(index);
      if (!definition.column().type().isCollated()) {
        literals.add(SqlText.readLiteral(reader));
      } else if (hasEmptyLabels.get(index)) {
        String text = reader.readString();
        Long number = KeyText.findNumber(text);
        literals.add(formatStoredBytes(definition, KeyText.getLabels(text)));
        literals.add(number == null ? "NULL" : Long.toUnsignedString(number));
      } else {
        literals.add(formatStoredBytes(definition, reader.readString()));
      }
    }
    return literals.toString();
  }

  /** Returns NULL, which matches no row, for text that the column cannot hold. */
  private static String formatStoredBytes(ColumnDefinition definition, String text) {
    byte[] stored = KeyText.encodeText(definition.characterSet(), text);
    return stored == null ? "NULL" : "_binary x'" + HexFormat.of().formatHex(stored) + "'";
  }
}
