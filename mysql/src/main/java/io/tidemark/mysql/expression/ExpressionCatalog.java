package io.tidemark.mysql.expression;

import static java.util.stream.Collectors.groupingBy;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The generated columns, index expressions and CHECK constraints of a server. Not thread-safe. */
public final class ExpressionCatalog {
  private final Map<TableName, List<TableExpression>> expressionsByTable = new TreeMap<>();
  private final Set<TableName> verifiedTables = new HashSet<>();

  /** Replaces the contents by the expressions of all user tables. */
  public void readAllTables(Connection connection) throws SQLException {
    expressionsByTable.clear();
    verifiedTables.clear();
    addDefinitions(connection, ExpressionDefinition.readAll(connection));
  }

  /** Replaces the expressions of {@code tables}, which need not exist. */
  public void readTables(Connection connection, Collection<TableName> tables) throws SQLException {
    for (TableName table : tables) {
      expressionsByTable.remove(table);
      verifiedTables.remove(table);
      addDefinitions(connection, ExpressionDefinition.readTable(connection, table));
    }
  }

  public boolean hasExpressions(TableName table) {
    return expressionsByTable.containsKey(table);
  }

  /**
   * Returns a new list of the expressions that DDL may not add, in the order of their tables.
   *
   * @param copiedColumns names of columns that count even if they are virtual and have no index
   */
  public List<DependentExpression> listDependentExpressions(Set<String> copiedColumns) {
    List<DependentExpression> result = new ArrayList<>();
    for (List<TableExpression> expressions : expressionsByTable.values()) {
      for (TableExpression expression : expressions) {
        ExpressionDefinition definition = expression.definition();
        if ((expression.isRecomputed() || copiedColumns.contains(definition.name()))
            && expression.dependency() != null) {
          result.add(
              new DependentExpression(
                  definition.describeSubject(), definition.getSql(), expression.dependency()));
        }
      }
    }
    return result;
  }

  /** Returns whether a column or constraint that appliers evaluate can depend on the session. */
  public boolean hasVerifiedTables() {
    return !verifiedTables.isEmpty();
  }

  public boolean needsVerification(TableName table) {
    return verifiedTables.contains(table);
  }

  public List<TableExpression> getExpressions(TableName table) {
    return expressionsByTable.getOrDefault(table, List.of());
  }

  private void addDefinitions(Connection connection, List<ExpressionDefinition> definitions)
      throws SQLException {
    for (var entry :
        definitions.stream().collect(groupingBy(item -> item.table().database())).entrySet()) {
      addDatabase(connection, entry.getKey(), entry.getValue());
    }
  }

  private void addDatabase(
      Connection connection, String database, List<ExpressionDefinition> definitions)
      throws SQLException {
    var definitionsByTable = definitions.stream().collect(groupingBy(ExpressionDefinition::table));
    var columnsByTable =
        ColumnDefinition.readColumnsByTable(
            connection,
            database,
            definitionsByTable.keySet().stream().map(TableName::table).toList());
    for (var entry : definitionsByTable.entrySet()) {
      List<TableExpression> expressions =
          TableExpression.analyzeTable(
              connection,
              columnsByTable.getOrDefault(entry.getKey().table(), List.of()),
              entry.getValue(),
              Set.of(SessionDependency.values()));
      expressionsByTable.put(entry.getKey(), expressions);
      if (expressions.stream().anyMatch(TableExpression::needsVerification)) {
        verifiedTables.add(entry.getKey());
      }
    }
  }
}
