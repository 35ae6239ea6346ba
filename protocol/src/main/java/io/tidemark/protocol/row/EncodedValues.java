package io.tidemark.protocol.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A byte range that holds a sequence of encoded values. Immutable if its array is not modified. */
public abstract sealed class EncodedValues permits Row, Key {
  /** Null if {@link #loadArray} supplies it. */
  private final byte @Nullable [] array;

  private final int offset;
  private final int length;

  EncodedValues(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /** Creates values that are the whole result of {@link #loadArray}. */
  EncodedValues(int length) {
    this.array = null;
    this.offset = 0;
    this.length = length;
  }

  /** Returns the same array at every call, for values that were created without one. */
  byte[] loadArray() {
    throw new IllegalStateException("the values have an array");
  }

  /** Returns the backing array, which the caller must not modify. */
  public final byte[] getArray() {
    return array != null ? array : loadArray();
  }

  /** Returns the offset of the first encoded byte in {@link #getArray}. */
  public final int getOffset() {
    return offset;
  }

  /** Returns the number of encoded bytes. */
  public final int getLength() {
    return length;
  }

  /** Returns a copy of the encoded bytes. */
  public final byte[] toByteArray() {
    return Arrays.copyOfRange(getArray(), offset, offset + length);
  }

  /** Returns a cursor before the first value. */
  public final ValueReader openReader() {
    return new ValueReader(getArray(), offset, length);
  }

  /** Returns all values, with the Java types of {@link ValueReader#getObject}. */
  public final List<@Nullable Object> getValues() {
    List<@Nullable Object> values = new ArrayList<>();
    for (ValueReader reader = openReader(); reader.hasNext(); ) {
      reader.next();
      values.add(reader.getObject());
    }
    return values;
  }

  final boolean hasEqualBytes(EncodedValues other) {
    return Arrays.equals(
        getArray(),
        offset,
        offset + length,
        other.getArray(),
        other.offset,
        other.offset + other.length);
  }

  final int hashBytes() {
    return hashBytes(getArray(), offset, length);
  }

  /** FNV-1a: the usual multiplier 31 collides heavily on the varints of consecutive integers. */
  public static int hashBytes(byte[] array, int offset, int length) {
    int hash = 0x811C9DC5;
    for (int index = offset; index < offset + length; index++) {
      hash = (hash ^ (array[index] & 0xFF)) * 0x01000193;
    }
    return hash;
  }

  static String formatValue(@Nullable Object value) {
    return value instanceof byte[] bytes
        ? "0x" + HexFormat.of().formatHex(bytes)
        : String.valueOf(value);
  }
}
