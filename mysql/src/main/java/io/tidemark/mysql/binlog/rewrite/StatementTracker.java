package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.binlog.row.TransactionTableMaps;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the row statements of one transaction, for the analyzer, the rewriter and the decoder
 * alike. Not thread-safe.
 *
 * <p>Under {@code LOCK TABLES}, MySQL does not end a statement that has a foreign key or trigger,
 * and a later failing statement discards its last rows event. What remains is <i>malformed</i>:
 * table maps without rows, or rows without an end.
 */
public final class StatementTracker {
  private final Catalog catalog;
  private final TransactionTableMaps tableMaps;
  private final SuspectTracker suspects;
  private final List<TableName> mappedTables = new ArrayList<>(2);
  private final Set<TableName> malformedTables = new LinkedHashSet<>();
  private @Nullable RowCursor previousRows;
  private long statementIndex;
  private @Nullable TableName repairTarget;
  private boolean isFirstRowsEvent;
  private boolean lacksTableMap;
  private @Nullable TableDefinition createdTable;

  public StatementTracker(Catalog catalog, TableMapCache cache) {
    this.catalog = catalog;
    tableMaps = new TransactionTableMaps(cache);
    suspects = new SuspectTracker(catalog);
  }

  /** Adds a table map event, and returns its table. */
  public TableName addTableMap(BinlogEvent event) {
    if (previousRows != null) {
      endStatement();
    }
    TableName table = tableMaps.addTableMap(event).schema().getTable();
    mappedTables.add(table);
    return table;
  }

  /**
   * Adds a query event. Inside a statement, nothing shows whether MySQL has just logged the pending
   * rows, or had discarded them.
   */
  public void addQuery() {
    if (isInsideStatement()) {
      malformedTables.addAll(mappedTables);
    }
  }

  /** Records the definition in a query event of {@code CREATE TABLE ... SELECT}. */
  public void addCreatedTable(BinlogEvent queryEvent) {
    if (!QueryEvent.isBegin(queryEvent)) {
      QueryEvent query = QueryEvent.parse(queryEvent);
      if (query.mayBeGeneratedCreateTable()) {
        createdTable = CreatedTableParser.parseDefinition(query.createTokenizer());
      }
    }
  }

  /** Returns whether the rows are those of a table that the catalog does not have yet. */
  public boolean hasCreatedTable() {
    return createdTable != null;
  }

  /** Returns the definition of {@code table} for the rewrite of its rows. */
  TableDefinition getTableDefinition(TableName table) {
    return createdTable == null ? catalog.getTableDefinition(table) : createdTable;
  }

  /** Returns a cursor over a rows event, or null if the transaction has no table map for it. */
  public @Nullable RowCursor openRows(BinlogEvent event, @Nullable EventStream remainder) {
    if (previousRows != null && previousRows.isStatementEnd()) {
      endStatement();
    }
    TransactionTableMaps.Entry entry = tableMaps.findEntry(event);
    if (entry == null) {
      malformedTables.add(TransactionAnalysis.UNKNOWN_TABLE);
      return null;
    }
    RowCursor rows = new RowCursor(event, remainder, entry.tableMap());
    isFirstRowsEvent = previousRows == null;
    if (isFirstRowsEvent && isRepetition(mappedTables)) {
      malformedTables.addAll(mappedTables);
    }
    if (!mappedTables.contains(rows.getTable())) {
      mappedTables.add(rows.getTable());
      lacksTableMap = true;
    }
    repairTarget = RepairTables.readTarget(rows, repairTarget);
    previousRows = rows;
    return rows;
  }

  /** Returns the tracker of the current statement, to which the caller adds each row. */
  public SuspectTracker getSuspects() {
    return suspects;
  }

  /** Returns the table that the scratch tables of a repair currently describe, if any. */
  public @Nullable TableName getRepairTarget() {
    return repairTarget;
  }

  /** Returns the body of the table map of an opened event; for a scratch table, its target's. */
  public byte[] encodeTableMap(BinlogEvent rowsEvent) {
    TransactionTableMaps.Entry entry = Objects.requireNonNull(tableMaps.findEntry(rowsEvent));
    return repairTarget == null
            || RepairTables.getRole(entry.tableMap().schema().getTable()) == RepairTables.Role.NONE
        ? new ByteCursor(entry.event()).toByteArray()
        : RepairTables.retargetTableMap(entry, repairTarget);
  }

  /**
   * Returns the tables of the transaction's malformed statements, in log order. They can include
   * {@link TransactionAnalysis#UNKNOWN_TABLE}.
   */
  public List<TableName> endTransaction() {
    endStatement();
    List<TableName> tables = malformedTables.isEmpty() ? List.of() : List.copyOf(malformedTables);
    malformedTables.clear();
    return tables;
  }

  /** Returns whether the last rows event was the first of its statement. */
  boolean isFirstRowsEvent() {
    return isFirstRowsEvent;
  }

  /** Returns whether any rows event has needed the table map of an earlier statement. */
  boolean lacksTableMap() {
    return lacksTableMap;
  }

  boolean isInsideStatement() {
    return previousRows == null ? !mappedTables.isEmpty() : !previousRows.isStatementEnd();
  }

  /** Returns a number that differs between the statements of the transaction. */
  public long getStatementIndex() {
    return statementIndex;
  }

  private void endStatement() {
    if (isInsideStatement()) {
      malformedTables.addAll(mappedTables);
    }
    mappedTables.clear();
    suspects.endStatement();
    statementIndex++;
    previousRows = null;
  }

  /**
   * Returns whether {@code maps} is one sequence repeated. Under {@code LOCK TABLES} each statement
   * maps the same tables, so a statement without rows precedes this one. A self-join that writes
   * through both aliases has the same events, from which the capture removes the repetition.
   */
  private static boolean isRepetition(List<TableName> maps) {
    return findPeriod(maps) < maps.size();
  }

  /** Returns the length of the shortest sequence of which {@code maps} is one or more copies. */
  public static int findPeriod(List<?> maps) {
    int count = maps.size();
    for (int period = 1; period <= count / 2; period++) {
      if (count % period == 0
          && maps.subList(period, count).equals(maps.subList(0, count - period))) {
        return period;
      }
    }
    return count;
  }
}
