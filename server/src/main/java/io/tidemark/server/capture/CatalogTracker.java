package io.tidemark.server.capture;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.expression.DependentExpression;
import io.tidemark.mysql.expression.ExpressionCatalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the primary's catalog after DDL statements.
 *
 * <p>A DDL statement holds exclusive metadata locks on its tables and their foreign key relatives
 * until it is in {@code gtid_executed}. A transaction received before then cannot depend on it, and
 * must not wait for its catalog: the two may share a group commit.
 *
 * <p>An account statement that waits for its acknowledgment blocks {@code information_schema}, and
 * the acknowledgment may in turn wait for the catalog. To prevent that deadlock, a second
 * connection read-locks {@code mysql.user} before the DDL statement is acknowledged, which delays
 * new account statements until the catalog has been read. Not thread-safe.
 */
final class CatalogTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogTracker.class);

  /** After this time the lock request is taken to be queued behind an unacknowledged statement. */
  private static final Duration LOCK_QUEUE_TIMEOUT = Duration.ofMillis(100);

  private static final Duration LOCKED_READ_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration UNLOCKED_READ_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_READ_ATTEMPTS = 100;

  /** Both connections are idle between DDL statements, so they get the longest wait_timeout. */
  private static final String SESSION_SQL = "SET wait_timeout = 31536000, autocommit = 1";

  private final Connection readConnection;
  private final Connection lockConnection;
  private final ExecutedGtidReader gtidReader;
  private final CatalogReader catalogReader = new CatalogReader();
  private final ExpressionCatalog expressions = new ExpressionCatalog();

  /** The DDL statements that no catalog read reflects yet. */
  private GtidSet pendingDdl = GtidSet.EMPTY;

  private CompletableFuture<Boolean> isLocked = CompletableFuture.completedFuture(false);
  private CompletableFuture<?> acknowledgmentGate = isLocked;

  CatalogTracker(Connection readConnection, Connection lockConnection) throws SQLException {
    this.readConnection = readConnection;
    this.lockConnection = lockConnection;
    gtidReader = new ExecutedGtidReader(readConnection);
    executeSql(readConnection, SESSION_SQL);
    executeSql(lockConnection, SESSION_SQL + ", lock_wait_timeout = 2");
  }

  /** Reads the catalog of a server that accepts no writes. */
  Catalog readInitialCatalog() throws SQLException {
    setReadTimeout(LOCKED_READ_TIMEOUT);
    Catalog catalog = readDictionary();
    catalogReader.clearChanges();
    return catalog;
  }

  /** Returns the tables' expressions, which each read of the catalog updates. */
  ExpressionCatalog getExpressions() {
    return expressions;
  }

  /** Returns the connection for a guard's query, which a waiting account statement can block. */
  Connection getUnlockedConnection() throws SQLException {
    setReadTimeout(UNLOCKED_READ_TIMEOUT);
    return readConnection;
  }

  /** Returns the session-dependent expressions that unacknowledged DDL adds to {@code tables}. */
  List<DependentExpression> findUncommittedExpressions(
      List<TableName> tables, Set<String> copiedColumns) throws SQLException {
    setReadTimeout(UNLOCKED_READ_TIMEOUT);
    // The dictionary is stored in InnoDB, so this level shows the statement's new definitions.
    readConnection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
    List<DependentExpression> added =
        DependentExpression.findInTables(readConnection, tables, copiedColumns);
    readConnection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    for (DependentExpression committed :
        DependentExpression.findInTables(readConnection, tables, Set.of())) {
      added.stream()
          .filter(expression -> expression.sql().equals(committed.sql()))
          .findFirst()
          .ifPresent(added::remove);
    }
    return added;
  }

  /**
   * Records a DDL statement that has not been acknowledged yet; {@code tables} is null if unknown.
   */
  void addDdl(Gtid gtid, @Nullable List<TableName> tables) {
    if (tables == null) {
      catalogReader.markAllChanged();
    } else {
      tables.forEach(catalogReader::markChanged);
    }
    if (pendingDdl.isEmpty()) {
      isLocked = CompletableFuture.supplyAsync(this::lockAccounts, CatalogTracker::startLockThread);
      acknowledgmentGate =
          isLocked
              .copy()
              .completeOnTimeout(false, LOCK_QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    pendingDdl = pendingDdl.with(gtid);
  }

  boolean hasPendingDdl() {
    return !pendingDdl.isEmpty();
  }

  /** Returns whether {@link #readCatalogIfStale()} would wait for the lock. */
  boolean isLockPending() {
    return !isLocked.isDone();
  }

  /** Returns a future that must complete before the transactions seen so far are acknowledged. */
  CompletableFuture<?> getAcknowledgmentGate() {
    return acknowledgmentGate;
  }

  /** Returns the current catalog, or null if no pending DDL statement has become visible. */
  @Nullable Catalog readCatalogIfStale() throws SQLException {
    if (pendingDdl.isEmpty() || findInvisibleDdl().equals(pendingDdl)) {
      return null;
    }
    setReadTimeout(isLocked.join() ? LOCKED_READ_TIMEOUT : UNLOCKED_READ_TIMEOUT);
    Catalog catalog = readConsistentCatalog();
    if (pendingDdl.isEmpty()) {
      catalogReader.clearChanges();
      executeSql(lockConnection, "UNLOCK TABLES");
    }
    return catalog;
  }

  /** Repeats the read while further statements, which are already acknowledged, commit. */
  private Catalog readConsistentCatalog() throws SQLException {
    for (int attempt = 1; attempt <= MAX_READ_ATTEMPTS; attempt++) {
      GtidSet invisibleDdl = findInvisibleDdl();
      try {
        Catalog catalog = readDictionary();
        if (findInvisibleDdl().equals(invisibleDdl)) {
          pendingDdl = invisibleDdl;
          return catalog;
        }
      } catch (SQLTransientException e) {
        LOGGER.debug("DDL committed during catalog read {}", attempt, e);
      }
    }
    throw new SQLException("The catalog changed during each of " + MAX_READ_ATTEMPTS + " reads");
  }

  private Catalog readDictionary() throws SQLException {
    Set<TableName> changedTables = catalogReader.getChangedTables();
    if (changedTables == null) {
      expressions.readAllTables(readConnection);
    } else {
      expressions.readTables(readConnection, changedTables);
    }
    return catalogReader.readCatalog(readConnection);
  }

  private GtidSet findInvisibleDdl() throws SQLException {
    return pendingDdl.subtract(gtidReader.readExecuted());
  }

  private boolean lockAccounts() {
    try {
      executeSql(lockConnection, "LOCK TABLES mysql.user READ");
      return true;
    } catch (SQLException e) {
      LOGGER.warn("Reading the catalog without a lock on mysql.user: {}", e.getMessage());
      return false;
    }
  }

  private void setReadTimeout(Duration timeout) throws SQLException {
    readConnection.setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
  }

  private static void startLockThread(Runnable task) {
    Thread thread = new Thread(task, "catalog-lock");
    thread.setDaemon(true);
    thread.start();
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
