package io.tidemark.mysql.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Reads {@link TableDefinition}s from {@code information_schema}. Each instance reads once. */
final class TableDefinitionReader {
  private static final String GENERATED_COLUMNS_SQL =
      "SELECT TABLE_SCHEMA, TABLE_NAME, COLUMN_NAME, GENERATION_EXPRESSION"
          + " FROM information_schema.COLUMNS WHERE GENERATION_EXPRESSION <> '' AND %s";
  private static final String KEY_PARTS_SQL =
      "SELECT TABLE_SCHEMA, TABLE_NAME, INDEX_NAME, NON_UNIQUE, COLUMN_NAME, EXPRESSION"
          + " FROM information_schema.STATISTICS WHERE %s";
  private static final String CONSTRAINTS_SQL =
      "SELECT TABLE_SCHEMA, TABLE_NAME, CONSTRAINT_NAME FROM information_schema.TABLE_CONSTRAINTS"
          + " WHERE CONSTRAINT_TYPE = 'CHECK' AND ENFORCED = 'YES' AND %s";

  private static final String TRIGGERS_SQL =
      "SELECT * FROM (SELECT EVENT_OBJECT_SCHEMA AS TABLE_SCHEMA, EVENT_OBJECT_TABLE AS TABLE_NAME"
          + " FROM information_schema.TRIGGERS) AS t WHERE %s";

  /** MySQL's join with TABLE_CONSTRAINTS is quadratic in the number of a database's tables. */
  private static final String CHECK_CLAUSES_SQL =
      "SELECT CONSTRAINT_NAME, CHECK_CLAUSE FROM information_schema.CHECK_CONSTRAINTS"
          + " WHERE %s";

  /** The dictionary's rows about one table. */
  private static final class TableRows {
    final Map<String, String> expressionsByColumn = new HashMap<>();
    final List<String> otherExpressions = new ArrayList<>();
    final Set<String> indexedColumns = new HashSet<>();
    final Set<String> uniqueIndexes = new HashSet<>();
    final Set<String> uniqueColumns = new TreeSet<>();
    boolean hasUniqueExpression;
    boolean hasTrigger;

    boolean hasExpressions() {
      return !expressionsByColumn.isEmpty() || !otherExpressions.isEmpty();
    }
  }

  private final Connection connection;
  private final Map<TableName, TableRows> rowsByTable = new HashMap<>();

  TableDefinitionReader(Connection connection) {
    this.connection = connection;
  }

  /**
   * Reads the existing tables of {@code selection}. Adds the definitions other than the default to
   * {@code definitions}.
   */
  void readTables(
      TableSelection selection,
      Map<TableName, TableDefinition> definitions,
      Set<TableName> virtualColumnTables)
      throws SQLException {
    readRows(selection);
    Map<TableName, List<ColumnDefinition>> columnsByTable =
        readColumns(
            connection,
            rowsByTable.entrySet().stream()
                .filter(rows -> rows.getValue().hasExpressions())
                .map(Map.Entry::getKey)
                .toList());
    rowsByTable.forEach(
        (name, rows) -> {
          List<ColumnDefinition> columns = columnsByTable.getOrDefault(name, List.of());
          TableDefinition definition = createDefinition(rows, columns);
          if (!definition.equals(TableDefinition.DEFAULT)) {
            definitions.put(name, definition);
          }
          if (columns.stream().anyMatch(ColumnDefinition::isVirtual)) {
            virtualColumnTables.add(name);
          }
        });
  }

  /** Reads the expressions of the generated columns of {@code table}, by column name. */
  Map<String, String> readExpressions(TableName table) throws SQLException {
    readGeneratedColumns(TableSelection.of(table));
    return rowsByTable.getOrDefault(table, new TableRows()).expressionsByColumn;
  }

  private void readGeneratedColumns(TableSelection selection) throws SQLException {
    executeQuery(
        GENERATED_COLUMNS_SQL,
        selection,
        row ->
            getTableRows(row)
                .expressionsByColumn
                .put(row.getString(3), decodeExpression(row.getString(4))));
  }

