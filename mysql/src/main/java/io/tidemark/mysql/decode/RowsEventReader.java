package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.StreamedBody;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows of one write, update or delete event. Not thread-safe. */
final class RowsEventReader {
  private static final int STATEMENT_END_FLAG = 1;
  private static final int NO_FOREIGN_KEY_CHECKS_FLAG = 2;

  private final ByteCursor body;
  private final TableMap tableMap;
  private final Catalog catalog;
  private final int flags;
  private final boolean isPartialUpdate;
  private final boolean canCascade;
  private final CachePolicy cachePolicy;
  private final @Nullable RowImage beforeImage;
  private final @Nullable RowImage afterImage;

  private final @Nullable StreamedBody streamedBody;
  private long skippedImageBytes;

  /** Creates a reader; {@code remainder} continues the body if {@code event} is only a prefix. */
  RowsEventReader(
      BinlogEvent event,
      @Nullable EventStream remainder,
      List<TableMap> tableMaps,
      Catalog catalog) {
    this.catalog = catalog;
    body = new ByteCursor(event);
    tableMap = findTableMap(tableMaps, body.readLittleEndian(TableMap.ID_BYTES));
    flags = (int) body.readLittleEndian(Short.BYTES);
    body.skipBytes(body.readLittleEndian(Short.BYTES) - Short.BYTES); // Partition ids.
    int columnCount = body.readPackedInteger();
    if (columnCount != tableMap.columns().length) {
      throw new IllegalArgumentException(
          "rows event of %s has %d columns, but its table map has %d"
              .formatted(getTable(), columnCount, tableMap.columns().length));
    }
    beforeImage = event.getType() == EventType.WRITE_ROWS ? null : createImage();
    afterImage = event.getType() == EventType.DELETE_ROWS ? null : createImage();
    isPartialUpdate = event.getType() == EventType.PARTIAL_UPDATE_ROWS;
    // InnoDB runs no referential action while foreign_key_checks is off.
    canCascade =
        beforeImage != null
            && (flags & NO_FOREIGN_KEY_CHECKS_FLAG) == 0
            && !catalog.getReferencingKeys(getTable()).isEmpty();
    cachePolicy = catalog.isCacheable(getTable()) ? tableMap.keyCachePolicy() : CachePolicy.NONE;
    streamedBody = remainder == null ? null : new StreamedBody(body, remainder);
  }

  TableName getTable() {
    return tableMap.schema().getTable();
  }

  boolean isStatementEnd() {
    return (flags & STATEMENT_END_FLAG) != 0;
  }

  /**
   * Moves to the next row, if there is one. Rows of system tables are not returned.
   *
   * @param maxRowBytes the stored size above which a streamed image is not loaded
   */
  boolean nextRow(long maxRowBytes) {
    boolean hasRow = streamedBody == null ? body.hasRemaining() : streamedBody.hasRemaining();
    if (!hasRow || tableMap.isSystemTable()) {
      return false;
    }
    if (streamedBody != null) {
      readStreamedRow(streamedBody, maxRowBytes);
      return true;
    }
    if (beforeImage != null) {
      beforeImage.readImage();
    }
    if (afterImage != null) {
      if (isPartialUpdate) {
        afterImage.readValueOptions(body::readByte);
      }
      afterImage.readImage();
    }
    return true;
  }

  @Nullable RowImage getBeforeImage() {
    return beforeImage;
  }

  @Nullable RowImage getAfterImage() {
    return afterImage;
  }

  /** Throws {@link TidemarkException} if large objects of the current row were skipped. */
  void checkRowLoaded() {
    if (skippedImageBytes > 0) {
      throw HeapLimit.ROW.createSizeError(skippedImageBytes);
    }
  }

  /** Returns true only if the current row is known to give exactly one change. */
  boolean isSingleChange() {
    return !canCascade && !isKeyChanged();
  }

