package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables, or other named objects, that one query of {@code information_schema} reads.
 * Immutable.
 *
 * @param database null for all user databases
 * @param names empty for all objects of {@code database}
 */
record TableSelection(@Nullable String database, List<String> names) {
  static final TableSelection ALL = new TableSelection(null, List.of());

  /** MySQL finds one name by index, but scans the whole database for a list of names. */
  private static final int MAX_SINGLE_LOOKUP_COUNT = 8;

  private static final int MAX_LIST_LENGTH = 5_000;

  interface RowHandler {
    void handleRow(ResultSet row) throws SQLException;
  }

  static TableSelection of(TableName table) {
    return new TableSelection(table.database(), List.of(table.table()));
  }

  /** Returns selections that together have exactly {@code tables}. */
  static List<TableSelection> partitionTables(Collection<TableName> tables) {
    Map<String, List<String>> namesByDatabase =
        tables.stream()
            .collect(
                Collectors.groupingBy(
                    TableName::database,
                    Collectors.mapping(TableName::table, Collectors.toList())));
    List<TableSelection> selections = new ArrayList<>();
    namesByDatabase.forEach(
        (database, names) -> selections.addAll(partitionNames(database, names)));
    return selections;
  }

  static List<TableSelection> partitionNames(String database, List<String> names) {
    int length = names.size() <= MAX_SINGLE_LOOKUP_COUNT ? 1 : MAX_LIST_LENGTH;
    List<TableSelection> selections = new ArrayList<>();
    for (int index = 0; index < names.size(); index += length) {
      selections.add(
          new TableSelection(
              database, names.subList(index, Math.min(names.size(), index + length))));
    }
    return selections;
  }

  /**
   * Runs {@code sqlFormat} with this selection's condition on the two columns as its {@code %s}.
   */
  void executeQuery(
      Connection connection,
      String sqlFormat,
      String databaseColumn,
      String nameColumn,
      RowHandler handler)
      throws SQLException {
    String condition =
        databaseColumn + (database == null ? " NOT IN " + SystemDatabases.SQL_LIST : " = ?");
    if (!names.isEmpty()) {
      String placeholders = String.join(",", Collections.nCopies(names.size(), "?"));
      condition += " AND " + nameColumn + " IN (" + placeholders + ")";
    }
    try (PreparedStatement statement =
        connection.prepareStatement(sqlFormat.formatted(condition))) {
      if (database != null) {
        statement.setString(1, database);
      }
      for (int index = 0; index < names.size(); index++) {
        statement.setString(index + 2, names.get(index));
      }
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          handler.handleRow(result);
        }
      }
    }
  }
}