  private void readRows(TableSelection selection) throws SQLException {
    readGeneratedColumns(selection);
    executeQuery(KEY_PARTS_SQL, selection, this::addKeyPart);
    if (rowsByTable.values().stream().anyMatch(TableRows::hasExpressions)) {
      executeQuery(TRIGGERS_SQL, selection, row -> getTableRows(row).hasTrigger = true);
    }
    Map<String, Map<String, TableRows>> constraintsByDatabase = new HashMap<>();
    executeQuery(
        CONSTRAINTS_SQL,
        selection,
        row ->
            constraintsByDatabase
                .computeIfAbsent(row.getString(1), database -> new HashMap<>())
                .put(row.getString(3), getTableRows(row)));
    for (var constraints : constraintsByDatabase.entrySet()) {
      for (TableSelection checks :
          TableSelection.partitionNames(
              constraints.getKey(), List.copyOf(constraints.getValue().keySet()))) {
        checks.executeQuery(
            connection,
            CHECK_CLAUSES_SQL,
            "CONSTRAINT_SCHEMA",
            "CONSTRAINT_NAME",
            row -> {
              TableRows rows = constraints.getValue().get(row.getString(1));
              if (rows != null) {
                rows.otherExpressions.add(decodeExpression(row.getString(2)));
              }
            });
      }
    }
  }

  private void addKeyPart(ResultSet row) throws SQLException {
    TableRows rows = getTableRows(row);
    if (!row.getBoolean("NON_UNIQUE")) {
      rows.uniqueIndexes.add(row.getString("INDEX_NAME"));
      String column = row.getString("COLUMN_NAME");
      if (column == null) {
        rows.hasUniqueExpression = true;
      } else {
        rows.uniqueColumns.add(column);
      }
    }
    String expression = row.getString("EXPRESSION");
    if (expression == null) {
      rows.indexedColumns.add(row.getString("COLUMN_NAME"));
    } else {
      rows.otherExpressions.add(decodeExpression(expression));
    }
  }

  /** Reads the columns of the existing ones among {@code tables}. */
  static Map<TableName, List<ColumnDefinition>> readColumns(
      Connection connection, Collection<TableName> tables) throws SQLException {
    Map<TableName, List<ColumnDefinition>> columnsByTable = new HashMap<>();
    for (TableSelection selection : TableSelection.partitionTables(tables)) {
      String database = Objects.requireNonNull(selection.database());
      ColumnDefinition.readColumnsByTable(connection, database, selection.names())
          .forEach((name, columns) -> columnsByTable.put(new TableName(database, name), columns));
    }
    return columnsByTable;
  }

  private static TableDefinition createDefinition(TableRows rows, List<ColumnDefinition> columns) {
    SessionDependencies dependencies =
        new SessionDependencies(columns.stream().map(ColumnDefinition::column).toList());
    List<String> unindexedStoredColumns = new ArrayList<>();
    Set<String> unloggedVariables = new TreeSet<>();
    boolean needsTimeZone = false;
    for (ColumnDefinition column : columns) {
      String name = column.column().name();
      String expression = rows.expressionsByColumn.get(name);
      boolean isIndexed = rows.indexedColumns.contains(name);
      if (rows.hasTrigger && column.isVirtual()) {
        dependencies.addVirtualColumnWithTrigger(column.column());
      }
      if (expression != null && dependencies.analyzeExpression(expression, column.column())) {
        needsTimeZone |= isIndexed || column.isStoredGenerated();
      }
      if (column.isStoredGenerated() && !isIndexed) {
        unindexedStoredColumns.add(name);
      }
      if (column.isStoredGenerated() && (isIndexed || !rows.uniqueIndexes.contains("PRIMARY"))) {
        unloggedVariables.addAll(dependencies.getUnloggedVariables(column.column()));
      }
    }
    for (String expression : rows.otherExpressions) {
      needsTimeZone |= dependencies.analyzeExpression(expression, null);
    }
    boolean hasUniqueIndex =
        !rows.uniqueIndexes.isEmpty() && !rows.uniqueIndexes.contains("PRIMARY");
    return new TableDefinition(
        hasUniqueIndex,
        hasUniqueIndex && !rows.hasUniqueExpression ? List.copyOf(rows.uniqueColumns) : List.of(),
        unindexedStoredColumns,
        dependencies.listDependentColumns(),
        needsTimeZone,
        rows.hasExpressions(),
        List.copyOf(unloggedVariables));
  }

  /**
   * The dictionary escapes an expression once more, and has one character for each of its bytes.
   */
  private static String decodeExpression(String stored) {
    return new String(stored.replaceAll("\\\\(['\\\\])", "$1").getBytes(ISO_8859_1), UTF_8);
  }

  private TableRows getTableRows(ResultSet row) throws SQLException {
    return rowsByTable.computeIfAbsent(
        new TableName(row.getString(1), row.getString(2)), table -> new TableRows());
  }

  private void executeQuery(
      String sqlFormat, TableSelection selection, TableSelection.RowHandler handler)
      throws SQLException {
    selection.executeQuery(connection, sqlFormat, "TABLE_SCHEMA", "TABLE_NAME", handler);
  }
}
