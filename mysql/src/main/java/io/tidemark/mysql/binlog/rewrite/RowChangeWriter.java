package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32;

/**
 * Writes the forms of a cursor's current row, and ends statements where needed. Not thread-safe.
 */
final class RowChangeWriter {
  private final RowCursor rows;
  private final boolean hasKey;
  private final boolean writesAllColumns;
  private final BitSet allColumns = new BitSet();

  /**
   * The columns that find a row: its primary key, or else all but the unindexed stored ones. The
   * applier recomputes those in a before image too, and would miss a row with other values.
   */
  private final BitSet keyColumns = new BitSet();

  /** Whether any column can affect a unique index, and not only {@link #uniqueColumns}. */
  private final boolean hasUnknownUniqueColumns;

  private final BitSet uniqueColumns;

  private final BitSet forcedColumns = new BitSet();
  private final StatementBuilder builder;

  /** The after images of keyless updates, which follow the buffered deletes. */
  private final StatementBuilder insertBuilder;

  // The hashes of the keyless updates in the current statement.
  private final Set<Integer> beforeImageHashes = new HashSet<>();
  private final Set<Integer> afterImageHashes = new HashSet<>();

  /** Whether the previous row can have freed a unique value, which the current one may take. */
  private boolean hasFreedUniqueValue;

  RowChangeWriter(
      RowCursor rows,
      TableDefinition definition,
      boolean isSmallTable,
      boolean writesAllColumns,
      Supplier<StatementBuilder> builders) {
    this.writesAllColumns = writesAllColumns;
    this.rows = rows;
    TableSchema schema = rows.getTableMap().schema();
    hasKey = schema.hasPrimaryKey();
    uniqueColumns = findColumns(schema, definition.uniqueColumns());
    hasUnknownUniqueColumns = definition.hasUniqueIndex() && uniqueColumns.isEmpty();
    allColumns.set(0, schema.getColumnCount());
    BitSet storedColumns =
        writesAllColumns ? new BitSet() : findColumns(schema, definition.unindexedStoredColumns());
    if (hasKey && !writesAllColumns) {
      schema.getPrimaryKeyIndexes().forEach(keyColumns::set);
    } else {
      keyColumns.or(allColumns);
      if (!storedColumns.equals(allColumns)) {
        keyColumns.andNot(storedColumns);
      }
    }
    if (hasKey || isSmallTable) {
      forcedColumns.or(storedColumns);
    }
    builder = builders.get();
    insertBuilder = builders.get();
  }

  /**
   * Ends the statement if the current row must not share it.
   *
   * @param interactsWithCascade whether the row can cascade or is suspect
   */
  void beginRow(boolean interactsWithCascade) throws IOException {
    boolean dependsOnOrder = !hasKey && (interactsWithCascade || isDependentKeylessUpdate());
    if (dependsOnOrder || builder.isFull() || insertBuilder.isFull()) {
      endStatement();
    }
    RowImage before = rows.getBeforeImage();
    RowImage after = rows.getAfterImage();
    if (!hasKey && before != null && after != null) {
      hasFreedUniqueValue =
          hasUnknownUniqueColumns
              || uniqueColumns.stream()
                  .anyMatch(index -> !before.isNull(index) && !before.hasEqualValue(index, after));
      beforeImageHashes.add(hashImage(before));
      afterImageHashes.add(hashImage(after));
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
        isSuspect && !writesAllColumns && before != null && after != null
            ? findChangedColumns(before, after)
            : allColumns;
    builder.addRow(
        new StatementBuilder.Form(
            rows.getType(), flags, hasKey ? allColumns : keyColumns, afterColumns),
        before,
        after);
  }

  /**
   * Writes a keyless update as a delete and an insert. The applier applies an update to any row
   * with the same hash, such as ('x', '') for ('', 'x'), but compares the values for a delete.
   */
  void replaceKeylessRow() throws IOException {
    deleteUnchecked(Objects.requireNonNull(rows.getBeforeImage()));
    insertBuilder.addRow(createUncheckedForm(EventType.WRITE_ROWS), null, rows.getAfterImage());
  }

  void upsertUnchecked(RowImage image) throws IOException {
    builder.addRow(createUncheckedForm(EventType.WRITE_ROWS), null, image);
  }

  void deleteUnchecked(RowImage image) throws IOException {
    builder.addRow(createUncheckedForm(EventType.DELETE_ROWS), image, null);
  }

  /**
   * The applier recomputes stored columns, except in the first row of an update event that lacks
   * their base columns. Among keyless rows that differ only in those columns, the update can reach
   * another row.
   */
  void forceStoredColumns() throws IOException {
    RowImage after = rows.getAfterImage();
    if (after != null && !forcedColumns.isEmpty()) {
      endStatement();
      builder.addRow(
          new StatementBuilder.Form(
              EventType.UPDATE_ROWS,
              RowCursor.NO_FOREIGN_KEY_CHECKS_FLAG,
              keyColumns,
              forcedColumns),
          after,
          after);
      endStatement();
    }
  }

  /**
   * Returns whether the applier's search for the keyless after image meets no row with an equal
   * hash. That hash covers neither NULLs nor the boundaries of strings.
   */
  boolean hasDistinctHash() {
    RowImage after = rows.getAfterImage();
    if (after == null || forcedColumns.isEmpty()) {
      return true;
    }
    ColumnFormat[] columns = rows.getTableMap().columns();
    boolean hasUniqueValue =
        !uniqueColumns.isEmpty() && uniqueColumns.stream().noneMatch(after::isNull);
    return hasUniqueValue
        || (keyColumns.stream().noneMatch(after::isNull)
            && keyColumns.stream()
                    .filter(index -> columns[index].layout().prefixBytes() > 0)
                    .count()
                <= 1);
  }

  void endStatement() throws IOException {
    builder.endStatement();
    insertBuilder.endStatement();
    beforeImageHashes.clear();
    afterImageHashes.clear();
  }

  private StatementBuilder.Form createUncheckedForm(int type) {
    return new StatementBuilder.Form(
        type, RowCursor.NO_FOREIGN_KEY_CHECKS_FLAG, keyColumns, allColumns);
  }

  /**
   * The applier updates an event's keyless rows in the order in which one scan finds them. It also
   * applies to a row that it has just updated any other update that matches the result, and then
   * misses the change of a large object that keeps its length.
   */
  private boolean isDependentKeylessUpdate() {
    RowImage before = rows.getBeforeImage();
    RowImage after = rows.getAfterImage();
    return before != null
        && after != null
        && (hasFreedUniqueValue
            || rows.getType() == EventType.PARTIAL_UPDATE_ROWS
            || afterImageHashes.contains(hashImage(before))
            || beforeImageHashes.contains(hashImage(after)));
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

  private static BitSet findColumns(TableSchema schema, List<String> names) {
    BitSet columns = new BitSet();
    names.stream()
        .mapToInt(schema::findColumnIndex)
        .filter(index -> index >= 0)
        .forEach(columns::set);
    return columns;
  }

  private int hashImage(RowImage image) {
    int hash = 0;
    for (int index = 0; index < allColumns.length(); index++) {
      hash *= 31;
      if (keyColumns.get(index) && !image.isNull(index)) {
        ByteCursor value = image.getValue(index);
        CRC32 crc = new CRC32();
        crc.update(value.getArray(), value.getPosition(), value.getRemaining());
        hash += (int) crc.getValue();
      }
    }
    return hash;
  }
}
