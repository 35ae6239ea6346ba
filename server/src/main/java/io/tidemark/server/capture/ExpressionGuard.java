package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.ddl.AddedDefaults;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.ddl.ExpressionDdl;
import io.tidemark.mysql.expression.DependentExpression;
import io.tidemark.mysql.expression.ExpressionCatalog;
import io.tidemark.mysql.expression.SessionDependency;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.RebuildRequiredException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses DDL that adds a {@link DependentExpression}, or evaluates one with unlogged variables.
 *
 * <p>An unacknowledged account statement blocks the dictionary, and the read's timeout then causes
 * a failover. The guard therefore reads it only for tables that can have expressions. One thread
 * calls {@link #checkDdl}.
 */
final class ExpressionGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExpressionGuard.class);

  /** The tables that can have expressions through DDL that the tracker has not read yet. */
  private final Set<TableName> unreadTables = new HashSet<>();

  /** Logs the expressions that were created before DDL was checked for them. */
  static void logExistingExpressions(ExpressionCatalog expressions) {
    for (DependentExpression expression : expressions.listDependentExpressions(Set.of())) {
      LOGGER.warn(
          "Unsupported expression: {}; {}",
          expression.describeProblem(),
          expression.dependency().getFix());
    }
  }

  /**
   * Checks a DDL transaction that has not been acknowledged.
   *
   * @throws UnsupportedTransactionException if the copies could diverge
   */
  void checkDdl(DdlStatement statement, CatalogTracker catalogTracker) throws SQLException {
    ExpressionDdl ddl = new ExpressionDdl(statement);
    if (ddl.hasWeekWithoutMode()) {
      throw createRefusal(
          statement,
          new DependentExpression(
              "WEEK(date) in " + statement.tables().get(0), "", SessionDependency.WEEK_FORMAT));
    }
    AddedDefaults defaults = new AddedDefaults(statement);
    if (defaults.getDependency() != null) {
      throw new UnsupportedTransactionException(
          statement.gtid(),
          "the DEFAULT of a new column of %s %s; add the column without it, fill it with UPDATE, and then use ALTER COLUMN ... SET DEFAULT"
              .formatted(statement.tables().get(0), defaults.getDependency().getCause()));
    }
    if (ddl.hasFulltextIndex()) {
      SessionVariableGuard.FULLTEXT_INDEXES.checkDdl(statement, catalogTracker);
    }
    if (!catalogTracker.hasPendingDdl()) {
      unreadTables.clear();
    }
    if (!ddl.hasExpression()
        && statement.tables().stream().noneMatch(unreadTables::contains)
        && statement.tables().stream().noneMatch(catalogTracker.getExpressions()::hasExpressions)) {
      return;
    }
    unreadTables.addAll(statement.tables());
    if (ddl.canAddDependency()) {
      List<DependentExpression> added =
          catalogTracker.findUncommittedExpressions(statement.tables(), defaults.getIdentifiers());
      if (!added.isEmpty()) {
        throw createRefusal(statement, added.get(0));
      }
    }
    if (ddl.canCopyTable()) {
      checkStoredColumns(statement, catalogTracker);
    }
  }

  /**
   * Checks an unacknowledged statement that has no events. OPTIMIZE TABLE commits the new table
   * before it is logged, so only a clone undoes it.
   *
   * @throws IOException caused by a {@link RebuildRequiredException} if the copies could diverge
   */
  void checkMaintenance(DdlStatement statement, CatalogTracker catalogTracker) throws IOException {
    boolean hasUnreadTables = catalogTracker.hasPendingDdl() && !unreadTables.isEmpty();
    if (!statement.isOptimizeTable()
        || !(hasUnreadTables || catalogTracker.getExpressions().hasVerifiedTables())) {
      return;
    }
    try {
      SessionVariableGuard.MODE_DEPENDENT_COLUMNS.checkDdl(statement, catalogTracker);
    } catch (UnsupportedTransactionException e) {
      throw new IOException(
          e.getMessage(), new RebuildRequiredException("OPTIMIZE TABLE cannot be rolled back", e));
    } catch (SQLException e) {
      throw new IOException("Cannot check OPTIMIZE TABLE: " + e.getMessage(), e);
    }
  }

  private static void checkStoredColumns(DdlStatement statement, CatalogTracker catalogTracker)
      throws SQLException {
    ExpressionCatalog committed = new ExpressionCatalog();
    committed.readTables(catalogTracker.getUnlockedConnection(), statement.tables());
    if (committed.hasVerifiedTables()) {
      SessionVariableGuard.MODE_DEPENDENT_COLUMNS.checkDdl(statement, catalogTracker);
    }
    if (!committed.listDependentExpressions(Set.of()).isEmpty()) {
      SessionVariableGuard.SESSION_DEPENDENT_COLUMNS.checkDdl(statement, catalogTracker);
    }
  }

  private static UnsupportedTransactionException createRefusal(
      DdlStatement statement, DependentExpression expression) {
    return new UnsupportedTransactionException(
        statement.gtid(), expression.describeProblem() + "; " + expression.dependency().getFix());
  }
}
