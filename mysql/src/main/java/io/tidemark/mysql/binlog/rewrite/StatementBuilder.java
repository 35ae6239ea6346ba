package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.protocol.row.ColumnType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows of one logged event as statements, each of a table map and one rows event.
 * Consecutive rows of the same form share a statement. Not thread-safe.
 */
final class StatementBuilder {
  /**
   * What all rows of an event have in common.
   *
   * @param beforeColumns the columns of the before image, if the type has one
   * @param afterColumns the columns of the after image, if the type has one
   */
  record Form(int type, int flags, BitSet beforeColumns, BitSet afterColumns) {}

  /** A value that belongs at {@code offset} of the buffered body. */
  private record LargeValue(int offset, RowImage.SkippedValue value) {}

  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final int MAX_ONE_BYTE_INTEGER = 250;
  private static final int TWO_BYTE_INTEGER_MARKER = 0xFC;

  private final BinlogEvent event;
  private final long eventIndex;
  private final ColumnFormat[] columns;
  private final byte[] tableMapBody;
  private final LargeValueCopier copier;
  private final BinlogEventSink sink;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final List<LargeValue> largeValues = new ArrayList<>();
  private @Nullable Form currentForm;

  StatementBuilder(
      BinlogEvent event,
      long eventIndex,
      ColumnFormat[] columns,
      byte[] tableMapBody,
      LargeValueCopier copier,
      BinlogEventSink sink) {
    this.event = event;
    this.eventIndex = eventIndex;
    this.columns = columns;
    this.tableMapBody = tableMapBody;
    this.copier = copier;
    this.sink = sink;
  }

  /** Adds a row with the images that the type of {@code form} has. */
  void addRow(Form form, @Nullable RowImage before, @Nullable RowImage after) throws IOException {
    if (!form.equals(currentForm)) {
      endStatement();
      currentForm = form;
      writeRowsHeader(form);
    }
    if (before != null) {
      writeImage(before, form.beforeColumns);
    }
    if (after != null) {
      if (form.type == EventType.PARTIAL_UPDATE_ROWS) {
        writeValueOptions(after);
      }
      writeImage(after, form.afterColumns);
    }
  }

  boolean isFull() {
    return body.size() >= MAX_BODY_BYTES || !largeValues.isEmpty();
  }

  /** Writes the buffered rows, if there are any. */
  void endStatement() throws IOException {
    if (currentForm == null) {
      return;
    }
    sink.writeEvent(TransactionRewriter.copyHeaderAs(event, EventType.TABLE_MAP), tableMapBody);
    byte[] bytes = body.toByteArray();
    int largeBytes = largeValues.stream().mapToInt(large -> large.value.length()).sum();
    sink.beginEvent(
        TransactionRewriter.copyHeaderAs(event, currentForm.type), bytes.length + largeBytes);
    int offset = 0;
    for (LargeValue large : largeValues) {
      sink.writeBody(bytes, offset, large.offset - offset);
      copier.copyValue(eventIndex, large.value, sink);
      offset = large.offset;
    }
    sink.writeBody(bytes, offset, bytes.length - offset);
    sink.endEvent();
    body.reset();
    largeValues.clear();
    currentForm = null;
  }

  private void writeRowsHeader(Form form) {
    body.write(tableMapBody, 0, TableMap.ID_BYTES);
    writeInteger(form.flags | RowCursor.STATEMENT_END_FLAG, Short.BYTES);
    writeInteger(Short.BYTES, Short.BYTES); // No partition ids, which InnoDB's applier ignores.
    if (columns.length > MAX_ONE_BYTE_INTEGER) {
      body.write(TWO_BYTE_INTEGER_MARKER);
      writeInteger(columns.length, Short.BYTES);
    } else {
      body.write(columns.length);
    }
    if (form.type != EventType.WRITE_ROWS) {
      writeBitmap(form.beforeColumns, columns.length);
    }
    if (form.type != EventType.DELETE_ROWS) {
      writeBitmap(form.afterColumns, columns.length);
    }
  }

  /** The bitmap has a bit for each JSON column of the table, also for those outside the image. */
  private void writeValueOptions(RowImage after) {
    BitSet diffBits = new BitSet();
    int bitCount = 0;
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].layout().type() == ColumnType.JSON) {
        diffBits.set(bitCount++, after.isJsonDiff(index));
      }
    }
    body.write(RowImage.PARTIAL_JSON_OPTION);
    writeBitmap(diffBits, bitCount);
  }

  private void writeImage(RowImage image, BitSet included) {
    BitSet nullBits = new BitSet();
    int bitCount = 0;
    for (int index = included.nextSetBit(0); index >= 0; index = included.nextSetBit(index + 1)) {
      nullBits.set(bitCount++, image.isNull(index) && image.findSkippedValue(index) == null);
    }
    writeBitmap(nullBits, bitCount);
    for (int index = included.nextSetBit(0); index >= 0; index = included.nextSetBit(index + 1)) {
      int prefixBytes = columns[index].layout().prefixBytes();
      RowImage.SkippedValue skipped = image.findSkippedValue(index);
      if (skipped != null) {
        writeInteger(skipped.length(), prefixBytes);
        largeValues.add(new LargeValue(body.size(), skipped));
      } else if (!image.isNull(index)) {
        ByteCursor value = image.getValue(index);
        writeInteger(value.getRemaining(), prefixBytes);
        body.write(value.getArray(), value.getPosition(), value.getRemaining());
      }
    }
  }

  private void writeBitmap(BitSet bits, int bitCount) {
    body.writeBytes(Arrays.copyOf(bits.toByteArray(), (bitCount + 7) / Byte.SIZE));
  }

  private void writeInteger(int value, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      body.write(value >>> (index * Byte.SIZE));
    }
  }
}
