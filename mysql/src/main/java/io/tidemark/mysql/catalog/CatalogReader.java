package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads a {@link Catalog} from {@code information_schema}. A full read examines every column on the
 * server, and commits wait for it, so later reads examine only the tables that DDL has changed. Not
 * thread-safe.
 */
public final class CatalogReader {

  private final Set<String> changedDatabases = new HashSet<>();
  private final Set<TableName> changedParents = new HashSet<>();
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
    if (!needsFullRead && changedDatabases.isEmpty() && changedTables.isEmpty()) {
      return previous;
    }
    Map<TableName, TableDefinition> definitions =
        new LinkedHashMap<>(previous.getTableDefinitions());
    Set<TableName> virtualColumnTables = new LinkedHashSet<>(previous.getVirtualColumnTables());
    definitions.keySet().removeIf(table -> isSelected(table, changedTables));
    virtualColumnTables.removeIf(table -> isSelected(table, changedTables));
    for (TableSelection selection : listSelections(changedTables)) {
      new TableDefinitionReader(connection).readTables(selection, definitions, virtualColumnTables);
    }
    List<ForeignKey> foreignKeys = new ArrayList<>(previous.getForeignKeys());
    List<TableReference> references = new ArrayList<>(previous.getReferences());
    updateForeignKeys(connection, foreignKeys, references);
    // The same instance saves the caller from building and comparing a large catalog.
    if (needsFullRead
        || !foreignKeys.equals(previous.getForeignKeys())
        || !references.equals(previous.getReferences())
        || !previous.getTableDefinitions().equals(definitions)
        || !virtualColumnTables.equals(previous.getVirtualColumnTables())) {
      previous =
          new Catalog(
              foreignKeys,
              virtualColumnTables,
              hasLowerCaseNames(connection),
              new TreeMap<>(definitions),
              List.copyOf(references),
              Set.of());
    }
    return previous;
  }

  /** Marks a table, or all tables of a database, for all reads until {@link #clearChanges}. */
  public void markChanged(TableName table) {
    if (table.table().isEmpty()) {
      changedDatabases.add(table.database());
    } else {
      changedTables.add(table);
    }
  }

  /** Marks the foreign keys that reference the marked {@code table}, which a rename changes. */
  public void markReferencingKeys(TableName table) {
    changedParents.add(table);
  }

  /** Marks all tables. */
  public void markAllChanged() {
    needsFullRead = true;
  }

  /** Removes the marks. Call it after a read that saw all marked DDL statements as committed. */
  public void clearChanges() {
    changedDatabases.clear();
    changedParents.clear();
    changedTables.clear();
    needsFullRead = false;
  }

  /** Reads the current definition of {@code table}, which is the default if it does not exist. */
  public static TableDefinition readDefinition(Connection connection, TableName table)
      throws SQLException {
    Map<TableName, TableDefinition> definitions = new HashMap<>();
    new TableDefinitionReader(connection)
        .readTables(TableSelection.of(table), definitions, new HashSet<>());
    return definitions.getOrDefault(table, TableDefinition.DEFAULT);
  }

  private void updateForeignKeys(
      Connection connection, List<ForeignKey> foreignKeys, List<TableReference> references)
      throws SQLException {
    Set<TableName> children = new HashSet<>(changedTables);
    references.stream()
        .filter(reference -> changedParents.contains(reference.parentTable()))
        .forEach(reference -> children.add(reference.childTable()));
    foreignKeys.removeIf(key -> isSelected(key.getChildTable(), children));
    references.removeIf(reference -> isSelected(reference.childTable(), children));
    Set<TableReference> newReferences = new LinkedHashSet<>();
    for (TableSelection selection : listSelections(children)) {
      new ForeignKeyReader(connection).readKeys(selection, foreignKeys, newReferences);
    }
    references.addAll(newReferences);
    // The sorts are stable, so a child's keys stay in MySQL's order of their names.
    foreignKeys.sort(Comparator.comparing(ForeignKey::getChildTable));
    references.sort(Comparator.comparing(TableReference::childTable));
  }

  private boolean isSelected(TableName table, Set<TableName> tables) {
    return needsFullRead || tables.contains(table) || changedDatabases.contains(table.database());
  }

  /** Returns disjoint selections of the tables for which {@link #isSelected} holds. */
  private List<TableSelection> listSelections(Set<TableName> tables) {
    if (needsFullRead) {
      return List.of(TableSelection.ALL);
    }
    List<TableSelection> selections =
        TableSelection.partitionTables(
            tables.stream().filter(table -> !changedDatabases.contains(table.database())).toList());
    changedDatabases.forEach(database -> selections.add(new TableSelection(database, List.of())));
    return selections;
  }

  private static boolean hasLowerCaseNames(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT @@lower_case_table_names = 1")) {
      return result.next() && result.getBoolean(1);
    }
  }
}
