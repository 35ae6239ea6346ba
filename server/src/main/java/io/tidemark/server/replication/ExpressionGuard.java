package io.tidemark.server.replication;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.decode.DependentExpression;
import io.tidemark.mysql.decode.ExpressionDdl;
import io.tidemark.mysql.decode.SessionDependency;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses DDL that adds a {@link DependentExpression}.
 *
 * <p>An unacknowledged account statement blocks the dictionary, and the read's timeout then causes
 * a failover. The guard therefore reads it only for tables that can have expressions. One thread
 * calls {@link #checkDdl}.
 */
final class ExpressionGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExpressionGuard.class);
  private static final int MAX_CANDIDATE_TABLES = 100_000;

  /** After the scan and below its limit, a superset of the tables that have expressions. */
  private final Set<TableName> candidateTables = ConcurrentHashMap.newKeySet();

  private volatile boolean isScanned;

  /** Scans the existing tables on another thread, so that a promotion does not wait for it. */
  void startScan(MysqlEndpoint endpoint) {
    Thread thread = new Thread(() -> scanTables(endpoint), "expression-scan");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * Checks a DDL transaction that has not been acknowledged.
   *
   * @throws UnsupportedTransactionException if the copies could diverge
   */
  void checkDdl(BinlogTransaction transaction, Catalog catalog, CatalogTracker catalogTracker)
      throws SQLException {
    ExpressionDdl ddl = new ExpressionDdl(readStatement(transaction), catalog);
    if (ddl.hasWeekWithoutMode()) {
      throw createRefusal(
          transaction,
          new DependentExpression(
              "WEEK(date) in " + ddl.getTables().get(0), "", SessionDependency.WEEK_FORMAT));
    }
    if (candidateTables.size() < MAX_CANDIDATE_TABLES) {
      if (isScanned
          && !ddl.hasExpression()
          && ddl.getTables().stream().noneMatch(candidateTables::contains)) {
        return;
      }
      candidateTables.addAll(ddl.getTables());
    }
    if (ddl.canAddDependency()) {
      List<DependentExpression> added = catalogTracker.findUncommittedExpressions(ddl.getTables());
      if (!added.isEmpty()) {
        throw createRefusal(transaction, added.get(0));
      }
    }
  }

  private void scanTables(MysqlEndpoint endpoint) {
    try (Connection connection = endpoint.openConnection()) {
      List<TableName> tables = DependentExpression.listTablesWithExpressions(connection);
      candidateTables.addAll(tables);
      isScanned = true;
      for (DependentExpression expression : DependentExpression.findInTables(connection, tables)) {
        LOGGER.warn(
            "Unsupported expression: {}; {}",
            expression.describeProblem(),
            expression.dependency().getFix());
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot check the expressions of existing tables: {}", e.getMessage());
    }
  }

  private static QueryEvent readStatement(BinlogTransaction transaction) {
    try (BinlogEventReader events = BinlogEventReader.of(transaction.bytes())) {
      QueryEvent first = QueryEvent.parse(events.readNextQuery());
      // BEGIN precedes CREATE TABLE ... SELECT.
      return first.isTransactionControl() ? QueryEvent.parse(events.readNextQuery()) : first;
    }
  }

  private static UnsupportedTransactionException createRefusal(
      BinlogTransaction transaction, DependentExpression expression) {
    return new UnsupportedTransactionException(
        transaction.info().gtid(),
        expression.describeProblem() + "; " + expression.dependency().getFix());
  }
}
