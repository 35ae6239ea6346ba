package io.tidemark.server.quarantine;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the quarantine causes of a transaction, including the one that spans transactions: an
 * unchecked write to a table into which a prepared XA transaction has cascaded. The result depends
 * only on the log. Not thread-safe.
 */
public final class QuarantineCauseFinder {
  private final CommittedLog log;
  private final TransactionRewriter rewriter = new TransactionRewriter();

  /** The last unchecked write to each table, in the positions after {@link #startPosition}. */
  private final Map<TableName, Long> uncheckedPositions = new HashMap<>();

  private long startPosition;
  private long lastPosition;

  public QuarantineCauseFinder(CommittedLog log) {
    this.log = log;
  }

  /**
   * Returns the tables whose copies can differ after {@code transaction}, without their foreign key
   * relatives. Calls for consecutive positions do not read the log.
   *
   * @param analysis of the rows that {@code transaction} commits; for XA COMMIT, the prepared rows
   */
  public Map<TableName, QuarantineCause> findCauses(
      LoggedTransaction transaction, TransactionAnalysis analysis) {
    if (transaction.getPosition() != lastPosition + 1) {
      startPosition = transaction.getPosition() - 1;
      uncheckedPositions.clear();
    }
    lastPosition = transaction.getPosition();
    Map<TableName, QuarantineCause> causes =
        findCommitCauses(transaction, transaction.getPreparedTransaction(), analysis);
    recordWrites(analysis, lastPosition);
    return causes;
  }

  /**
   * Returns whether preparing {@code prepared} again at the log's end can change other rows than
   * its writer did. If it cascades, this reads the later log, or returns true if that has more than
   * {@code maxReadCount} transactions.
   */
  public static boolean isInexactWhenRepeated(
      CommittedLog log, LoggedTransaction prepared, long maxReadCount) {
    QuarantineCauseFinder finder = new QuarantineCauseFinder(log);
    finder.startPosition = log.getLastPosition();
    TransactionAnalysis analysis =
        finder.rewriter.analyzeTransaction(prepared.openEvents(), prepared.getCatalog());
    return prepared.getInfo().attributes().divergenceRisk() != null
        || (!analysis.cascadeTables().isEmpty()
            && finder.startPosition - prepared.getPosition() > maxReadCount)
        || !finder.findCommitCauses(prepared, prepared, analysis).isEmpty();
  }

  private Map<TableName, QuarantineCause> findCommitCauses(
      LoggedTransaction transaction,
      @Nullable LoggedTransaction prepared,
      TransactionAnalysis analysis) {
    Map<TableName, QuarantineCause> causes =
        resolveUnknownTable(transaction, analysis.quarantineCauses());
    if (prepared != null && !analysis.cascadeTables().isEmpty()) {
      causes = new HashMap<>(causes);
      boolean isComplete = loadWritesAfter(prepared.getPosition());
      for (TableName table : analysis.cascadeTables()) {
        if (!isComplete || uncheckedPositions.getOrDefault(table, 0L) > prepared.getPosition()) {
          causes.putIfAbsent(table, QuarantineCause.UNCHECKED_WRITE_DURING_XA);
        }
      }
    }
    return causes;
  }

  private static Map<TableName, QuarantineCause> resolveUnknownTable(
      LoggedTransaction transaction, Map<TableName, QuarantineCause> causes) {
    QuarantineCause cause = causes.get(TransactionAnalysis.UNKNOWN_TABLE);
    Collection<TableName> tables = transaction.getTables();
    if (cause == null || tables == null) {
      return causes;
    }
    Map<TableName, QuarantineCause> resolved = new HashMap<>(causes);
    resolved.remove(TransactionAnalysis.UNKNOWN_TABLE);
    tables.forEach(table -> resolved.put(table, cause));
    return resolved;
  }

  /** Moves {@link #startPosition} back to {@code position}. Returns false if that has expired. */
  private boolean loadWritesAfter(long position) {
    if (position >= startPosition) {
      return true;
    }
    try {
      LogCursor cursor = log.openCursor(position);
      while (cursor.getPosition() < startPosition) {
        LoggedTransaction next = Objects.requireNonNull(cursor.poll());
        LoggedTransaction rows = Objects.requireNonNullElse(next.getPreparedTransaction(), next);
        if (next.getKind() != TransactionKind.XA_PREPARE) {
          recordWrites(
              rewriter.analyzeTransaction(rows.openEvents(), rows.getCatalog()),
              next.getPosition());
        }
      }
    } catch (PositionExpiredException e) {
      return false;
    }
    startPosition = position;
    return true;
  }

  private void recordWrites(TransactionAnalysis analysis, long position) {
    analysis
        .uncheckedTables()
        .forEach(table -> uncheckedPositions.merge(table, position, Math::max));
  }
}
