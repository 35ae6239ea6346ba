package io.tidemark.server.capture.defects;

import io.tidemark.mysql.compare.UnsafePrograms;
import io.tidemark.mysql.compare.UnsafePrograms.Defect;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.inspection.BackgroundSession;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.WriterInspector;
import io.tidemark.server.capture.inspection.WriterInspector.MetadataLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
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
 * Finds the transactions that use {@linkplain UnsafePrograms unsafe programs}. The binlog does not
 * show that, but the waiting writer's metadata locks do. Not thread-safe.
 */
public final class UnsafeProgramTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnsafeProgramTracker.class);
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofMillis(10);

  /** The defects of a transaction's programs, and the tables that it can have written. */
  public record ProgramUse(Set<Defect> defects, Set<TableName> tables) {
    public static final ProgramUse NONE = new ProgramUse(Set.of(), Set.of());
  }

  private final BackgroundSession session;
  private final WriterInspector inspector;
  private Map<Defect, UnsafePrograms> programs = Map.of();
  private @Nullable CompletableFuture<Map<Defect, UnsafePrograms>> pendingRead;
  private boolean needsRead;

  /**
   * Starts the first read, so the server must accept no writes yet. Unacknowledged DDL can block
   * {@code session}, so it must not be that of {@code inspector}.
   */
  public UnsafeProgramTracker(BackgroundSession session, WriterInspector inspector) {
    this.session = session;
    this.inspector = inspector;
    pendingRead = session.submitQuery(UnsafeProgramTracker::readPrograms);
  }

  public void addStatement(DdlStatement statement) {
    // A trigger follows the rename of its table, and a pending read can have any trigger.
    needsRead |=
        statement.mayChangePrograms()
            || pendingRead != null
            || programs.values().stream()
                .anyMatch(unsafe -> unsafe.hasTrigger(statement.getTables()));
  }

  /**
   * Returns the use of each such transaction of {@code batch}.
   *
   * @param hasPendingDdl whether an added statement may not be visible yet
   */
  public Map<CapturedTransaction, ProgramUse> findUses(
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
    Map<CapturedTransaction, ProgramUse> usesByTransaction = new HashMap<>();
    for (CapturedTransaction write : writes) {
      MetadataLocks locks = locksByConnection.get(write.getConnectionId());
      Set<TableName> tables = new LinkedHashSet<>(write.getTables());
      if (locks != null) {
        tables.addAll(locks.writtenTables());
      }
      Set<Defect> defects = EnumSet.noneOf(Defect.class);
      programs.forEach(
          (defect, unsafe) -> {
            if (unsafe.hasTrigger(tables)
                || (locks == null
                    ? unsafe.hasAnyFunction()
                    : unsafe.hasFunction(locks.functions()))) {
              defects.add(defect);
            }
          });
      usesByTransaction.put(write, new ProgramUse(defects, tables));
    }
    return usesByTransaction;
  }

  private void refreshPrograms(boolean hasPendingDdl) throws SQLException {
    finishRead();
    if (needsRead && pendingRead == null) {
      needsRead = hasPendingDdl;
      pendingRead = session.submitQuery(UnsafeProgramTracker::readPrograms);
      finishRead();
    }
  }

  /** Keeps the previous programs while the read is blocked. */
  private void finishRead() throws SQLException {
    CompletableFuture<Map<Defect, UnsafePrograms>> read = pendingRead;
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

  /** Omits the defects that no program has. */
  private static Map<Defect, UnsafePrograms> readPrograms(Connection connection)
      throws SQLException {
    Map<Defect, UnsafePrograms> result = new EnumMap<>(Defect.class);
    for (Defect defect : Defect.values()) {
      result.put(defect, UnsafePrograms.readPrograms(connection, defect));
    }
    result.values().removeIf(UnsafePrograms::isEmpty);
    return result;
  }
}
