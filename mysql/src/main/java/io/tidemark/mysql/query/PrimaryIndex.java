package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The index that MySQL uses as a table's primary key: the declared one, or else the first unique
 * index on whole, stored, NOT NULL columns. Without such an index, {@code columns} is empty.
 */
public record PrimaryIndex(
    String name,
    List<ColumnDefinition> columns,
    Set<ColumnDefinition> descendingColumns,
    Map<ColumnDefinition, Integer> prefixLengths) {

  private PrimaryIndex(String name) {
    this(name, new ArrayList<>(), new HashSet<>(), new HashMap<>());
  }

  /** Returns the key whose columns have, by index, these values of MySQL's text protocol. */
  public Key encodeKey(IntFunction<byte @Nullable []> values) {
    RowWriter writer = new RowWriter();
    for (int index = 0; index < columns.size(); index++) {
      SelectList.writeValue(columns.get(index).column(), values.apply(index), writer);
    }
    return writer.toKey();
  }

  public static PrimaryIndex readIndex(
      Statement statement, TableName table, List<ColumnDefinition> tableColumns)
      throws SQLException {
    Map<String, PrimaryIndex> candidates = new LinkedHashMap<>();
    Set<String> rejectedNames = new HashSet<>();
    // Unlike information_schema.STATISTICS, SHOW INDEX lists the indexes in the server's order.
    try (ResultSet result = statement.executeQuery("SHOW INDEX FROM " + table.toSql())) {
      while (result.next()) {
        String name = result.getString("Key_name");
        String columnName = result.getString("Column_name");
        if (columnName == null || result.getBoolean("Non_unique")) {
          rejectedNames.add(name);
          continue;
        }
        ColumnDefinition definition =
            tableColumns.get(ColumnDefinition.getColumnIndex(tableColumns, columnName));
        if (!definition.isInPrimaryKey()) {
          rejectedNames.add(name);
        }
        PrimaryIndex candidate = candidates.computeIfAbsent(name, PrimaryIndex::new);
        candidate.columns.add(definition);
        if (result.getString("Sub_part") != null) {
          candidate.prefixLengths.put(definition, result.getInt("Sub_part"));
        }
        if ("D".equals(result.getString("Collation"))) {
          candidate.descendingColumns.add(definition);
        }
      }
    }
    candidates.keySet().removeAll(rejectedNames);
    return candidates.values().stream().findFirst().orElseGet(() -> new PrimaryIndex(""));
  }
}
