package io.tidemark.server.capture.defects;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.RowTooLargeException;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.WriterInspector;
import io.tidemark.server.capture.inspection.WriterInspector.RowLookup;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the transactions whose cascades can reach other rows on a replica. Not thread-safe.
 *
 * <ul>
 *   <li>Only some servers may run the cascades of an {@linkplain Catalog#getInexactParents inexact
 *       parent}.
 *   <li>After a program has set {@code foreign_key_checks}, InnoDB can use another value than the
 *       log shows.
 *   <li>At any isolation level, another session can write a child row with {@code
 *       foreign_key_checks=0} between a cascade and its commit. That row precedes the cascade in
 *       the log. After an XA transaction's prepare, {@link PreparedCascades} tracks that.
 * </ul>
 */
public final class InexactCascadeDetector {
  /**
   * The commit times of a table's unchecked writes, in seconds since the epoch.
   *
   * @param otherSeconds the last one of another connection than {@code connectionId}
   */
  private record LastWrite(long connectionId, long seconds, long otherSeconds) {
    long getSecondsExcluding(long excludedId) {
      return excludedId == connectionId ? otherSeconds : seconds;
    }
  }

  private final WriterInspector inspector;
  private final TransactionRewriter rewriter = new TransactionRewriter();
  private final TransactionDecoder decoder = new TransactionDecoder();
  private final Map<TableName, LastWrite> lastWritesByTable = new HashMap<>();
  private final RecentUncheckedRows uncheckedRows = new RecentUncheckedRows();
  private final PreparedCascades preparedCascades;

  public InexactCascadeDetector(
      WriterInspector inspector, List<LoggedTransaction> earlierPrepares) {
    preparedCascades = new PreparedCascades(earlierPrepares);
    this.inspector = inspector;
  }

  /**
   * Adds the next transaction of the binlog, and returns the tables in which its cascades can
   * differ from what the log implies.
   *
   * @param setsChecks whether it uses a program that sets {@code foreign_key_checks}
   */
  public Set<TableName> addTransaction(
      CapturedTransaction captured, Catalog catalog, boolean setsChecks) throws SQLException {
    TransactionMetadata info = captured.getTransaction().info();
    preparedCascades.addUncheckedWrites(
        setsChecks ? captured.getTables() : captured.getUncheckedTables());
    if (info.xid() != null) {
      if (info.kind() != TransactionKind.XA_PREPARE) {
        return preparedCascades.removePrepare(info.xid());
      }
      preparedCascades.addPrepare(info.xid(), findDescendants(captured.getTables(), catalog));
    }
    if (!captured.hasWriter()) {
      return Set.of();
    }
    recordUncheckedWrites(captured, catalog);
    if (!setsChecks && (lastWritesByTable.isEmpty() || !mayMissUncheckedRow(captured, catalog))) {
      return Set.of();
    }
    Set<TableName> tables = new HashSet<>(findCascadeTables(captured, catalog));
    if (setsChecks) {
      tables.addAll(findDescendants(captured.getUncheckedTables(), catalog));
    }
    return tables;
  }

  /** Returns whether a cascade can pass an inexact parent. Its events have no values anyway. */
  public boolean hasInexactParent(CapturedTransaction captured, Catalog catalog) {
    return captured.hasWriter()
        && !catalog.getInexactParents().isEmpty()
        && mayCascadeInto(findDescendants(catalog.getInexactParents(), catalog), captured, catalog);
  }

  private boolean mayMissUncheckedRow(CapturedTransaction captured, Catalog catalog)
      throws SQLException {
    long connectionId = captured.getConnectionId();
    Set<TableName> children = findDescendants(captured.getTables(), catalog);
    children.removeIf(
        table -> {
          LastWrite write = lastWritesByTable.get(table);
          return write == null
              || write.getSecondsExcluding(connectionId) < captured.getStartSeconds();
        });
    return mayCascadeInto(children, captured, catalog)
        && mayLeaveMatchingRow(children, captured, catalog)
        && mayHaveChangedParent(children, captured, catalog);
  }

  /**
   * A cascade reaches a row only by changing its parent row, and the waiting writer still holds the
   * lock of each row that it has changed.
   */
  private boolean mayHaveChangedParent(
      Set<TableName> children, CapturedTransaction captured, Catalog catalog) throws SQLException {
    Set<RowLookup> parents = uncheckedRows.findParents(children, captured, catalog);
    return parents == null || !inspector.areRowsUnchanged(parents);
  }

  /** Returns false only if the primary has no row that a cascade into {@code tables} matches. */
  private boolean mayLeaveMatchingRow(
      Set<TableName> tables, CapturedTransaction captured, Catalog catalog) throws SQLException {
    if (isChunked(captured)) {
      return true;
    }
    List<Row> conditions = new ArrayList<>();
    try (ChangeReader changes =
        decoder.openChanges(BinlogEventReader.of(captured.getTransaction().bytes()), catalog)) {
      for (Change change = changes.next(); change != null; change = changes.next()) {
        if (change.operation() == Operation.CASCADE && tables.contains(change.table())) {
          if (change.before() == null) {
            return true;
          }
          conditions.add(change.before());
        }
      }
    } catch (BinlogFormatException | RowTooLargeException e) {
      return true;
    }
    return inspector.mayHaveMatchingRow(conditions, captured.getConnectionId());
  }

  private void recordUncheckedWrites(CapturedTransaction captured, Catalog catalog) {
    if (captured.getUncheckedTables().stream().anyMatch(catalog::isCascadeTarget)) {
      uncheckedRows.addTransaction(captured, isChunked(captured));
    }
    for (TableName table : captured.getUncheckedTables()) {
      if (catalog.isCascadeTarget(table)) {
        long connectionId = captured.getConnectionId();
        LastWrite previous = lastWritesByTable.get(table);
        if (previous == null) {
          lastWritesByTable.keySet().removeIf(name -> !catalog.isCascadeTarget(name));
        }
        lastWritesByTable.put(
            table,
            new LastWrite(
                connectionId,
                TimeUnit.MICROSECONDS.toSeconds(
                    captured.getTransaction().info().commitTimeMicros()),
                previous == null ? 0 : previous.getSecondsExcluding(connectionId)));
      }
    }
  }

  private static Set<TableName> findDescendants(Collection<TableName> parents, Catalog catalog) {
    return catalog.findCascadeTargets(
        parents.stream()
            .flatMap(table -> catalog.getReferencingKeys(table).stream())
            .map(ForeignKey::getChildTable)
            .toList());
  }

  private boolean mayCascadeInto(
      Set<TableName> tables, CapturedTransaction captured, Catalog catalog) {
    return !Collections.disjoint(tables, findDescendants(captured.getTables(), catalog))
        && !Collections.disjoint(tables, findCascadeTables(captured, catalog));
  }

  /** Returns the tables that the cascades of its checked rows can change. */
  private Set<TableName> findCascadeTables(CapturedTransaction captured, Catalog catalog) {
    try {
      return isChunked(captured)
          ? findDescendants(captured.getTables(), catalog)
          : rewriter
              .analyzeTransaction(BinlogEventReader.of(captured.getTransaction().bytes()), catalog)
              .cascadeTables();
    } catch (BinlogFormatException e) {
      return findDescendants(captured.getTables(), catalog);
    }
  }

  /** The earlier rows of a chunked transaction are no longer in memory. */
  private static boolean isChunked(CapturedTransaction captured) {
    BinlogTransaction transaction = captured.getTransaction();
    return transaction.bytes().length < transaction.info().sizeBytes();
  }
}
