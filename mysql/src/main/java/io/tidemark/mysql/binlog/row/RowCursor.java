package io.tidemark.mysql.binlog.row;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the images of one write, update or delete event. Methods throw {@link
 * IllegalArgumentException} if the event is malformed. Not thread-safe.
 */
public final class RowCursor {
  public static final int STATEMENT_END_FLAG = 1;
  public static final int NO_FOREIGN_KEY_CHECKS_FLAG = 2;
  public static final int RELAXED_UNIQUE_CHECKS_FLAG = 4;

  private final ByteCursor body;
  private final TableMap tableMap;
  private final int type;
  private final int flags;
  private final @Nullable RowImage beforeImage;
  private final @Nullable RowImage afterImage;
  private final @Nullable StreamedBody streamedBody;
  private long skippedImageBytes;

  /** Creates a cursor; {@code remainder} continues the body if {@code event} is only a prefix. */
  public RowCursor(BinlogEvent event, @Nullable EventStream remainder, TableMap tableMap) {
    this.tableMap = tableMap;
    type = event.getType();
    body = new ByteCursor(event);
    body.skipBytes(TableMap.ID_BYTES);
    flags = (int) body.readLittleEndian(Short.BYTES);
    body.skipBytes(body.readLittleEndian(Short.BYTES) - Short.BYTES); // Partition ids.
    int columnCount = body.readPackedInteger();
    if (columnCount != tableMap.columns().length) {
      throw new IllegalArgumentException(
          "rows event of %s has %d columns, but its table map has %d"
              .formatted(getTable(), columnCount, tableMap.columns().length));
    }
    beforeImage = type == EventType.WRITE_ROWS ? null : createImage();
    afterImage = type == EventType.DELETE_ROWS ? null : createImage();
    streamedBody = remainder == null ? null : new StreamedBody(body, remainder);
  }

  public TableMap getTableMap() {
    return tableMap;
  }

  public TableName getTable() {
    return tableMap.schema().getTable();
  }

  /** Returns the event's {@link EventType} code. */
  public int getType() {
    return type;
  }

  public int getFlags() {
    return flags;
  }

  public boolean isStatementEnd() {
    return (flags & STATEMENT_END_FLAG) != 0;
  }

  /** Returns whether the event was logged with {@code foreign_key_checks} on. */
  public boolean isChecked() {
    return (flags & NO_FOREIGN_KEY_CHECKS_FLAG) == 0;
  }

  /** Returns whether each value is in an array of its own. */
  public boolean isStreamed() {
    return streamedBody != null;
  }

  /**
   * Moves to the next row, if there is one.
   *
   * @param maxRowBytes the stored size above which a streamed image's large objects are skipped
   */
  public boolean nextRow(long maxRowBytes) {
    if (streamedBody != null) {
      return readStreamedRow(streamedBody, maxRowBytes);
    }
    if (!body.hasRemaining()) {
      return false;
    }
    if (beforeImage != null) {
      beforeImage.readImage();
    }
    if (afterImage != null) {
      if (type == EventType.PARTIAL_UPDATE_ROWS) {
        afterImage.readValueOptions(body::readByte);
      }
      afterImage.readImage();
    }
    return true;
  }

  /** Returns the image that each {@link #nextRow} overwrites, or null for a write event. */
  public @Nullable RowImage getBeforeImage() {
    return beforeImage;
  }

  /** Returns the image that each {@link #nextRow} overwrites, or null for a delete event. */
  public @Nullable RowImage getAfterImage() {
    return afterImage;
  }

  /** Throws {@code REQUEST_TOO_LARGE} if large objects of the current row were skipped. */
  public void checkRowLoaded() {
    if (skippedImageBytes > 0) {
      throw HeapLimit.ROW.createSizeError(skippedImageBytes);
    }
  }

  /** Returns whether the current row is an update that changes the bytes of the primary key. */
  public boolean isKeyChanged() {
    if (beforeImage != null && afterImage != null) {
      for (int index : tableMap.schema().getPrimaryKeyIndexes()) {
        if (!beforeImage.hasEqualValue(index, afterImage)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean readStreamedRow(StreamedBody input, long maxRowBytes) {
    if (!input.hasRemaining()) {
      return false;
    }
    List<Integer> keyIndexes = tableMap.schema().getPrimaryKeyIndexes();
    long imageBytes =
        beforeImage == null ? 0 : beforeImage.readImage(input, maxRowBytes, keyIndexes);
    if (afterImage != null) {
      if (type == EventType.PARTIAL_UPDATE_ROWS) {
        afterImage.readValueOptions(() -> input.readSlice(1).readByte());
      }
      imageBytes = Math.max(imageBytes, afterImage.readImage(input, maxRowBytes, keyIndexes));
    }
    skippedImageBytes = imageBytes > maxRowBytes ? imageBytes : 0;
    return true;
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
}
