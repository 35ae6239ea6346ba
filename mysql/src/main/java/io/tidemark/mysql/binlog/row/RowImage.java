package io.tidemark.mysql.binlog.row;

import io.tidemark.protocol.row.ColumnType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The location of each value of one before or after image in a rows event. Not thread-safe. */
public final class RowImage {
  /**
   * A large object that was not loaded.
   *
   * @param remainingBytes the distance from its first byte to the end of the event's body
   */
  public record SkippedValue(long remainingBytes, int length) {}

  private static final int NULL_LENGTH = -1;

  /** The {@code binlog_row_value_options} of a partial update. */
  public static final int PARTIAL_JSON_OPTION = 1;

  private final ColumnFormat[] columns;
  private final ByteCursor body;
  private final int[] offsets;
  private final int[] lengths;
  private @Nullable BitSet jsonDiffColumns;

  /** The values of a streamed image, each in an array of its own. */
  private @Nullable ByteCursor @Nullable [] streamedValues;

  private @Nullable SkippedValue @Nullable [] skippedValues;

  public RowImage(ColumnFormat[] columns, ByteCursor body) {
    this.columns = columns;
    this.body = body;
    this.offsets = new int[columns.length];
    this.lengths = new int[columns.length];
  }

  /** Consumes the next image of the event body. */
  public void readImage() {
    int nullBitmap = body.skipBitmap(columns.length);
    for (int index = 0; index < columns.length; index++) {
      if (body.isBitSet(nullBitmap, index)) {
        lengths[index] = NULL_LENGTH;
        continue;
      }
      long length = readLength(columns[index].layout(), body);
      offsets[index] = body.skipBytes(length);
      lengths[index] = (int) length;
    }
  }

  /**
   * Consumes the next image of {@code input} and returns the size of its values. Beyond {@code
   * maxBytes}, the large objects outside {@code keyIndexes} are skipped and read as NULL.
   */
  public long readImage(StreamedBody input, long maxBytes, List<Integer> keyIndexes) {
    streamedValues = new ByteCursor[columns.length];
    skippedValues = null;
    ByteCursor nullBitmap = input.readSlice((columns.length + 7L) / Byte.SIZE);
    long imageBytes = 0;
    for (int index = 0; index < columns.length; index++) {
      lengths[index] = NULL_LENGTH;
      if (nullBitmap.isBitSet(0, index)) {
        continue;
      }
      ColumnLayout layout = columns[index].layout();
      long length = readLength(layout, input.readSlice(layout.prefixBytes()));
      imageBytes += length;
      if (imageBytes > maxBytes && isOmittable(index, keyIndexes)) {
        skippedValues = skippedValues == null ? new SkippedValue[columns.length] : skippedValues;
        skippedValues[index] = new SkippedValue(input.getRemainingBytes(), (int) length);
        input.skipBytes(length);
      } else {
        streamedValues[index] = input.readSlice(length);
        lengths[index] = (int) length;
      }
    }
    return imageBytes;
  }

  /** Makes the large objects outside {@code keyIndexes} NULL. No foreign key can reference them. */
  public void omitLargeObjects(List<Integer> keyIndexes) {
    for (int index = 0; index < columns.length; index++) {
      if (isOmittable(index, keyIndexes)) {
        lengths[index] = NULL_LENGTH;
        if (streamedValues != null) {
          streamedValues[index] = null;
        }
      }
    }
  }

  /**
   * Consumes the options that precede the after image of a partial update: a bitmap with one bit
   * for each JSON column, set where the value is a list of modifications of the before image.
   */
  public void readValueOptions(IntSupplier nextByte) {
    int options = nextByte.getAsInt();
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
        bits = jsonColumnCount++ % Byte.SIZE == 0 ? nextByte.getAsInt() : bits >> 1;
        jsonDiffColumns.set(index, (bits & 1) != 0);
      }
    }
  }

  public boolean isNull(int index) {
    return lengths[index] == NULL_LENGTH;
  }

  /** Returns the location of a value that reads as NULL because it was skipped, or else null. */
  public @Nullable SkippedValue findSkippedValue(int index) {
    return skippedValues == null ? null : skippedValues[index];
  }

  public boolean isJsonDiff(int index) {
    return jsonDiffColumns != null && jsonDiffColumns.get(index);
  }

  /** Returns the bytes of a value that is not NULL, without its length prefix. */
  public ByteCursor getValue(int index) {
    return streamedValues == null
        ? new ByteCursor(body.getArray(), offsets[index], lengths[index])
        : Objects.requireNonNull(streamedValues[index], "the value is released").sliceFrom(0);
  }

  /** Compares the stored bytes of column {@code index} with another image of the same event. */
  public boolean hasEqualValue(int index, RowImage other) {
    int length = lengths[index];
    if (length != other.lengths[index] || length == NULL_LENGTH) {
      return length == other.lengths[index];
    }
    ByteCursor value = getValue(index);
    ByteCursor otherValue = other.getValue(index);
    int offset = value.getPosition();
    int otherOffset = otherValue.getPosition();
    return Arrays.equals(
        value.getArray(),
        offset,
        offset + length,
        otherValue.getArray(),
        otherOffset,
        otherOffset + length);
  }

  private boolean isOmittable(int index, List<Integer> keyIndexes) {
    return columns[index].layout().isLargeObject() && !keyIndexes.contains(index);
  }

  private static long readLength(ColumnLayout layout, ByteCursor input) {
    return layout.prefixBytes() == 0
        ? layout.valueBytes()
        : input.readLittleEndian(layout.prefixBytes());
  }
}
