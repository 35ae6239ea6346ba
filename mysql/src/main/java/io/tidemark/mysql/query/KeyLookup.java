package io.tidemark.mysql.query;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.KeyMismatchException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final KeyMatcher matcher;
  private final List<String> keyNames;
  private final RowWriter writer = new RowWriter();
  private final Map<Key, Row> rowsByKey = new HashMap<>();

  private final ResultLimit limit;

  KeyLookup(TableDescription description, List<String> keyNames, ResultLimit limit) {
    this.limit = limit;
    this.description = description;
    this.schema = description.getSchema();
    this.selectList = description.getSelectList();
    this.keyNames = keyNames;
    this.matcher =
        new KeyMatcher(
            description, schema.resolveKeyColumns(keyNames).stream().map(Column::name).toList());
  }

  List<@Nullable Row> readRows(Statement statement, List<Key> normalizedKeys) throws SQLException {
    List<Key> distinctKeys = normalizedKeys.stream().distinct().toList();
    if (!schema.matchesPrimaryKey(keyNames)) {
      selectByFormerKey(statement, distinctKeys);
    } else if (matcher.needsJoin()) {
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

  /** Matches rows to keys by their bytes. */
  private void selectWithInList(Statement statement, List<Key> keys) throws SQLException {
    String sql =
        description.formatSelect("")
            + " FROM "
            + description.getTableReference()
            + " WHERE "
            + matcher.formatInList(keys);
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
          "MAX_EXECUTION_TIME(" + FORMER_KEY_TIMEOUT_MS + ")",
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
    String sql =
        description.formatSelect(hint) + ", k.column_0 FROM " + matcher.formatJoin(keys, join);
    try (ResultSet result = description.executeQuery(statement, sql, 1)) {
      while (result.next()) {
        Row row = readRow(result);
        Key key = keys.get(result.getInt(selectList.getColumnCount() + 1));
        if (matcher.hasExactValues(row, key) && rowsByKey.put(key, row) != null) {
          throw TidemarkException.ofInvalidArgument(
              new KeyMismatchException(schema, keyNames, "several rows match " + key));
        }
      }
    }
  }

  private Row readRow(ResultSet result) throws SQLException {
    Row row = selectList.readRow(result, schema, writer);
    limit.addRow(row);
    return row;
  }
}
