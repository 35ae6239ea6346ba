package io.tidemark.mysql.expression;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * An expression that replicas evaluate again for each row, and that depends on the writer's
 * session. Immutable.
 *
 * @param subject names the stored or indexed generated column, index or CHECK constraint
 */
public record DependentExpression(String subject, String sql, SessionDependency dependency) {
  public String describeProblem() {
    return subject + " " + dependency.getCause();
  }

  /** Returns the session-dependent expressions of all user tables. */
  public static List<DependentExpression> findInAllTables(Connection connection)
      throws SQLException {
    ExpressionCatalog catalog = new ExpressionCatalog();
    catalog.readAllTables(connection);
    return catalog.listDependentExpressions(Set.of());
  }

  /**
   * Returns the session-dependent expressions of {@code tables}, which need not exist. See {@link
   * ExpressionCatalog#listDependentExpressions}.
   */
  public static List<DependentExpression> findInTables(
      Connection connection, List<TableName> tables, Set<String> copiedColumns)
      throws SQLException {
    ExpressionCatalog catalog = new ExpressionCatalog();
    catalog.readTables(connection, tables);
    return catalog.listDependentExpressions(copiedColumns);
  }

  /**
   * Checks that no reader of a replica can have changed what its applier stored in {@code table}.
   * Only a column that was created before DDL was checked allows that.
   *
   * @throws TidemarkException INVALID_REQUEST if a stored value can differ from its event's
   */
  public static void checkStoredColumns(Connection connection, TableName table)
      throws SQLException {
    List<ExpressionDefinition> definitions = ExpressionDefinition.readTable(connection, table);
    if (definitions.isEmpty()) {
      return;
    }
    for (TableExpression expression :
        TableExpression.analyzeTable(
            connection,
            ColumnDefinition.readColumns(connection, table),
            definitions,
            SessionDependency.BOUND_AT_TABLE_OPEN)) {
      ColumnDefinition column = expression.column();
      SessionDependency dependency = expression.dependency();
      if (column != null && column.isStoredGenerated() && dependency != null) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "%s %s; to read the table, redefine the column with ALTER TABLE: %s"
                .formatted(
                    expression.definition().describeSubject(),
                    dependency.getCause(),
                    dependency.getFix()));
      }
    }
  }
}
