package io.tidemark.mysql.decode;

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
}
