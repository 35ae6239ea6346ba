package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads a {@link Catalog} from {@code information_schema}. A full read examines every column on the
 * server, and commits wait for it, so later reads examine only the tables that DDL has changed. Not
 * thread-safe.
 */
public final class CatalogReader {

  private static final String CONSTRAINTS_SQL =
      "SELECT CONSTRAINT_SCHEMA, TABLE_NAME, CONSTRAINT_NAME,"
          + " UNIQUE_CONSTRAINT_SCHEMA, REFERENCED_TABLE_NAME, DELETE_RULE, UPDATE_RULE"
          + " FROM information_schema.REFERENTIAL_CONSTRAINTS ORDER BY 1, 2, 3";
  private static final String CONSTRAINT_COLUMNS_SQL =
      """
      SELECT TABLE_SCHEMA, TABLE_NAME, CONSTRAINT_NAME, COLUMN_NAME, REFERENCED_COLUMN_NAME
      FROM information_schema.KEY_COLUMN_USAGE
      WHERE REFERENCED_COLUMN_NAME IS NOT NULL
      ORDER BY ORDINAL_POSITION
      """;
  private static final int MAX_CHANGED_TABLES = 100;

  private record ConstraintName(TableName table, String name) {}

  private record Constraint(
      TableName parentTable,
      ReferentialAction deleteAction,
      ReferentialAction updateAction,
      List<Column> childColumns,
      List<String> parentColumnNames) {}

  private final Set<TableName> changedTables = new HashSet<>();
  private boolean needsFullRead = true;
  private Catalog previous = Catalog.EMPTY;

  /**
   * Reads the server's current catalog. The result is consistent only if no DDL statement commits
   * during the call.
   */
  public static Catalog read(Connection connection) throws SQLException {
    return new CatalogReader().readCatalog(connection);
  }

  /** Like {@link #read}, but reuses the previous result for the tables that are not marked. */
  public Catalog readCatalog(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      Map<TableName, TableDefinition> definitions = new HashMap<>();
      Set<TableName> virtualColumnTables = new HashSet<>();
      readDefinitions(connection, definitions, virtualColumnTables);
      Set<TableReference> references = new LinkedHashSet<>();
      previous =
          new Catalog(
                  readForeignKeys(statement, references),
                  virtualColumnTables,
                  hasLowerCaseNames(statement))
              .withTableDefinitions(definitions, references);
      return previous;
    }
  }

  /** Marks the table of a DDL change, for all reads until {@link #clearChanges}. */
  public void markChanged(TableName table) {
    // MySQL can store a non-ASCII name differently from its text in the statement.
    boolean isAscii = StandardCharsets.US_ASCII.newEncoder().canEncode(table.toString());
    if (table.table().isEmpty() || !isAscii || changedTables.size() >= MAX_CHANGED_TABLES) {
      needsFullRead = true;
    } else {
      changedTables.add(table);
    }
  }

  /** Removes the marks. Call it after a read that saw all marked DDL statements as committed. */
  public void clearChanges() {
    changedTables.clear();
    needsFullRead = false;
  }

  /** Reads the current definition of {@code table}, which is the default if it does not exist. */
  public static TableDefinition readDefinition(Connection connection, TableName table)
      throws SQLException {
    Map<TableName, TableDefinition> definitions = new HashMap<>();
    new TableDefinitionReader(connection).readTables(table, definitions, new HashSet<>());
    return definitions.getOrDefault(table, TableDefinition.DEFAULT);
  }

  /** Returns the cascading foreign keys, and adds the tables of all keys to {@code references}. */
  private List<ForeignKey> readForeignKeys(Statement statement, Set<TableReference> references)
      throws SQLException {
    Map<ConstraintName, Constraint> constraints = new LinkedHashMap<>();
    try (ResultSet result = statement.executeQuery(CONSTRAINTS_SQL)) {
      while (result.next()) {
        Constraint constraint =
            new Constraint(
                getTableName(result, 4),
                parseAction(result.getString(6)),
                parseAction(result.getString(7)),
                new ArrayList<>(),
                new ArrayList<>());
        references.add(new TableReference(getTableName(result, 1), constraint.parentTable()));
        if (constraint.deleteAction() != ReferentialAction.NONE
            || constraint.updateAction() != ReferentialAction.NONE) {
          constraints.put(getConstraintName(result), constraint);
        }
      }
    }
    if (!constraints.isEmpty()) {
      addConstraintColumns(statement, constraints);
    }
    List<ForeignKey> foreignKeys = new ArrayList<>();
    constraints.forEach(
        (name, constraint) ->
            foreignKeys.add(
                new ForeignKey(
                    new TableSchema(name.table(), constraint.childColumns(), List.of()),
                    constraint.parentTable(),
                    constraint.parentColumnNames(),
                    constraint.deleteAction(),
                    constraint.updateAction())));
    return foreignKeys;
  }

  private void addConstraintColumns(
      Statement statement, Map<ConstraintName, Constraint> constraints) throws SQLException {
    Map<TableName, List<ColumnDefinition>> definitionsByTable = new HashMap<>();
    try (ResultSet result = statement.executeQuery(CONSTRAINT_COLUMNS_SQL)) {
      while (result.next()) {
        ConstraintName name = getConstraintName(result);
        Constraint constraint = constraints.get(name);
        if (constraint == null) {
          continue;
        }
        constraint.parentColumnNames().add(result.getString(5));
        Column knownColumn =
            needsFullRead || changedTables.contains(name.table())
                ? null
                : previous.findChildColumn(
                    constraint.parentTable(), name.table(), result.getString(4));
        if (knownColumn != null) {
          constraint.childColumns().add(knownColumn);
          continue;
        }
        List<ColumnDefinition> definitions = definitionsByTable.get(name.table());
        if (definitions == null) {
          definitions = ColumnDefinition.readColumns(statement.getConnection(), name.table());
          definitionsByTable.put(name.table(), definitions);
        }
        int index = ColumnDefinition.getColumnIndex(definitions, result.getString(4));
        constraint.childColumns().add(definitions.get(index).column());
      }
    }
  }

  private void readDefinitions(
      Connection connection,
      Map<TableName, TableDefinition> definitions,
      Set<TableName> virtualColumnTables)
      throws SQLException {
    if (needsFullRead) {
      new TableDefinitionReader(connection).readTables(null, definitions, virtualColumnTables);
      return;
    }
    definitions.putAll(previous.getTableDefinitions());
    definitions.keySet().removeAll(changedTables);
    virtualColumnTables.addAll(previous.getVirtualColumnTables());
    virtualColumnTables.removeAll(changedTables);
    for (TableName table : changedTables) {
      new TableDefinitionReader(connection).readTables(table, definitions, virtualColumnTables);
    }
  }

  private static boolean hasLowerCaseNames(Statement statement) throws SQLException {
    try (ResultSet result = statement.executeQuery("SELECT @@lower_case_table_names = 1")) {
      return result.next() && result.getBoolean(1);
    }
  }

  private static ConstraintName getConstraintName(ResultSet result) throws SQLException {
    return new ConstraintName(getTableName(result, 1), result.getString(3));
  }

  private static TableName getTableName(ResultSet result, int databaseIndex) throws SQLException {
    return new TableName(result.getString(databaseIndex), result.getString(databaseIndex + 1));
  }

  private static ReferentialAction parseAction(String rule) {
    return switch (rule) {
      case "CASCADE" -> ReferentialAction.CASCADE;
      case "SET NULL" -> ReferentialAction.SET_NULL;
      default -> ReferentialAction.NONE;
    };
  }
}
