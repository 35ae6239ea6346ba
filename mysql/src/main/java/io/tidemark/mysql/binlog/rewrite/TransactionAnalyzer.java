package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Analyzes one transaction, in memory that grows only with its table count. Not thread-safe. */
final class TransactionAnalyzer {

  private final StatementTracker statements;
  private final SuspectTracker suspects;
  private final Set<TableName> tables = new HashSet<>();
  private final Set<TableName> suspectTables = new HashSet<>();
  private final Set<TableName> cascadeTables = new HashSet<>();
  private final Set<TableName> uncheckedTables = new HashSet<>();
  private final Set<TableName> repairedTables = new HashSet<>();
  private final Map<TableName, QuarantineCause> causes = new HashMap<>();
  private final Map<TableName, Long> keylessInsertCounts = new HashMap<>();
  private boolean hasVaryingChecks;
  private boolean needsRewrite;

  /** Whether a suspect can be missing for another reason than a cascading delete. */
  private boolean needsStrictMode;

  // The state of the current statement.

  private boolean hasCheckedRows;
  private boolean hasUncheckedRows;

  TransactionAnalyzer(Catalog catalog, TableMapCache cache) {

    statements = new StatementTracker(catalog, cache);
    suspects = statements.getSuspects();
  }

  TransactionAnalysis analyzeEvents(BinlogEventReader events) {
    for (BinlogEvent event = events.nextPrefix(); event != null; event = events.nextPrefix()) {
      if (event.getType() == EventType.TABLE_MAP) {
        tables.add(statements.addTableMap(event));
      } else if (EventType.isRows(event.getType())) {
        addRowsEvent(event, events.getUnfinishedEvent());
      } else if (statements.isInsideStatement()) {
        needsRewrite = true; // A savepoint inside a statement makes the applier forget its maps.
        if (event.getType() == EventType.QUERY) {
          statements.addQuery();
        }
      } else if (event.getType() == EventType.QUERY) {
        statements.addCreatedTable(event);
      }
    }
    statements
        .endTransaction()
        .forEach(table -> causes.put(table, QuarantineCause.MALFORMED_STATEMENT));
    boolean isRepair = !repairedTables.isEmpty();
    boolean hasSuspects = !suspectTables.isEmpty();
    return new TransactionAnalysis(
        Collections.unmodifiableSet(tables),
        Collections.unmodifiableSet(suspectTables),
        Collections.unmodifiableSet(cascadeTables),
        Collections.unmodifiableSet(uncheckedTables),
        Collections.unmodifiableSet(repairedTables),
        Collections.unmodifiableMap(keylessInsertCounts),
        Collections.unmodifiableMap(causes),
        isRepair || (hasSuspects && !needsStrictMode),
        hasVaryingChecks,
        needsRewrite
            || statements.lacksTableMap()
            || hasSuspects
            || hasVaryingChecks
            || !causes.isEmpty());
  }

  private void addRowsEvent(BinlogEvent event, @Nullable EventStream remainder) {
    RowCursor rows = statements.openRows(event, remainder);
    if (rows == null) {
      return;
    }
    if (statements.isFirstRowsEvent()) {
      hasCheckedRows = false;
      hasUncheckedRows = false;
    }
    TableName repairTarget = statements.getRepairTarget();
    if (repairTarget != null) {
      repairedTables.add(repairTarget);
      tables.add(repairTarget);
    }
    needsRewrite |= RowsRewriter.isRequiredByTable(rows, statements);
    countKeylessInserts(rows);
    addRows(rows);
    if (rows.isChecked()) {
      hasCheckedRows = true;
    } else {
      hasUncheckedRows = true;
      uncheckedTables.add(rows.getTable());
    }
    hasVaryingChecks |= hasCheckedRows && hasUncheckedRows;
  }

  private void countKeylessInserts(RowCursor rows) {
    if (rows.getAfterImage() == null || rows.getTableMap().schema().hasPrimaryKey()) {
      return;
    }
    TableName table =
        RepairTables.getRole(rows.getTable()) == RepairTables.Role.ROWS
            ? statements.getRepairTarget()
            : rows.getTable();
    if (table != null && !statements.getTableDefinition(table).unindexedStoredColumns().isEmpty()) {
      long insertCount = 0;
      while (rows.getBeforeImage() == null && rows.nextRow(0)) {
        insertCount++;
      }
      keylessInsertCounts.merge(table, insertCount, Long::sum);
    }
  }

  /** Parses the images only in tables that a cascading foreign key references. */
  private void addRows(RowCursor rows) {
    if (!suspects.mayCascade(rows)) {
      recordIfSuspect(rows);
      return;
    }
    while (rows.nextRow(0)) {
      recordIfSuspect(rows);
      if (suspects.addRow(rows) && hasUncheckedRows) {
        causes.putIfAbsent(rows.getTable(), QuarantineCause.CASCADE_AFTER_UNCHECKED_ROW);
      }
    }
    cascadeTables.addAll(suspects.getCascadeTables());
  }

  private void recordIfSuspect(RowCursor rows) {
    if (suspects.findSuspectKey(rows) != null) {
      suspectTables.add(rows.getTable());
      boolean isKeyless = !rows.getTableMap().schema().hasPrimaryKey();
      needsStrictMode |=
          rows.getAfterImage() != null || (isKeyless && suspects.canUpdate(rows.getTable()));
    }
  }
}
