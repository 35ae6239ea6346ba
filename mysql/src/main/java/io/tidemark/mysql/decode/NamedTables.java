package io.tidemark.mysql.decode;

import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the tables that the text of a DDL event can name, from the event alone. The result errs on
 * the side of more tables. The static entry point is thread-safe.
 */
public final class NamedTables {
  private static final Set<String> TYPES_WITH_BODY =
      Set.of("VIEW", "TRIGGER", "PROCEDURE", "FUNCTION", "EVENT", "LIBRARY");

  private final TableName eventTable;
  private final Set<TableName> tables = new LinkedHashSet<>();

  private NamedTables(TableName eventTable) {
    this.eventTable = eventTable;
  }

  /**
   * Returns the tables other than {@code eventTable} that {@code sql} can name. {@code DATABASE.*}
   * stands for any table of that database, and an empty database for an unknown one.
   */
  public static List<TableName> findOtherTables(String sql, TableName eventTable) {
    var finder = new NamedTables(eventTable);
    finder.addTables(sql, 0);
    if (sql.contains("\\")) {
      // An event lacks the sql_mode, which decides where such a quoted text ends.
      finder.addTables(sql, SqlTokenizer.NO_BACKSLASH_ESCAPES_MODE);
    }
    return List.copyOf(finder.tables);
  }

  private void addTables(String sql, long sqlMode) {
    StatementDecoder.Targets targets = StatementDecoder.parseText(new SqlTokenizer(sql, sqlMode));
    String defaultDatabase = inferDefaultDatabase(targets.tables());
    targets.tables().stream()
        .filter(table -> !table.table().isEmpty())
        .map(
            table ->
                table.database().isEmpty() ? new TableName(defaultDatabase, table.table()) : table)
        .forEach(this::addTable);
    var tokens = new SqlTokenizer(sql, sqlMode);
    String verb = tokens.readKeyword();
    if (verb.equals("DROP")) {
      return;
    }
    if (TYPES_WITH_BODY.contains(targets.objectType())) {
      // A view resolves names in the session's database, and a stored program in its own.
      addBodyTables(
          tokens, targets.objectType().equals("VIEW") ? defaultDatabase : eventTable.database());
    } else {
      addReferencedTables(tokens, verb, defaultDatabase);
    }
  }

  /** The session's database is known only if the event's table is named without one. */
  private String inferDefaultDatabase(List<TableName> targets) {
    boolean isUnqualified =
        targets.stream()
            .filter(table -> table.table().equalsIgnoreCase(eventTable.table()))
            .allMatch(table -> table.database().isEmpty());
    return isUnqualified ? eventTable.database() : "";
  }

  private void addReferencedTables(SqlTokenizer tokens, String verb, String defaultDatabase) {
    if (verb.equals("CREATE") && tokens.acceptKeyword("TABLE")) {
      tokens.skipExistenceClause();
      tokens.readQualifiedName(defaultDatabase);
      tokens.acceptKeyword("(");
      if (tokens.acceptKeyword("LIKE")) {
        addTable(tokens.readQualifiedName(defaultDatabase));
      }
    }
    while (!tokens.isAtEnd()) {
      if (tokens.readKeyword().equals("REFERENCES")) {
        addTable(tokens.readQualifiedName(eventTable.database()));
      }
    }
  }

  /** A body is not parsed, so any name in it counts as a table, except the columns of a trigger. */
  private void addBodyTables(SqlTokenizer tokens, String database) {
    tables.add(new TableName(database, "*"));
    while (!tokens.isAtEnd()) {
      boolean isRowOrNumber = tokens.peekKeyword().matches("NEW|OLD|\\d+|\\W");
      TableName name = tokens.readQualifiedName("");
      if (!isRowOrNumber && !name.database().isEmpty()) {
        addTable(name);
      }
    }
  }

  private void addTable(TableName table) {
    // With lower_case_table_names, the text can spell the event's table in another case.
    if (!table.toString().equalsIgnoreCase(eventTable.toString())) {
      tables.add(table);
    }
  }
}
