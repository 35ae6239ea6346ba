package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.rewrite.RepairTables;
import io.tidemark.mysql.binlog.rewrite.StatementTracker;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.binlog.row.TableMapParser;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of one transaction in order, holding the changes of one row at a time. Not
 * thread-safe.
 */
public final class ChangeReader implements AutoCloseable {
  private final BinlogEventReader events;
  private final Catalog catalog;
  private final StatementTracker statements;
  private final ValueDecoder valueDecoder;
  private final Queue<Change> pendingChanges = new ArrayDeque<>(2);
  private @Nullable RowsEventReader rows;
  private long maxRowBytes = HeapLimit.ROW.getMaxBytes();

  /** Why the pending row changes are incomplete, or null if they are complete. */
  private @Nullable String refusal;

  ChangeReader(
      BinlogEventReader events,
      Catalog catalog,
      TableMapCache tableMapCache,
      ValueDecoder valueDecoder) {
    this.events = events;
    this.catalog = catalog;
    this.statements = new StatementTracker(catalog, tableMapCache);
    this.valueDecoder = valueDecoder;
  }

  /** Lowers the stored size above which a row is not loaded from a stream, and is refused. */
  public void setMaxRowBytes(long byteCount) {
    maxRowBytes = Math.min(maxRowBytes, byteCount);
  }

  /**
   * Returns the next change, or null at the end of the transaction.
   *
   * @throws BinlogFormatException if an event is malformed or cannot be decoded exactly
   * @throws RowTooLargeException in place of a change whose row exceeds the size limit
   */
  public @Nullable Change next() {
    try {
      while (pendingChanges.isEmpty()) {
        if (rows != null && rows.nextRow(maxRowBytes)) {
          refusal = rows.decodeChanges(valueDecoder, pendingChanges);
        } else if (!readEvent()) {
          break;
        }
      }
      Change change = pendingChanges.poll();
      if (refusal != null && change != null && change.operation() != Operation.CASCADE) {
        throw new RowTooLargeException(change.table(), refusal);
      }
      return change;
    } catch (IllegalArgumentException e) {
      throw createFormatException(e);
    }
  }

  /** Returns all remaining changes. The caller must know that the transaction is small. */
  public List<Change> readAll() {
    List<Change> changes = new ArrayList<>();
    for (Change change = next(); change != null; change = next()) {
      changes.add(change);
    }
    return changes;
  }

  /**
   * Skips up to {@code maxCount} changes without converting their values.
   *
   * @return the number of skipped changes, which is below {@code maxCount} only at the end
   */
  public long skipChanges(long maxCount) {
    long skippedCount = 0;
    try {
      while (skippedCount < maxCount) {
        if (pendingChanges.poll() != null) {
          skippedCount++;
        } else if (rows != null && rows.nextRow(maxRowBytes)) {
          if (rows.isSingleChange()) {
            skippedCount++;
          } else {
            refusal = rows.decodeChanges(valueDecoder, pendingChanges);
          }
        } else if (!readEvent()) {
          break;
        }
      }
      return skippedCount;
    } catch (IllegalArgumentException e) {
      throw createFormatException(e);
    }
  }

  @Override
  public void close() {
    events.close();
  }

  private boolean readEvent() {
    rows = null;
    refusal = null;
    BinlogEvent event = events.nextPrefix();
    if (event == null) {
      return false;
    }
    switch (event.getType()) {
      case EventType.TABLE_MAP -> statements.addTableMap(event);
      case EventType.WRITE_ROWS,
          EventType.UPDATE_ROWS,
          EventType.PARTIAL_UPDATE_ROWS,
          EventType.DELETE_ROWS ->
          rows = openRows(event);
      case EventType.XID, EventType.XA_PREPARE -> reportMissingRows();
      case EventType.QUERY -> {
        if (!QueryEvent.isBegin(event)) {
          StatementDecoder.decodeChanges(QueryEvent.parse(event), catalog, pendingChanges);
        }
      }
      case EventType.GTID,
          EventType.GTID_TAGGED,
          EventType.INTVAR,
          EventType.RAND,
          EventType.USER_VAR,
          EventType.ROWS_QUERY -> {}
      default -> throw new IllegalArgumentException("unsupported event type " + event.getType());
    }
    return true;
  }

  private @Nullable RowsEventReader openRows(BinlogEvent event) {
    RowCursor cursor = statements.openRows(event, events.getUnfinishedEvent());
    if (cursor == null) {
      return null;
    }
    TableMap tableMap = cursor.getTableMap();
    if (RepairTables.getRole(cursor.getTable()) == RepairTables.Role.EVENTS) {
      byte[] body = statements.encodeTableMap(event);
      tableMap = TableMapParser.parseTableMap(new ByteCursor(body, 0, body.length));
    }
    return new RowsEventReader(cursor, tableMap, catalog, statements.getSuspects());
  }

  /** Adds an undetermined cascade for each table that can have changes without rows events. */
  private void reportMissingRows() {
    if (!catalog.hasTableDefinitions()) {
      return; // Earlier releases share the event indexes of such a log.
    }
    for (TableName table : statements.endTransaction()) {
      if (!table.equals(TransactionAnalysis.UNKNOWN_TABLE)
          && !SystemDatabases.contains(table.database())) {
        pendingChanges.add(
            RowsEventReader.createUndeterminedCascade(
                new TableSchema(table, List.of(), List.of())));
      }
    }
  }

  private BinlogFormatException createFormatException(IllegalArgumentException cause) {
    String subject = rows == null ? "a binlog event" : "a row of table " + rows.getTable();
    return new BinlogFormatException("Cannot decode " + subject + ": " + cause.getMessage(), cause);
  }
}
