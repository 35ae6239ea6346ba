package io.tidemark.mysql.decode;

import io.tidemark.protocol.row.ColumnType;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The location of each value of one before or after image in a rows event. Not thread-safe. */
final class RowImage {
  private static final int NULL_LENGTH = -1;
  private static final int PARTIAL_JSON_OPTION = 1;

  private final ColumnFormat[] columns;
  private final ByteCursor body;
  private final int[] offsets;
  private final int[] lengths;
  private @Nullable BitSet jsonDiffColumns;

  RowImage(ColumnFormat[] columns, ByteCursor body) {
    this.columns = columns;
    this.body = body;
    this.offsets = new int[columns.length];
    this.lengths = new int[columns.length];
  }

  /** Consumes the next image of the event body. */
  void readImage() {
    int nullBitmap = body.skipBitmap(columns.length);
    for (int index = 0; index < columns.length; index++) {
      if (body.isBitSet(nullBitmap, index)) {
        lengths[index] = NULL_LENGTH;
        continue;
      }
      ColumnLayout layout = columns[index].layout();
      long length =
          layout.prefixBytes() == 0
              ? layout.valueBytes()
              : body.readLittleEndian(layout.prefixBytes());
      offsets[index] = body.skipBytes(length);
      lengths[index] = (int) length;
    }
  }

  /**
   * Consumes the options that precede the after image of a partial update: a bitmap with one bit
   * for each JSON column, set where the value is a list of modifications of the before image.
   */
  void readValueOptions() {
    int options = body.readPackedInteger();
    jsonDiffColumns = new BitSet();
    if (options == 0) {
      return;
    } else if (options != PARTIAL_JSON_OPTION) {
      throw new IllegalArgumentException("unknown binlog_row_value_options " + options);
    }
    int bits = 0;
    int jsonColumnCount = 0;
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].layout().type() == ColumnType.JSON) {
        bits = jsonColumnCount++ % Byte.SIZE == 0 ? body.readByte() : bits >> 1;
        jsonDiffColumns.set(index, (bits & 1) != 0);
      }
    }
  }

  boolean isNull(int index) {
    return lengths[index] == NULL_LENGTH;
  }

  boolean isJsonDiff(int index) {
    return jsonDiffColumns != null && jsonDiffColumns.get(index);
  }

  /** Returns the bytes of a value that is not NULL, without its length prefix. */
  ByteCursor getValue(int index) {
    return new ByteCursor(body.getArray(), offsets[index], lengths[index]);
  }

  /** Compares the stored bytes of column {@code index} with another image of the same event. */
  boolean hasEqualValue(int index, RowImage other) {
    int length = lengths[index];
    if (length != other.lengths[index] || length == NULL_LENGTH) {
      return length == other.lengths[index];
    }
    byte[] array = body.getArray();
    int offset = offsets[index];
    int otherOffset = other.offsets[index];
    return Arrays.equals(array, offset, offset + length, array, otherOffset, otherOffset + length);
  }
}
