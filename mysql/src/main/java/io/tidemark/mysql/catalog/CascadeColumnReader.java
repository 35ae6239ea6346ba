package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads {@link CachePolicy#cascadeColumns} from {@code information_schema}. Stateless. */
public final class CascadeColumnReader {
  private static final String CONSTRAINTS_SQL =
      """
      SELECT CONSTRAINT_NAME, DELETE_RULE FROM information_schema.REFERENTIAL_CONSTRAINTS
      WHERE CONSTRAINT_SCHEMA = ? AND TABLE_NAME = ?
        AND (DELETE_RULE IN ('CASCADE', 'SET NULL') OR UPDATE_RULE IN ('CASCADE', 'SET NULL'))
      """;
  private static final String COLUMNS_SQL =
      """
      SELECT CONSTRAINT_NAME, COLUMN_NAME FROM information_schema.KEY_COLUMN_USAGE
      WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND REFERENCED_COLUMN_NAME IS NOT NULL
      ORDER BY ORDINAL_POSITION
      """;

  private CascadeColumnReader() {}

  /** Reads the column names of each cascading foreign key of {@code table}. */
  public static Set<List<String>> readColumns(Connection connection, TableName table)
      throws SQLException {
    Set<String> names = readByConstraint(connection, CONSTRAINTS_SQL, table).keySet();
    if (names.isEmpty()) {
      return Set.of();
    }
    Map<String, List<String>> columnsByName = readByConstraint(connection, COLUMNS_SQL, table);
    columnsByName.keySet().retainAll(names);
    return Set.copyOf(columnsByName.values());
  }

  private static Map<String, List<String>> readByConstraint(
      Connection connection, String sql, TableName table) throws SQLException {
    Map<String, List<String>> valuesByName = new HashMap<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, table.database());
      statement.setString(2, table.table());
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          valuesByName
              .computeIfAbsent(result.getString(1), name -> new ArrayList<>())
              .add(result.getString(2));
        }
      }
    }
    return valuesByName;
  }
}