  /**
   * Adds the changes of the current row to {@code changes}, followed by its cascades.
   *
   * @return the reason if the row is too large; its changes then lack their large objects
   */
  @Nullable String decodeChanges(ValueDecoder decoder, Queue<Change> changes) {
    try {
      checkRowLoaded();
      addChanges(decoder, changes);
      return null;
    } catch (TidemarkException e) {
      if (e.isRetryable()) {
        throw e;
      }
      omitLargeObjects();
      addChanges(decoder, changes);
      return e.getMessage();
    } finally {
      if (streamedBody != null) {
        omitLargeObjects();
      }
    }
  }

  private void readStreamedRow(StreamedBody input, long maxRowBytes) {
    List<Integer> keyIndexes = tableMap.schema().getPrimaryKeyIndexes();
    long imageBytes =
        beforeImage == null ? 0 : beforeImage.readImage(input, maxRowBytes, keyIndexes);
    if (afterImage != null) {
      if (isPartialUpdate) {
        afterImage.readValueOptions(() -> input.readSlice(1).readByte());
      }
      imageBytes = Math.max(imageBytes, afterImage.readImage(input, maxRowBytes, keyIndexes));
    }
    skippedImageBytes = imageBytes > maxRowBytes ? imageBytes : 0;
  }

  private void omitLargeObjects() {
    for (RowImage image : Arrays.asList(beforeImage, afterImage)) {
      if (image != null) {
        image.omitLargeObjects(tableMap.schema().getPrimaryKeyIndexes());
      }
    }
  }

  private void addChanges(ValueDecoder decoder, Queue<Change> changes) {
    Row before = beforeImage == null ? null : decoder.decodeRow(tableMap, beforeImage, null);
    // Frees the stored values early, unless the after image of a partial update modifies them.
    if (beforeImage != null && streamedBody != null && !isPartialUpdate) {
      beforeImage.omitLargeObjects(tableMap.schema().getPrimaryKeyIndexes());
    }
    Row after = afterImage == null ? null : decoder.decodeRow(tableMap, afterImage, beforeImage);
    if (before != null && after != null && !isKeyChanged()) {
      changes.add(createChange(Operation.UPDATE, after, before, after));
    } else {
      if (before != null) {
        changes.add(createChange(Operation.DELETE, before, before, null));
      }
      if (after != null) {
        changes.add(createChange(Operation.CREATE, after, null, after));
      }
    }
    if (canCascade && before != null) {
      changes.addAll(CascadeResolver.resolveCascades(catalog, before, after));
    }
  }

  private Change createChange(
      Operation operation, Row keyRow, @Nullable Row before, @Nullable Row after) {
    return new Change(
        operation, tableMap.schema(), keyRow.getKey(), before, after, null, cachePolicy);
  }

  private boolean isKeyChanged() {
    if (beforeImage != null && afterImage != null) {
      for (int index : tableMap.schema().getPrimaryKeyIndexes()) {
        if (!beforeImage.hasEqualValue(index, afterImage)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Consumes the bitmap of the columns that an image holds, which must be all of them. */
  private RowImage createImage() {
    ColumnFormat[] columns = tableMap.columns();
    int bitmap = body.skipBitmap(columns.length);
    for (int index = 0; index < columns.length; index++) {
      if (!body.isBitSet(bitmap, index) && !tableMap.isSystemTable()) {
        throw new IllegalArgumentException(
            "row image of %s lacks column '%s'; binlog_row_image must be FULL"
                .formatted(getTable(), columns[index].column().name()));
      }
    }
    return new RowImage(columns, body);
  }

  private static TableMap findTableMap(List<TableMap> tableMaps, long tableId) {
    for (int index = tableMaps.size() - 1; index >= 0; index--) {
      if (tableMaps.get(index).id() == tableId) {
        return tableMaps.get(index);
      }
    }
    throw new IllegalArgumentException("rows event has no table map for table id " + tableId);
  }
}
