package io.tidemark.mysql.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.IndexPrefix;
import io.tidemark.protocol.row.TableName;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The B-tree indexes of a table, each up to its first functional key part. Immutable. */
final class BtreeIndexes {
  private final Map<List<String>, String> namesByColumns = new LinkedHashMap<>();
  private final TableName table;

  private BtreeIndexes(TableName table) {
    this.table = table;
  }

  static BtreeIndexes readIndexes(Statement statement, TableName table) throws SQLException {
    Map<String, List<String>> columnsByName = new LinkedHashMap<>();
    Set<String> prefixIndexNames = new HashSet<>();
    try (ResultSet result = statement.executeQuery("SHOW INDEX FROM " + table.toSql())) {
      while (result.next()) {
        String name = result.getString("Key_name");
        String column = result.getString("Column_name");
        List<String> columns = columnsByName.computeIfAbsent(name, unused -> new ArrayList<>());
        if (column != null
            && result.getString("Index_type").equals("BTREE")
            && result.getInt("Seq_in_index") == columns.size() + 1) {
          columns.add(column);
        }
        if (result.getString("Sub_part") != null) {
          prefixIndexNames.add(name);
        }
      }
    }
    BtreeIndexes indexes = new BtreeIndexes(table);
    // An index of whole values is preferred, because it visits only the matching rows.
    columnsByName.entrySet().stream()
        .filter(index -> !index.getValue().isEmpty())
        .sorted(Comparator.comparing(index -> prefixIndexNames.contains(index.getKey())))
        .forEach(index -> indexes.namesByColumns.putIfAbsent(index.getValue(), index.getKey()));
    return indexes;
  }

  /**
   * Returns the table for a FROM clause, with the alias {@code t} and an index that starts with
   * {@code columnNames}.
   *
   * @throws IllegalArgumentException if no index does
   */
  String formatTableReference(List<String> columnNames) {
    String name =
        requireNonNull(
            namesByColumns.get(
                IndexPrefix.selectIndex(table, namesByColumns.keySet(), columnNames)));
    return table.toSql() + " AS t FORCE INDEX (" + TableName.quoteIdentifier(name) + ")";
  }
}
