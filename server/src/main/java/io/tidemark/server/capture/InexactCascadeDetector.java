package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.protocol.row.TableName;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the transactions whose cascades can reach other rows on a replica. Not thread-safe.
 *
 * <ul>
 *   <li>Only some servers may run the cascades of an {@linkplain Catalog#getInexactParents inexact
 *       parent}.
 *   <li>Another session can write a child row with {@code foreign_key_checks=0} between a cascade
 *       and its commit, at any isolation level. That row precedes the cascade in the log.
 * </ul>
 */
final class InexactCascadeDetector {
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

  private final TransactionRewriter rewriter = new TransactionRewriter();
  private final Map<TableName, LastWrite> lastWritesByTable = new HashMap<>();

  /** Adds the next transaction of the binlog, and returns whether it is such a transaction. */
  boolean addTransaction(CapturedTransaction captured, Catalog catalog) {
    if (!captured.hasWriter()) {
      return false;
    }
    recordUncheckedWrites(captured, catalog);
    return (!catalog.getInexactParents().isEmpty()
            && mayCascadeInto(
                findDescendants(catalog.getInexactParents(), catalog), captured, catalog))
        || (!lastWritesByTable.isEmpty() && mayMissUncheckedRow(captured, catalog));
  }

  private boolean mayMissUncheckedRow(CapturedTransaction captured, Catalog catalog) {
    long connectionId = captured.getConnectionId();
    Set<TableName> children = findDescendants(captured.getTables(), catalog);
    children.removeIf(
        table -> {
          LastWrite write = lastWritesByTable.get(table);
          return write == null
              || write.getSecondsExcluding(connectionId) < captured.getStartSeconds();
        });
    return mayCascadeInto(children, captured, catalog);
  }

  private void recordUncheckedWrites(CapturedTransaction captured, Catalog catalog) {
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

  /** Uses only the tables of a chunked transaction, whose earlier rows are no longer in memory. */
  private boolean mayCascadeInto(
      Set<TableName> tables, CapturedTransaction captured, Catalog catalog) {
    if (Collections.disjoint(tables, findDescendants(captured.getTables(), catalog))) {
      return false;
    }
    BinlogTransaction transaction = captured.getTransaction();
    try {
      return transaction.bytes().length < transaction.info().sizeBytes()
          || !Collections.disjoint(
              tables,
              rewriter
                  .analyzeTransaction(BinlogEventReader.of(transaction.bytes()), catalog)
                  .cascadeTables());
    } catch (BinlogFormatException e) {
      return true;
    }
  }
}
