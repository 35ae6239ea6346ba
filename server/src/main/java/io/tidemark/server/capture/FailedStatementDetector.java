package io.tidemark.server.capture;

import io.tidemark.mysql.compare.UnsafePrograms;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.WriterInspector.MetadataLocks;
import io.tidemark.server.capture.WriterInspector.SessionCounters;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the transactions in which a statement with an {@linkplain UnsafePrograms unsafe program}
 * can have failed. The binlog does not show that, but the waiting writer's metadata locks name its
 * programs, and its session counts rollbacks. Not thread-safe.
 */
final class FailedStatementDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailedStatementDetector.class);
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_SESSION_COUNT = 10_000;

  /**
   * A pool that resets a connection clears its counters, which can then reach the same rollback
   * count again. Only the counters of a session with this many statements serve as a baseline.
   */
  private static final int MIN_BASELINE_STATEMENT_COUNT = 100;

  private final BackgroundSession session;
  private final WriterInspector inspector;
  private final Map<Long, SessionCounters> baselinesByConnection = new LinkedHashMap<>();
  private UnsafePrograms programs = UnsafePrograms.NONE;
  private @Nullable CompletableFuture<UnsafePrograms> pendingRead;
  private boolean needsRead = true;

  /** Unacknowledged DDL can block {@code session}, so it must not be that of {@code inspector}. */
  FailedStatementDetector(BackgroundSession session, WriterInspector inspector) {
    this.session = session;
    this.inspector = inspector;
  }

  void addStatement(DdlStatement statement) {
    // A trigger follows the rename of its table.
    needsRead |= statement.mayChangePrograms() || programs.hasTrigger(statement.getTables());
  }

  /**
   * Returns the tables that each such transaction of {@code batch} can have written.
   *
   * @param hasPendingDdl whether an added statement may not be visible yet
   */
  Map<CapturedTransaction, Set<TableName>> findAffectedTables(
      List<CapturedTransaction> batch, boolean hasPendingDdl) throws SQLException {
    if (programs.isEmpty() && !needsRead && pendingRead == null) {
      return Map.of();
    }
    List<CapturedTransaction> writes =
        batch.stream().filter(CapturedTransaction::hasWriter).toList();
    if (!writes.isEmpty()) {
      refreshPrograms(hasPendingDdl);
    }
    if (writes.isEmpty() || programs.isEmpty()) {
      return Map.of();
    }
    Map<Long, MetadataLocks> locksByConnection =
        inspector.readLocks(writes.stream().map(CapturedTransaction::getConnectionId).toList());
    Map<CapturedTransaction, Set<TableName>> tablesByTransaction = new HashMap<>();
    for (CapturedTransaction write : writes) {
      MetadataLocks locks = locksByConnection.get(write.getConnectionId());
      Set<TableName> tables = new LinkedHashSet<>(write.getTables());
      if (locks != null) {
        tables.addAll(locks.writtenTables());
      }
      boolean usesUnsafeProgram =
          programs.hasTrigger(tables)
              || (locks == null
                  ? programs.hasAnyFunction()
                  : programs.hasFunction(locks.functions()));
      if (usesUnsafeProgram && hasNewRollback(write.getConnectionId())) {
        tablesByTransaction.put(write, tables);
      }
    }
    return tablesByTransaction;
  }

  private void refreshPrograms(boolean hasPendingDdl) throws SQLException {
    finishRead();
    if (needsRead && pendingRead == null) {
      needsRead = hasPendingDdl;
      pendingRead = session.submitQuery(UnsafePrograms::readPrograms);
      finishRead();
    }
  }

  /** Keeps the previous programs while the read is blocked. */
  private void finishRead() throws SQLException {
    CompletableFuture<UnsafePrograms> read = pendingRead;
    if (read == null || !session.awaitDoneOrBlocked(read, LOCK_CHECK_INTERVAL) || !read.isDone()) {
      return;
    }
    pendingRead = null;
    try {
      programs = read.join();
    } catch (CompletionException e) {
      LOGGER.warn("Cannot read the triggers and routines: {}", e.getMessage());
      needsRead = true;
    }
  }

  /** Returns false only if the session has rolled nothing back since its previous lookup. */
  private boolean hasNewRollback(long connectionId) throws SQLException {
    SessionCounters baseline = baselinesByConnection.remove(connectionId);
    SessionCounters counters = inspector.readCounters(connectionId);
    if (counters == null || counters.rollbackCount() == 0) {
      return counters == null;
    }
    if (counters.statementCount() >= MIN_BASELINE_STATEMENT_COUNT) {
      baselinesByConnection.put(connectionId, counters);
      if (baselinesByConnection.size() > MAX_SESSION_COUNT) {
        baselinesByConnection.remove(baselinesByConnection.keySet().iterator().next());
      }
    }
    return baseline == null
        || counters.rollbackCount() != baseline.rollbackCount()
        || counters.statementCount() < baseline.statementCount();
  }
}
