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
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the changes of one transaction in order, holding the changes of one row at a time. Not
 * thread-safe.
 */
public final class ChangeReader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeReader.class);
  private static final List<TableName> UNKNOWN_TABLES = List.of(new TableName("", ""));

  private final BinlogEventReader events;
  private final Runnable fallbackListener;
  private final Catalog catalog;
  private final StatementTracker statements;
  private final ValueDecoder valueDecoder;
  private final RecentCascades recentCascades;
  private final Queue<Change> pendingChanges = new ArrayDeque<>(2);
  private @Nullable RowsEventReader rows;
  private @Nullable ColumnSelection selection;
  private Predicate<TableName> incompleteTables = table -> false;
  private boolean isAtEnd;
  private boolean needsFallbackTables;
  private @Nullable List<TableName> fallbackTables;
  private List<TableName> undeterminedTables = List.of();
  private List<TableName> tablesWithoutCascadeValues = List.of();
  private @Nullable Gtid unreportedTransactionId;
  private long maxRowBytes = HeapLimit.ROW.getMaxBytes();

  /** Why the pending row changes are incomplete, or null if they are complete. */
  private @Nullable String refusal;

  ChangeReader(
      BinlogEventReader events,
      Catalog catalog,
      TableMapCache tableMapCache,
      ValueDecoder valueDecoder,
      Runnable fallbackListener) {
    this.fallbackListener = fallbackListener;
    this.events = events;
    this.catalog = catalog;
    this.statements = new StatementTracker(catalog, tableMapCache);
    this.valueDecoder = valueDecoder;
    this.recentCascades = new RecentCascades(catalog);
  }

  /** Converts only some columns. Call it before the first change is read. */
  public void selectColumns(ColumnSelection columns) {
    selection = columns;
  }

  /** Lowers the stored size above which a row is not loaded from a stream, and is refused. */
  public void setMaxRowBytes(long byteCount) {
    maxRowBytes = Math.min(maxRowBytes, byteCount);
  }

  /**
   * Returns the oversized rows of {@code tables} with NULL for their large objects outside the key.
   */
  public void allowIncompleteRows(Predicate<TableName> tables) {
    incompleteTables = tables;
  }

  /**
   * Replaces what cannot be decoded by undetermined cascades, instead of throwing {@link
   * BinlogFormatException}.
   *
   * @param tables the transaction's tables, for a failure that names none; null if they are unknown
   * @param transactionId names the transaction in the error log
   */
  public ChangeReader enableFallback(@Nullable List<TableName> tables, Gtid transactionId) {
    fallbackTables = tables == null || tables.isEmpty() ? UNKNOWN_TABLES : tables;
    unreportedTransactionId = transactionId;
    return this;
  }

  /**
   * Removes the values from the cascades into {@code tables}, and ends the transaction with one
   * more cascade for each. Every other change keeps its index.
   */
  public ChangeReader setUndeterminedTables(List<TableName> tables) {
    undeterminedTables = tables;
    recentCascades.setUndeterminedTables(tables);
    return this;
  }

  /** Removes the values from the cascades into {@code tables}, and adds no change. */
  public ChangeReader omitCascadeValues(List<TableName> tables) {
    tablesWithoutCascadeValues = tables;
    return this;
  }

  /**
   * Returns the next change, or null at the end of the transaction.
   *
   * @throws BinlogFormatException if an event is malformed or cannot be decoded exactly
   * @throws RowTooLargeException in place of a change whose row exceeds the size limit
   */
  public @Nullable Change next() {
    while (pendingChanges.isEmpty() && !isAtEnd) {
      readStep(/* isSkipping= */ false);
    }
    Change change = pendingChanges.poll();
    if (refusal != null
        && change != null
        && change.operation() != Operation.CASCADE
        && !incompleteTables.test(change.table())) {
      throw new RowTooLargeException(change.table(), refusal);
    }
    return change != null
            && change.operation() == Operation.CASCADE
            && (undeterminedTables.contains(change.table())
                || tablesWithoutCascadeValues.contains(change.table()))
        ? RowsEventReader.createUndeterminedCascade(change.schema())
        : change;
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
    while (skippedCount < maxCount && !(isAtEnd && pendingChanges.isEmpty())) {
      if (pendingChanges.poll() != null || readStep(/* isSkipping= */ true)) {
        skippedCount++;
      }
    }
    return skippedCount;
  }

  /**
   * Skips and counts all remaining changes. It converts only the values of rows that can cascade.
   */
  public long countChanges() {
    setMaxRowBytes(HeapLimit.LARGE_BUFFER_BYTES);
    return skipChanges(Long.MAX_VALUE);
  }

  /** Returns whether the changes so far depend on the tables of {@link #enableFallback}. */
  public boolean needsFallbackTables() {
    return needsFallbackTables;
  }

  @Override
  public void close() {
    events.close();
  }

  /** Reads one row or event, and returns whether it skipped a change instead of queuing it. */
  private boolean readStep(boolean isSkipping) {
    BinlogEvent event = null;
    refusal = null;
    try {
      if (rows != null && rows.nextRow(maxRowBytes)) {
        return readRow(rows, isSkipping);
      }
      rows = null;
      isAtEnd = true; // Stays set if the event's framing is broken.
      event = events.nextPrefix();
      if (event != null) {
        isAtEnd = false;
        decodeEvent(event);
      }
    } catch (IllegalArgumentException | BinlogFormatException e) {
      TableName table = rows != null ? rows.getTable() : findMappedTable(event);
      handleFailure(e, table == null ? null : catalog.findCascadeTargets(List.of(table)));
      rows = null;
    }
    return false;
  }

  private boolean readRow(RowsEventReader row, boolean isSkipping) {
    if (isSkipping && row.isSingleChange()) {
      return true;
    }
    try {
      refusal = row.decodeChanges(valueDecoder, pendingChanges);
    } catch (IllegalArgumentException | BinlogFormatException e) {
      // The number of changes must not depend on whether the row is skipped.
      pendingChanges.clear();
      List<TableName> table = List.of(row.getTable());
      handleFailure(e, row.isSingleChange() ? table : catalog.findCascadeTargets(table));
    }
    return false;
  }

  private void decodeEvent(BinlogEvent event) {
    switch (event.getType()) {
      case EventType.TABLE_MAP -> statements.addTableMap(event);
      case EventType.WRITE_ROWS,
          EventType.UPDATE_ROWS,
          EventType.PARTIAL_UPDATE_ROWS,
          EventType.DELETE_ROWS ->
          rows = openRows(event);
      case EventType.XID, EventType.XA_PREPARE -> reportMissingRows();
      case EventType.QUERY -> {
        statements.addQuery();
        statements.addCreatedTable(event);
        if (!QueryEvent.isBegin(event)) {
          QueryEvent query = QueryEvent.parse(event);
          StatementDecoder.decodeChanges(query, catalog, pendingChanges);
          if (query.getControl() == QueryEvent.Control.COMMIT) {
            reportMissingRows();
          }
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
    recentCascades.setStatementIndex(statements.getStatementIndex());
    CachePolicy cachePolicy =
        statements.hasCreatedTable() || tableMap.hasKeyPrefix()
            ? CachePolicy.NONE
            : catalog.restrictPolicy(tableMap.schema(), tableMap.cachePolicy());
    var reader =
        new RowsEventReader(
            cursor, tableMap, cachePolicy, catalog, statements.getSuspects(), recentCascades);
    if (selection != null) {
      reader.selectColumns(selection);
    }
    return reader;
  }

  /** Adds an undetermined cascade for each table that can have changes without rows events. */
  private void reportMissingRows() {
    if (!catalog.hasTableDefinitions()) {
      return; // Earlier releases share the event indexes of such a log.
    }
    for (TableName table : statements.endTransaction()) {
      needsFallbackTables |= table.equals(TransactionAnalysis.UNKNOWN_TABLE);
      addUndeterminedChanges(
          table.equals(TransactionAnalysis.UNKNOWN_TABLE)
              ? Objects.requireNonNullElse(fallbackTables, UNKNOWN_TABLES)
              : List.of(table));
    }
    addUndeterminedChanges(undeterminedTables);
  }

  private static @Nullable TableName findMappedTable(@Nullable BinlogEvent event) {
    try {
      return event != null && event.getType() == EventType.TABLE_MAP
          ? TableMapParser.parseTableName(new ByteCursor(event))
          : null;
    } catch (IllegalArgumentException | BinlogFormatException e) {
      return null;
    }
  }

  /** Adds a cascade for each table, or a DDL change if the name has no table part. */
  private void addUndeterminedChanges(Collection<TableName> tables) {
    for (TableName table : new TreeSet<>(tables)) {
      TableSchema schema = new TableSchema(table, List.of(), List.of());
      if (table.table().isEmpty()) {
        pendingChanges.add(
            new Change(
                Operation.DDL,
                schema,
                null,
                null,
                null,
                "/* undetermined change */",
                CachePolicy.NONE));
      } else if (!SystemDatabases.contains(table.database())) {
        pendingChanges.add(RowsEventReader.createUndeterminedCascade(schema));
      }
    }
  }

  private void handleFailure(RuntimeException cause, @Nullable Collection<TableName> tables) {
    String subject = rows == null ? "a binlog event" : "a row of table " + rows.getTable();
    if (fallbackTables == null) {
      throw new BinlogFormatException(
          "Cannot decode " + subject + ": " + cause.getMessage(), cause);
    }
    addUndeterminedChanges(tables == null ? fallbackTables : tables);
    if (unreportedTransactionId != null) {
      LOGGER.error("Cannot decode {} in transaction {}", subject, unreportedTransactionId, cause);
      unreportedTransactionId = null;
      fallbackListener.run();
    }
  }
}
