package io.tidemark.server.capture.defects;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.RowTooLargeException;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.WriterInspector.RowLookup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Retains the latest transactions that wrote the child of a cascading key with {@code
 * foreign_key_checks=0}. They are decoded only if a cascade overlaps them. Not thread-safe.
 */
final class RecentUncheckedRows {
  /** Bounds both the memory and the time for which commits wait for {@link #findParents}. */
  private static final int MAX_RETAINED_BYTES = 512 << 10;

  /** InnoDB matches these by a stored form, which need not be equal where their values are. */
  private static final Set<ColumnType> ORDINAL_TYPES =
      Set.of(ColumnType.ENUM, ColumnType.SET, ColumnType.BIT);

  private record Write(long connectionId, long commitSeconds, byte[] events) {}

  private final TransactionDecoder decoder = new TransactionDecoder();
  private final Queue<Write> writes = new ArrayDeque<>();
  private long retainedBytes;

  /** The last commit time of a write that {@link #writes} lacks. */
  private long discardedSeconds;

  /** Adds a transaction. If {@code isChunked}, its events are incomplete. */
  void addTransaction(CapturedTransaction captured, boolean isChunked) {
    long commitSeconds =
        TimeUnit.MICROSECONDS.toSeconds(captured.getTransaction().info().commitTimeMicros());
    if (isChunked) {
      discardedSeconds = Math.max(discardedSeconds, commitSeconds);
      return;
    }
    byte[] events = captured.getTransaction().bytes();
    writes.add(new Write(captured.getConnectionId(), commitSeconds, events));
    retainedBytes += events.length;
    while (retainedBytes > MAX_RETAINED_BYTES) {
      Write write = writes.remove();
      retainedBytes -= write.events.length;
      discardedSeconds = Math.max(discardedSeconds, write.commitSeconds);
    }
  }

  /**
   * Returns the parents of the rows that other connections can have written unchecked to {@code
   * children} since the start of {@code cascade}, or null if they are unknown. The current {@code
   * catalog} suffices: a write before DDL of its table cannot overlap a cascade into that table.
   */
  @Nullable Set<RowLookup> findParents(
      Set<TableName> children, CapturedTransaction cascade, Catalog catalog) {
    if (discardedSeconds >= cascade.getStartSeconds()) {
      return null;
    }
    Set<RowLookup> parents = new HashSet<>();
    for (Write write : writes) {
      if (write.connectionId != cascade.getConnectionId()
          && write.commitSeconds >= cascade.getStartSeconds()
          && !addParents(write, children, catalog, parents)) {
        return null;
      }
    }
    return parents;
  }

  /** Returns false if a parent is unknown. */
  private boolean addParents(
      Write write, Set<TableName> children, Catalog catalog, Set<RowLookup> parents) {
    try (ChangeReader changes = decoder.openChanges(BinlogEventReader.of(write.events), catalog)) {
      for (Change change = changes.next(); change != null; change = changes.next()) {
        Row row = change.after();
        if (children.contains(change.table())
            && (change.operation() == Operation.CASCADE
                || (row != null && !addRowParents(row, catalog, parents)))) {
          return false;
        }
      }
      return true;
    } catch (BinlogFormatException | RowTooLargeException e) {
      return false;
    }
  }

  private boolean addRowParents(Row row, Catalog catalog, Set<RowLookup> parents) {
    for (ForeignKey key : catalog.getKeysOfChild(row.getSchema().getTable())) {
      List<Object> values = new ArrayList<>();
      for (Column column : key.childColumns().getColumns()) {
        ColumnType type = column.type();
        if (type.isTemporal()
            || type.isFloatingPoint()
            || ORDINAL_TYPES.contains(type)
            || row.getSchema().findColumnIndex(column.name()) < 0) {
          return false;
        }
        Object value = row.getObject(column.name());
        if (value != null) {
          values.add(value);
        }
      }
      // A key with a NULL references no row.
      if (values.size() == key.parentColumnNames().size()) {
        parents.add(new RowLookup(key.parentTable(), key.parentColumnNames(), values));
      }
    }
    return true;
  }
}
