package io.tidemark.mysql.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.ColumnLayout;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.mysql.charset.KeyText;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Converts the stored values of a row image to the values that SELECT returns. Not thread-safe. */
final class ValueDecoder {
  private static final int YEAR_BASE = 1900;
  private static final int LARGE_DOCUMENT_BYTES = 1 << 20;

  private final RowWriter writer = new RowWriter();
  private final TextBuffer text = new TextBuffer();

  /**
   * Decodes {@code image}.
   *
   * @param beforeImage the image that partial JSON values in {@code image} modify
   * @param omittedColumns the indexes of the columns that become NULL
   */
  Row decodeRow(
      TableMap tableMap, RowImage image, @Nullable RowImage beforeImage, BitSet omittedColumns) {
    ColumnFormat[] columns = tableMap.columns();
    int index = 0;
    try {
      for (; index < columns.length; index++) {
        if (image.isNull(index) || omittedColumns.get(index)) {
          writer.writeNull();
        } else if (!image.isJsonDiff(index)) {
          writeValue(columns[index], image.getValue(index));
        } else if (beforeImage != null && !beforeImage.isNull(index)) {
          writeJson(JsonDiff.applyDiffs(beforeImage.getValue(index), image.getValue(index)));
        } else {
          throw new IllegalArgumentException("partial JSON update has no previous value");
        }
      }
      return writer.toRow(tableMap.schema());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "column '" + columns[index].column().name() + "': " + e.getMessage(), e);
    } finally {
      writer.reset();
      text.clear();
    }
  }

  static int readYear(ByteCursor value) {
    int storedYear = value.readByte();
    return storedYear == 0 ? 0 : YEAR_BASE + storedYear;
  }

  /** Appends a DECIMAL or temporal {@code value} to {@code text}. */
  static void formatDigits(ColumnLayout layout, ByteCursor value, TextBuffer text) {
    switch (layout.type()) {
      case DECIMAL ->
          DecimalFormatter.formatDecimal(value, layout.precision(), layout.scale(), text);
      case DATE -> TemporalFormatter.formatDate(value, text);
      case TIME -> TemporalFormatter.formatTime(value, layout.scale(), text);
      case DATETIME -> TemporalFormatter.formatDateTime(value, layout.scale(), text);
      case TIMESTAMP -> TemporalFormatter.formatTimestamp(value, layout.scale(), text);
      default -> throw new IllegalStateException(layout.type() + " has no text format");
    }
  }

  private void writeValue(ColumnFormat format, ByteCursor value) {
    int length = value.getRemaining();
    checkGrowth(length);
    switch (format.column().type()) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> {
        if (format.column().unsigned()) {
          writer.writeUnsignedLong(value.readLittleEndian(length));
        } else {
          writer.writeLong(value.readSignedLittleEndian(length));
        }
      }
      case YEAR -> writer.writeLong(readYear(value));
      case BIT -> writer.writeUnsignedLong(value.readBigEndian(length));
      case FLOAT -> writer.writeFloat(Float.intBitsToFloat((int) value.readLittleEndian(length)));
      case DOUBLE -> writer.writeDouble(Double.longBitsToDouble(value.readLittleEndian(length)));
      case CHAR, VARCHAR, TEXT ->
          writeCharacters(format, value.getArray(), value.getPosition(), length);
      // The binlog omits the trailing zero bytes that SELECT returns.
      case BINARY ->
          writer.writeBytes(Arrays.copyOf(value.toByteArray(), format.layout().valueBytes()));
      case VARBINARY, BLOB, GEOMETRY ->
          writer.writeBytes(value.getArray(), value.getPosition(), length);
      case JSON -> writeJson(JsonValue.parseDocument(value));
      case DECIMAL, DATE, TIME, DATETIME, TIMESTAMP, ENUM, SET -> writeFormatted(format, value);
    }
  }

  private void writeCharacters(ColumnFormat format, byte[] array, int offset, int length) {
    CharacterSet encoding = format.characterSet();
    if (format.isKey() && !KeyText.isUnchanged(encoding, array, offset, length)) {
      writer.writeString(
          KeyText.decodeBytes(encoding, Arrays.copyOfRange(array, offset, offset + length)));
    } else if (encoding.isUnchangedInUtf8(array, offset, length)) {
      writer.writeUtf8(array, offset, length);
    } else {
      encoding.convertToUtf8(
          array, offset, length, reserveUtf8(encoding.measureUtf8(array, offset, length)));
    }
  }

  private void writeJson(JsonValue document) {
    if (document.openData().getRemaining() >= LARGE_DOCUMENT_BYTES) {
      Runnable formatter = () -> JsonFormatter.formatDocument(document, text);
      text.formatInto(reserveUtf8(text.measureLength(formatter)), formatter);
    } else {
      JsonFormatter.formatDocument(document, text);
      flushText(ColumnType.JSON);
    }
  }

  private void writeFormatted(ColumnFormat format, ByteCursor value) {
    ColumnLayout layout = format.layout();
    switch (layout.type()) {
      case ENUM -> formatEnum(format, (int) value.readLittleEndian(layout.valueBytes()));
      case SET -> formatSet(format, value.readLittleEndian(layout.valueBytes()));
      default -> formatDigits(layout, value, text);
    }
    flushText(layout.type());
  }

  /** Member numbers start at 1. MySQL stores 0 for an invalid value, and prints it as ''. */
  private void formatEnum(ColumnFormat format, int memberNumber) {
    if (memberNumber > 0) {
      appendLabel(format, memberNumber - 1);
    } else if (format.isKey()) {
      boolean hasEmptyLabel = format.labels().stream().anyMatch(label -> label.length == 0);
      text.appendBytes(KeyText.formatEnumSuffix(0, hasEmptyLabel).getBytes(UTF_8));
    }
  }

  private void formatSet(ColumnFormat format, long memberBits) {
    for (long bits = memberBits; bits != 0; bits &= bits - 1) {
      // Like MySQL, writes no separator after a leading empty label.
      if (text.getLength() > 0) {
        text.appendByte(',');
      }
      appendLabel(format, Long.numberOfTrailingZeros(bits));
    }
    if (format.isKey()) {
      String labels = new String(text.getArray(), 0, text.getLength(), UTF_8);
      text.appendBytes(KeyText.formatSetSuffix(memberBits, labels).getBytes(UTF_8));
    }
  }

  private void appendLabel(ColumnFormat format, int index) {
    if (index >= format.labels().size()) {
      throw new IllegalArgumentException(
          "member index " + index + " is outside the " + format.labels().size() + " labels");
    }
    text.appendBytes(format.labels().get(index));
  }

  private void flushText(ColumnType type) {
    checkGrowth(text.getLength());
    if (type == ColumnType.DECIMAL) {
      writer.writeDecimalText(text.getArray(), 0, text.getLength());
    } else {
      writer.writeUtf8(text.getArray(), 0, text.getLength());
    }
    text.clear();
  }

  private ByteBuffer reserveUtf8(long byteCount) {
    checkGrowth(byteCount);
    return writer.reserveUtf8(Math.toIntExact(byteCount));
  }

  /** Applies {@link HeapLimit#ROW} if a value of {@code byteCount} bytes needs a larger buffer. */
  private void checkGrowth(long byteCount) {
    if (!writer.hasCapacity(byteCount)) {
      HeapLimit.ROW.checkSize(writer.getLength() + byteCount);
    }
  }
}
