package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the form of each row of one transaction that needs a rewrite. Not thread-safe. */
final class RowsRewriter implements AutoCloseable {
  private static final long MAX_LOADED_IMAGE_BYTES = 1 << 20;

  private final RewriteOptions options;
  private final StreamTarget target;
  private final BinlogEventSink sink;
  private final StatementTracker statements;
  private final LargeValueCopier copier;

  /** A logged flag can be false where it varies, and IDEMPOTENT skips a row that fails a check. */
  private final boolean checksOnlyCascades;

  RowsRewriter(
      Supplier<BinlogEventReader> source,
      TableMapCache cache,
      Catalog catalog,
      TransactionAnalysis analysis,
      RewriteOptions options,
      StreamTarget target,
      BinlogEventSink sink) {
    this.target = target;

    this.options = options;
    this.sink = sink;
    statements = new StatementTracker(catalog, cache);
    copier = new LargeValueCopier(source);
    checksOnlyCascades =
        analysis.hasVaryingChecks()
            || !analysis.suspectTables().isEmpty()
            || options.isAffectedByQuarantine(analysis.tables(), catalog);
  }

  /** Returns whether the table of {@code rows} needs a rewrite of such events in any statement. */
  static boolean isRequiredByTable(RowCursor rows, StatementTracker statements) {
    if (RepairTables.getRole(rows.getTable()) != RepairTables.Role.NONE) {
      return true;
    }
    return rows.getTableMap().schema().hasPrimaryKey()
        ? rows.getAfterImage() != null
            && !statements.getTableDefinition(rows.getTable()).unindexedStoredColumns().isEmpty()
        : rows.getBeforeImage() != null;
  }

  void addCreatedTable(BinlogEvent queryEvent) {
    statements.addCreatedTable(queryEvent);
  }

  void addTableMap(BinlogEvent event) {
    statements.addTableMap(event);
  }

  /** Writes the statements that replace the transaction's rows event at {@code eventIndex}. */
  void rewriteEvent(BinlogEvent event, @Nullable EventStream remainder, long eventIndex)
      throws IOException {
    RowCursor rows = statements.openRows(event, remainder);
    if (rows == null) {
      return;
    }
    RepairTables.Role role = RepairTables.getRole(rows.getTable());
    TableName table =
        switch (role) {
          case NONE -> rows.getTable();
          case KEYS, ROWS ->
              rows.getType() == EventType.WRITE_ROWS && !exportsEvents(rows)
                  ? statements.getRepairTarget()
                  : null;
          case EVENTS -> exportsEvents(rows) ? statements.getRepairTarget() : null;
          case TARGET -> null;
        };
    if (table == null) {
      return;
    }
    byte[] tableMapBody = statements.encodeTableMap(event);
    ColumnFormat[] columns = rows.getTableMap().columns();
    RowChangeWriter writer =
        new RowChangeWriter(
            rows,
            statements.getTableDefinition(table),
            options.smallTables().contains(table),
            target == StreamTarget.CHANGE_CAPTURE,
            () -> new StatementBuilder(event, eventIndex, columns, tableMapBody, copier, sink));
    while (rows.nextRow(MAX_LOADED_IMAGE_BYTES)) {
      rewriteRow(rows, table, role, writer);
    }
    writer.endStatement();
  }

  @Override
  public void close() {
    copier.close();
  }

  /** An insert of a keyless row would duplicate it in a copy that needs no repair. */
  private boolean exportsEvents(RowCursor scratchRows) {
    return target != StreamTarget.NODE && scratchRows.getTableMap().schema().hasPrimaryKey();
  }

  private void rewriteRow(
      RowCursor rows, TableName table, RepairTables.Role role, RowChangeWriter writer)
      throws IOException {
    boolean isSuspect = statements.getSuspects().findSuspectKey(rows) != null;
    boolean canCascade = statements.getSuspects().addRow(rows);
    if (options.isOmitted(table)) {
      return;
    }
    writer.beginRow(isSuspect || canCascade);
    boolean hasKey = rows.getTableMap().schema().hasPrimaryKey();
    boolean isQuarantined = options.isQuarantined(table);
    if (role == RepairTables.Role.KEYS) {
      writer.deleteUnchecked(Objects.requireNonNull(rows.getAfterImage()));
      return;
    } else if (role == RepairTables.Role.EVENTS) {
      exportRepairedRow(rows, statements.getTableDefinition(table).hasUniqueIndex(), writer);
    } else if (role == RepairTables.Role.ROWS
        || (isQuarantined && hasKey && !isSuspect && !hasDocumentId(rows))) {
      overwriteRow(rows, canCascade, writer);
    } else if (!hasKey && rows.getType() == EventType.UPDATE_ROWS && !isSuspect && !canCascade) {
      writer.replaceKeylessRow();
    } else {
      // The applier deletes an event's keyless rows in its own order, which a check could refuse.
      boolean omitsChecks = checksOnlyCascades || (!hasKey && rows.getAfterImage() == null);
      writer.applyChange(omitsChecks ? canCascade : rows.isChecked(), isSuspect);
    }
    if (hasKey || !options.hasHashScanBug() || writer.hasDistinctHash()) {
      writer.forceStoredColumns();
    }
  }

  /**
   * InnoDB rejects the insert of a used {@code FTS_DOC_ID}, and so the upsert of an existing row.
   */
  private static boolean hasDocumentId(RowCursor rows) {
    return rows.getTableMap().schema().findColumnIndex("FTS_DOC_ID") >= 0;
  }

  /** An update can conflict with a row that is repaired later, and IDEMPOTENT would skip it. */
  private static void exportRepairedRow(
      RowCursor rows, boolean hasUniqueIndex, RowChangeWriter writer) throws IOException {
    RowImage before = rows.getBeforeImage();
    RowImage after = rows.getAfterImage();
    if (hasUniqueIndex && before != null && after != null) {
      writer.deleteUnchecked(before);
      writer.upsertUnchecked(after);
    } else {
      writer.applyChange(/* isChecked= */ false, /* isSuspect= */ false);
    }
  }

  /** Gives a keyed row its logged state, whatever state the copy has. */
  private static void overwriteRow(RowCursor rows, boolean canCascade, RowChangeWriter writer)
      throws IOException {
    RowImage before = rows.getBeforeImage();
    RowImage after = rows.getAfterImage();
    boolean isPartial = rows.getType() == EventType.PARTIAL_UPDATE_ROWS;
    if (before != null && (canCascade || isPartial)) {
      writer.upsertUnchecked(before);
      writer.applyChange(canCascade, /* isSuspect= */ false);
    }
    if (isPartial) {
      return; // Its after image cannot be inserted.
    }
    // IDEMPOTENT skips a checked change that a differing child row restricts.
    if (before != null && (after == null || rows.isKeyChanged())) {
      writer.deleteUnchecked(before);
    }
    if (after != null) {
      writer.upsertUnchecked(after);
    }
  }
}
