package io.tidemark.mysql.expression;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An expression of a table, with the results of its analysis. Not modified after construction.
 *
 * @param column the generated column that has the expression's value, if any
 * @param inputs the columns that it reads, also through other generated columns
 * @param isRecomputed whether a replica's applier stores or checks its own result for each row
 * @param dependency the session variable other than {@code sql_mode} that it depends on, if any
 * @param canDependOnMode false only if every {@code sql_mode} gives the same result
 */
public record TableExpression(
    ExpressionDefinition definition,
    @Nullable ColumnDefinition column,
    Set<ColumnDefinition> inputs,
    boolean isRecomputed,
    @Nullable SessionDependency dependency,
    boolean canDependOnMode) {

  /**
   * Analyzes all {@code definitions} of one table, which has at least one. Only {@code
   * reportedDependencies} count.
   */
  static List<TableExpression> analyzeTable(
      Connection connection,
      List<ColumnDefinition> columns,
      List<ExpressionDefinition> definitions,
      Set<SessionDependency> reportedDependencies)
      throws SQLException {
    List<Column> schemaColumns = columns.stream().map(ColumnDefinition::column).toList();
    ExpressionAnalyzer analyzer = new ExpressionAnalyzer(schemaColumns, reportedDependencies);
    Map<ColumnDefinition, TableExpression> generatedColumns = new HashMap<>();
    List<TableExpression> expressions = new ArrayList<>();
    for (ExpressionDefinition storedDefinition : definitions) {
      ExpressionDefinition definition =
          storedDefinition.quoteColumnNames(connection, schemaColumns);
      String sql = definition.getSql();
      ColumnDefinition column = null;
      SessionDependency dependency;
      if (definition.kind() == ExpressionDefinition.Kind.COLUMN) {
        column = columns.get(ColumnDefinition.getColumnIndex(columns, definition.name()));
        dependency = analyzer.analyzeColumn(column.column(), sql);
      } else if (definition.kind() == ExpressionDefinition.Kind.INDEX) {
        dependency = analyzer.analyzeIndex(sql);
      } else {
        dependency = analyzer.analyzeConstraint(sql);
      }
      List<ColumnDefinition> operands = findOperands(sql, columns);
      Set<ColumnDefinition> inputs = new LinkedHashSet<>(operands);
      boolean canDependOnMode = SqlModeAnalyzer.canDependOnMode(sql, operands, column);
      for (ColumnDefinition operand : operands) {
        TableExpression generated = generatedColumns.get(operand);
        if (generated != null) {
          inputs.addAll(generated.inputs);
          canDependOnMode |= generated.canDependOnMode;
        }
      }
      boolean isRecomputed = column == null || !column.isVirtual() || definition.isIndexed();
      TableExpression expression =
          new TableExpression(
              definition, column, inputs, isRecomputed, dependency, canDependOnMode);
      expressions.add(expression);
      if (column != null) {
        generatedColumns.put(column, expression);
      }
    }
    return expressions;
  }

  /** MySQL does not log the value of an index expression, and no event or read returns it. */
  public boolean needsVerification() {
    return isRecomputed
        && definition.kind() != ExpressionDefinition.Kind.INDEX
        && (canDependOnMode || dependency != null);
  }

  private static List<ColumnDefinition> findOperands(String sql, List<ColumnDefinition> columns) {
    List<ColumnDefinition> operands = new ArrayList<>();
    for (SqlTokenizer tokens = new SqlTokenizer(sql, 0); !tokens.isAtEnd(); tokens.skipToken()) {
      if (tokens.isBacktickQuoted()) {
        String name = tokens.peekIdentifier();
        columns.stream()
            .filter(candidate -> candidate.column().name().equalsIgnoreCase(name))
            .forEach(operands::add);
      }
    }
    return operands;
  }
}
