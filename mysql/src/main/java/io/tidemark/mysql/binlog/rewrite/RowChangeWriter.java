package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32;

/**
 * Writes the forms of a cursor's current row, and ends statements where needed. Not thread-safe.
 */
final class RowChangeWriter {
  private final RowCursor rows;
  private final boolean hasKey;
  private final boolean hasUniqueIndex;
  private final BitSet allColumns = new BitSet();

  /** The primary key, or all columns of a keyless table. */
  private final BitSet keyColumns = new BitSet();

  private final BitSet forcedColumns = new BitSet();
  private final StatementBuilder builder;

  /** The hashes of the keyless after images in the current statement. */
  private final Set<Integer> writtenImageHashes = new HashSet<>();

  RowChangeWriter(RowCursor rows, TableDefinition definition, StatementBuilder builder) {
    this.rows = rows;
    TableSchema schema = rows.getTableMap().schema();
    hasKey = schema.hasPrimaryKey();
    hasUniqueIndex = definition.hasUniqueIndex();
    allColumns.set(0, schema.getColumnCount());
    if (hasKey) {
      schema.getPrimaryKeyIndexes().forEach(keyColumns::set);
      definition.unindexedStoredColumns().stream()
          .mapToInt(schema::findColumnIndex)
          .filter(index -> index >= 0)
          .forEach(forcedColumns::set);
    } else {
      keyColumns.or(allColumns);
    }
    this.builder = builder;
  }

  /**
   * Ends the statement if the current row must not share it.
   *
   * @param interactsWithCascade whether the row can cascade or is suspect
   */
  void beginRow(boolean interactsWithCascade) throws IOException {
    boolean dependsOnOrder = !hasKey && (interactsWithCascade || isDependentKeylessUpdate());
    if (dependsOnOrder || builder.isFull()) {
      endStatement();
    }
    RowImage after = rows.getAfterImage();
    if (!hasKey && rows.getBeforeImage() != null && after != null) {
      writtenImageHashes.add(hashImage(after));
    }
  }

  /** Writes the logged change. For a suspect, that is only the columns that InnoDB changed. */
  void applyChange(boolean isChecked, boolean isSuspect) throws IOException {
    RowImage before = rows.getBeforeImage();
    RowImage after = rows.getAfterImage();
    int flags =
        (rows.getFlags() & RowCursor.RELAXED_UNIQUE_CHECKS_FLAG)
            | (isChecked ? 0 : RowCursor.NO_FOREIGN_KEY_CHECKS_FLAG);
    BitSet afterColumns =
        isSuspect && before != null && after != null
            ? findChangedColumns(before, after)
            : allColumns;
    builder.addRow(
        new StatementBuilder.Form(rows.getType(), flags, allColumns, afterColumns), before, after);
  }

  void upsertUnchecked(RowImage image) throws IOException {
    builder.addRow(createUncheckedForm(EventType.WRITE_ROWS, allColumns), null, image);
  }

  void deleteUnchecked(RowImage image) throws IOException {
    builder.addRow(createUncheckedForm(EventType.DELETE_ROWS, allColumns), image, null);
  }

  /**
   * The applier recomputes stored columns, except in the first row of an update event that lacks
   * their base columns. A keyless table would need a scan for each row, and is not forced.
   */
  void forceStoredColumns() throws IOException {
    RowImage after = rows.getAfterImage();
    if (after != null && !forcedColumns.isEmpty()) {
      builder.addRow(createUncheckedForm(EventType.UPDATE_ROWS, forcedColumns), after, after);
      endStatement();
    }
  }

  void endStatement() throws IOException {
    builder.endStatement();
    writtenImageHashes.clear();
  }

  private StatementBuilder.Form createUncheckedForm(int type, BitSet afterColumns) {
    return new StatementBuilder.Form(
        type, RowCursor.NO_FOREIGN_KEY_CHECKS_FLAG, keyColumns, afterColumns);
  }

  /** The applier updates an event's keyless rows in the order in which one scan finds them. */
  private boolean isDependentKeylessUpdate() {
    RowImage before = rows.getBeforeImage();
    return before != null
        && rows.getAfterImage() != null
        && (hasUniqueIndex
            || rows.getType() == EventType.PARTIAL_UPDATE_ROWS
            || writtenImageHashes.contains(hashImage(before)));
  }

  private BitSet findChangedColumns(RowImage before, RowImage after) {
    BitSet changed = new BitSet();
    for (int index = 0; index < allColumns.length(); index++) {
      // No cascade builder a large object, so writing an unchanged one is harmless.
      boolean isUnknown =
          before.findSkippedValue(index) != null || after.findSkippedValue(index) != null;
      changed.set(index, isUnknown || !before.hasEqualValue(index, after));
    }
    return changed.isEmpty() ? keyColumns : changed;
  }

  private int hashImage(RowImage image) {
    int hash = 0;
    for (int index = 0; index < allColumns.length(); index++) {
      hash *= 31;
      if (!image.isNull(index)) {
        ByteCursor value = image.getValue(index);
        CRC32 crc = new CRC32();
        crc.update(value.getArray(), value.getPosition(), value.getRemaining());
        hash += (int) crc.getValue();
      }
    }
    return hash;
  }
}
