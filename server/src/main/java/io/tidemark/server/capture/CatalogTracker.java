package io.tidemark.server.capture;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.defects.ForeignKeyReloader;
import io.tidemark.server.capture.inspection.BackgroundSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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
 * connection queues a read lock on {@code mysql.user} before the DDL statement is acknowledged, and
 * the catalog is read only under that lock. Not thread-safe.
 */
final class CatalogTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogTracker.class);

  /** Bounds how long an account statement in progress delays DDL, or a write that depends on it. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration QUEUE_CHECK_INTERVAL = Duration.ofMillis(1);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_READ_ATTEMPTS = 100;

  private final Connection readConnection;
  private final BackgroundSession lockSession;
  private final ExecutedGtidReader gtidReader;
  private final CatalogReader catalogReader = new CatalogReader();
  private Catalog catalog;

  /** The DDL statements that no catalog read reflects yet. */
  private GtidSet pendingDdl = GtidSet.EMPTY;

  /** The tables whose catalog entries {@link #pendingDdl} can change. */
  private final Set<TableName> pendingTables = new HashSet<>();

  /** Those of {@link #pendingTables} whose cascades can change. */
  private final Set<TableName> pendingParentTables = new HashSet<>();

  /** Whether a pending statement has committed, and the lock for reading its effect is missing. */
  private boolean isStale;

  /** The tables whose foreign keys were reloaded since the last parent became inexact. */
  private final Set<TableName> reloadedChildren = new HashSet<>();

  private @Nullable Gtid lastAccountGtid;
  private CompletableFuture<?> lock = CompletableFuture.completedFuture(true);
  private CompletableFuture<Boolean> acknowledgmentGate = CompletableFuture.completedFuture(true);

  /**
   * Reads the catalog of a server that accepts no writes, and keeps what only {@code loggedCatalog}
   * knows.
   */
  CatalogTracker(Connection readConnection, BackgroundSession lockSession, Catalog loggedCatalog)
      throws SQLException {
    this.readConnection = readConnection;
    this.lockSession = lockSession;
    gtidReader = new ExecutedGtidReader(readConnection);

    readConnection.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
    catalog =
        catalogReader
            .readCatalog(readConnection)
            .withInexactParents(loggedCatalog.getInexactParents());
    catalogReader.clearChanges();
  }

  /** Returns the result of the last read. */
  Catalog getCatalog() {
    return catalog;
  }

  /** Records a statement that has not been acknowledged yet. */
  void addStatement(Gtid gtid, DdlStatement statement) throws SQLException {
    if (statement.isAccountStatement()) {
      lastAccountGtid = gtid;
      acknowledgmentGate.complete(true); // The lock waits for this statement's acknowledgment.
      return;
    }
    if (statement.getTables().isEmpty()) {
      return;
    }
    statement.markChanges(catalogReader);
    markInexactParents(statement);
    addPendingTables(statement);
    if (pendingDdl.isEmpty()) {
      queueLock();
      acknowledgmentGate =
          lock.handle((result, error) -> true)
              .completeOnTimeout(false, LOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (lastAccountGtid != null && !gtidReader.readExecuted().contains(lastAccountGtid)) {
        acknowledgmentGate.complete(true); // The two statements can share a group commit.
      }
    }
    pendingDdl = pendingDdl.with(gtid);
  }

  /** A mark follows later renames. The catalog read after the statement drops the former names. */
  private void markInexactParents(DdlStatement statement) {
    if (ForeignKeyReloader.isReload(statement)) {
      reloadedChildren.addAll(statement.getTables());
    } else if (statement.mayRebuildAndRename()) {
      reloadedChildren.clear();
    }
    Set<TableName> tables = new HashSet<>(catalog.getInexactParents());
    if (statement.mayRebuildAndRename() || !Collections.disjoint(tables, statement.getTables())) {
      tables.addAll(statement.getTables());
      catalog = catalog.withInexactParents(tables);
    }
  }

  /** Returns the children of inexact parents that need a reload, or none while DDL is pending. */
  Set<TableName> findChildrenToReload() {
    return catalog.getInexactParents().isEmpty() || hasPendingDdl()
        ? Set.of()
        : catalog.getInexactParents().stream()
            .flatMap(parent -> listUnreloadedChildren(catalog, parent).stream())
            .collect(Collectors.toSet());
  }

  private List<TableName> listUnreloadedChildren(Catalog source, TableName parent) {
    return source.getReferencingKeys(parent).stream()
        .map(ForeignKey::getChildTable)
        .filter(child -> !reloadedChildren.contains(child))
        .toList();
  }

  boolean hasPendingDdl() {
    return !pendingDdl.isEmpty();
  }

  /** Returns whether pending DDL can change the catalog entries of any of {@code tables}. */
  boolean hasPendingDdl(Collection<TableName> tables) {
    return !Collections.disjoint(pendingTables, tables);
  }

  /** Returns whether the last refresh may have missed committed DDL of any of {@code tables}. */
  boolean isStaleFor(Collection<TableName> tables) {
    return isStale && hasPendingDdl(tables);
  }

  /**
   * Returns whether the last refresh may have missed a change of the cascades of {@code tables}.
   */
  boolean hasStaleCascades(Collection<TableName> tables) {
    return isStale && !Collections.disjoint(pendingParentTables, tables);
  }

  /** Returns a future that must complete before the transactions seen so far are acknowledged. */
  CompletableFuture<?> getAcknowledgmentGate() {
    return acknowledgmentGate;
  }

  /**
   * Reads the catalog if a pending statement has become visible and the lock is held.
   *
   * @param awaitsLock whether to wait for the lock, for a bounded time
   */
  void refreshCatalog(boolean awaitsLock) throws SQLException {
    if (pendingDdl.isEmpty() || findInvisibleDdl().equals(pendingDdl)) {
      return;
    }
    if (lock.isCompletedExceptionally()) {
      queueLock();
    }
    boolean isDone = awaitsLock ? BackgroundSession.awaitDone(lock, LOCK_TIMEOUT) : lock.isDone();
    isStale = !isDone || lock.isCompletedExceptionally();
    if (isStale) {
      return;
    }
    Catalog current = readConsistentCatalog();
    Set<TableName> inexactParents = new HashSet<>(catalog.getInexactParents());
    inexactParents.removeIf(
        table -> pendingDdl.isEmpty() && listUnreloadedChildren(current, table).isEmpty());
    catalog = current.withInexactParents(inexactParents);
    if (pendingDdl.isEmpty()) {
      catalogReader.clearChanges();
      pendingTables.clear();
      pendingParentTables.clear();
      lock = submitToLockSession("UNLOCK TABLES");
    }
  }

  /** Repeats the read while further statements, which are already acknowledged, commit. */
  private Catalog readConsistentCatalog() throws SQLException {
    for (int attempt = 1; attempt <= MAX_READ_ATTEMPTS; attempt++) {
      GtidSet invisibleDdl = findInvisibleDdl();
      try {
        Catalog result = catalogReader.readCatalog(readConnection);
        if (findInvisibleDdl().equals(invisibleDdl)) {
          pendingDdl = invisibleDdl;
          return result;
        }
      } catch (SQLTransientException e) {
        LOGGER.debug("DDL committed during catalog read {}", attempt, e);
      }
    }
    throw new SQLException("The catalog changed during each of " + MAX_READ_ATTEMPTS + " reads");
  }

  private void addPendingTables(DdlStatement statement) {
    Set<TableName> tables = catalog.findConnectedTables(statement.getTables());
    tables.addAll(catalog.findConnectedTables(statement.getReferencedTables()));
    pendingTables.addAll(tables);
    if (statement.canChangeForeignKeys()) {
      pendingParentTables.addAll(statement.getReferencedTables());
      if (tables.stream().anyMatch(table -> !catalog.getReferencingKeys(table).isEmpty())) {
        pendingParentTables.addAll(tables);
      }
    }
  }

  private GtidSet findInvisibleDdl() throws SQLException {
    return pendingDdl.subtract(gtidReader.readExecuted());
  }

  private void queueLock() throws SQLException {
    lock = submitToLockSession("LOCK TABLES mysql.user READ");
    lockSession.awaitDoneOrBlocked(lock, QUEUE_CHECK_INTERVAL);
  }

  private CompletableFuture<?> submitToLockSession(String sql) {
    return lockSession.submitQuery(
        connection -> {
          BackgroundSession.executeSql(connection, sql);
          return true;
        });
  }
}
