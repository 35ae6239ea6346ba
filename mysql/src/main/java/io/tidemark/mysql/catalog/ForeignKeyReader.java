package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the foreign keys of child tables from {@code information_schema}. Each instance reads once.
 */
final class ForeignKeyReader {
  private static final String CONSTRAINTS_SQL =
      "SELECT CONSTRAINT_SCHEMA, TABLE_NAME, CONSTRAINT_NAME,"
          + " UNIQUE_CONSTRAINT_SCHEMA, REFERENCED_TABLE_NAME, DELETE_RULE, UPDATE_RULE"
          + " FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE %s ORDER BY 1, 2, 3";
  private static final String CONSTRAINT_COLUMNS_SQL =
      "SELECT TABLE_SCHEMA, TABLE_NAME, CONSTRAINT_NAME, COLUMN_NAME, REFERENCED_COLUMN_NAME"
          + " FROM information_schema.KEY_COLUMN_USAGE"
          + " WHERE REFERENCED_COLUMN_NAME IS NOT NULL AND %s ORDER BY ORDINAL_POSITION";

  private record ConstraintName(TableName table, String name) {}

  private record Constraint(
      TableName parentTable,
      ReferentialAction deleteAction,
      ReferentialAction updateAction,
      List<String> childColumnNames,
      List<String> parentColumnNames) {}

  private final Connection connection;
  private final Map<ConstraintName, Constraint> cascadingConstraints = new LinkedHashMap<>();

  ForeignKeyReader(Connection connection) {
    this.connection = connection;
  }

  /**
   * Adds the cascading keys of {@code children}, and the tables of all their keys, in name order.
   */
  void readKeys(
      TableSelection children, List<ForeignKey> foreignKeys, Collection<TableReference> references)
      throws SQLException {
    children.executeQuery(
        connection,
        CONSTRAINTS_SQL,
        "CONSTRAINT_SCHEMA",
        "TABLE_NAME",
        row -> references.add(addConstraint(row)));
    if (cascadingConstraints.isEmpty()) {
      return;
    }
    children.executeQuery(
        connection, CONSTRAINT_COLUMNS_SQL, "TABLE_SCHEMA", "TABLE_NAME", this::addColumn);
    Map<TableName, List<ColumnDefinition>> columnsByTable = readChildColumns();
    for (var entry : cascadingConstraints.entrySet()) {
      TableName table = entry.getKey().table();
      Constraint constraint = entry.getValue();
      List<ColumnDefinition> definitions = columnsByTable.getOrDefault(table, List.of());
      List<Column> columns = new ArrayList<>();
      for (String name : constraint.childColumnNames()) {
        columns.add(definitions.get(ColumnDefinition.getColumnIndex(definitions, name)).column());
      }
      foreignKeys.add(
          new ForeignKey(
              new TableSchema(table, columns, List.of()),
              constraint.parentTable(),
              constraint.parentColumnNames(),
              constraint.deleteAction(),
              constraint.updateAction()));
    }
  }

  private TableReference addConstraint(ResultSet row) throws SQLException {
    var constraint =
        new Constraint(
            getTableName(row, 4),
            parseAction(row.getString(6)),
            parseAction(row.getString(7)),
            new ArrayList<>(),
            new ArrayList<>());
    if (constraint.deleteAction() != ReferentialAction.NONE
        || constraint.updateAction() != ReferentialAction.NONE) {
      cascadingConstraints.put(getConstraintName(row), constraint);
    }
    return new TableReference(getTableName(row, 1), constraint.parentTable());
  }

  private void addColumn(ResultSet row) throws SQLException {
    Constraint constraint = cascadingConstraints.get(getConstraintName(row));
    if (constraint != null) {
      constraint.childColumnNames().add(row.getString(4));
      constraint.parentColumnNames().add(row.getString(5));
    }
  }

  private Map<TableName, List<ColumnDefinition>> readChildColumns() throws SQLException {
    return TableDefinitionReader.readColumns(
        connection,
        cascadingConstraints.keySet().stream().map(ConstraintName::table).distinct().toList());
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
