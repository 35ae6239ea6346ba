package io.tidemark.mysql.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Reads the rows that have given values in the leading columns of an index. The statement has no
 * ORDER BY, with which MySQL would sort every match before it applies the LIMIT. Not thread-safe.
 */
final class WhereLookup {
  /**
   * Admits an invisible index, and lets a sort hold large JSON values. The buffer grows on demand.
   */
  private static final String HINTS =
      "SET_VAR(optimizer_switch = 'use_invisible_indexes=on') SET_VAR(sort_buffer_size = 1G)";

  private final TableDescription description;
  private final TableSchema schema;
  private final SelectList selectList;
  private final List<String> columnNames;
  private final String tableReference;
  private final KeyMatcher matcher;
  private final RowWriter writer = new RowWriter();
  private final ResultLimit limit;

  WhereLookup(TableDescription description, List<String> columnNames, ResultLimit limit) {
    this.description = description;
    this.columnNames = columnNames;
    this.limit = limit;
    schema = description.getSchema();
    selectList = description.getSelectList();
    tableReference = description.getIndexes().formatTableReference(columnNames);
    matcher = new KeyMatcher(description, columnNames);
  }

  List<List<Row>> readRows(Statement statement, List<Key> normalizedValues) throws SQLException {
    Map<Key, List<Row>> rowsByValues = new LinkedHashMap<>();
    normalizedValues.forEach(values -> rowsByValues.putIfAbsent(values, new ArrayList<>()));
    selectUnordered(statement, rowsByValues);
    for (Map.Entry<Key, List<Row>> entry : rowsByValues.entrySet()) {
      if (!trySortRows(entry.getValue())) {
        entry.getValue().forEach(limit::removeMatch);
        entry.setValue(selectOrdered(statement, entry.getKey()));
      }
    }
    return normalizedValues.stream()
        .map(values -> requireNonNull(rowsByValues.get(values)))
        .toList();
  }

  private void selectUnordered(Statement statement, Map<Key, List<Row>> rowsByValues)
      throws SQLException {
    List<Key> keys = List.copyOf(rowsByValues.keySet());
    boolean isJoin = matcher.needsJoin();
    String source =
        isJoin
            ? ", k.column_0 FROM " + matcher.formatJoin(keys, "STRAIGHT_JOIN " + tableReference)
            : " FROM " + tableReference + " WHERE " + matcher.formatInList(keys);
    try (ResultSet result =
        description.executeQuery(statement, formatQuery(source), isJoin ? 1 : 0)) {
      while (result.next()) {
        Row row = readRow(statement, result);
        Key values =
            isJoin
                ? keys.get(result.getInt(selectList.getColumnCount() + 1))
                : row.selectColumns(columnNames);
        List<Row> rows = rowsByValues.get(values);
        if (rows != null && (!isJoin || matcher.hasExactValues(row, values))) {
          rows.add(row);
        }
      }
    }
  }

  /** Reads a result of known, bounded size again, in an order that only MySQL can compute. */
  private List<Row> selectOrdered(Statement statement, Key values) throws SQLException {
    String source =
        " FROM %s WHERE %s ORDER BY %s"
            .formatted(
                tableReference,
                matcher.formatEquality(values),
                String.join(
                    ",", description.getKeyColumns().stream().map(SqlText::formatColumn).toList()));
    List<Row> rows = new ArrayList<>();
    try (ResultSet result = description.executeQuery(statement, formatQuery(source), 0)) {
      while (result.next()) {
        Row row = readRow(statement, result);
        if (matcher.hasExactValues(row, values)) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private String formatQuery(String source) {
    return description.formatSelect(HINTS)
        + source
        + " LIMIT "
        + (ReadRequest.MAX_WHERE_ROW_COUNT + 1);
  }

  private Row readRow(Statement statement, ResultSet result) throws SQLException {
    Row row = selectList.readRow(result, schema, writer);
    try {
      limit.addMatch(row);
    } catch (TidemarkException e) {
      statement.cancel(); // Closing the result would otherwise receive all remaining rows.
      throw e;
    }
    return row;
  }

  /** Sorts by primary key, or returns false if that needs a collation that Java lacks. */
  private boolean trySortRows(List<Row> rows) {
    if (rows.size() < 2) {
      return true;
    }
    CachePolicy policy = description.getCachePolicy();
    // Primary keys are distinct, so only an unknown order makes two of them share an entry.
    Map<Key, Row> sorted =
        new TreeMap<>(
            (first, second) ->
                Objects.requireNonNullElse(policy.compareKeys(schema, first, second), 0));
    for (Row row : rows) {
      if (sorted.put(requireNonNull(row.getKey()), row) != null) {
        return false;
      }
    }
    rows.clear();
    rows.addAll(sorted.values());
    return true;
  }
}
