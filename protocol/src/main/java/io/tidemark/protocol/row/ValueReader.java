package io.tidemark.protocol.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over encoded values. {@link #next} moves to a value, the {@code get} methods convert the
 * current value, and the {@code read} methods do both. Malformed bytes and impossible conversions
 * throw {@link IllegalArgumentException}. Not thread-safe.
 */
public final class ValueReader {
  private final byte[] array;
  private final int limit;
  private int position;
  private int valueOffset;
  private int payloadOffset;
  private long bits;
  private ValueKind kind = ValueKind.NULL;

  /** Creates a cursor before the first value of {@code array}. */
  public ValueReader(byte[] array) {
    this(array, 0, array.length);
  }

  /** Creates a cursor before the first value in a range of {@code array}. */
  public ValueReader(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Returns whether another value follows. */
  public boolean hasNext() {
    return position < limit;
  }

  /** Moves to the next value and returns its kind. */
  public ValueKind next() {
    valueOffset = position;
    kind = ValueKind.fromTag(readByte());
    switch (kind) {
      case NULL -> {}
      case INTEGER -> {
        long zigzag = readVarint();
        bits = (zigzag >>> 1) ^ -(zigzag & 1);
      }
      case FLOAT -> bits = readFixed(Float.BYTES);
      case LARGE_UNSIGNED, DOUBLE -> bits = readFixed(Long.BYTES);
      case DECIMAL, TEXT, BYTES -> {
        long byteCount = readVarint();
        if (byteCount < 0 || byteCount > limit - position) {
          throw new IllegalArgumentException("value of " + byteCount + " bytes is truncated");
        }
        payloadOffset = position;
        position += (int) byteCount;
      }
    }
    return kind;
  }

  /** Returns the kind of the current value. */
  public ValueKind getKind() {
    return kind;
  }

  /** Returns the current value, which must be an integer within the range of {@code long}. */
  public long getLong() {
    checkConversion(kind == ValueKind.INTEGER, "long");
    return bits;
  }

  /** Returns the current value, which must be an integer within the range of {@code int}. */
  public int getInt() {
    checkConversion(kind == ValueKind.INTEGER && bits == (int) bits, "int");
    return (int) bits;
  }

  /** Returns the nearest {@code double} to the current value, which must be a number. */
  public double getDouble() {
    return switch (kind) {
      case FLOAT -> Float.intBitsToFloat((int) bits);
      case DOUBLE -> Double.longBitsToDouble(bits);
      default -> getBigDecimal().doubleValue();
    };
  }

  /** Returns the current value, which must be a number. */
  public BigDecimal getBigDecimal() {
    checkConversion(
        kind != ValueKind.NULL && kind != ValueKind.TEXT && kind != ValueKind.BYTES, "a number");
    return kind == ValueKind.INTEGER ? BigDecimal.valueOf(bits) : new BigDecimal(getString());
  }

  /** Returns the current value, which must be text or a number, as text. */
  public String getString() {
    if (kind == ValueKind.TEXT || kind == ValueKind.DECIMAL) {
      return new String(array, payloadOffset, getPayloadLength(), UTF_8);
    }
    checkConversion(kind != ValueKind.NULL && kind != ValueKind.BYTES, "String");
    return String.valueOf(getObject());
  }

  /** Returns a copy of the current binary string, or the UTF-8 bytes of the current text. */
  public byte[] getBytes() {
    checkConversion(kind == ValueKind.BYTES || kind == ValueKind.TEXT, "byte[]");
    return Arrays.copyOfRange(array, payloadOffset, position);
  }

  /** Returns null, a Long, BigInteger, Float, Double, BigDecimal, String or byte[]. */
  public @Nullable Object getObject() {
    return switch (kind) {
      case NULL -> null;
      case INTEGER -> Long.valueOf(bits);
      case LARGE_UNSIGNED -> BigInteger.valueOf(bits & Long.MAX_VALUE).setBit(Long.SIZE - 1);
      case FLOAT -> Float.valueOf((float) getDouble());
      case DOUBLE -> Double.valueOf(getDouble());
      case DECIMAL -> getBigDecimal();
      case TEXT -> getString();
      case BYTES -> getBytes();
    };
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getArray() {
    return array;
  }

  /** Returns the array offset of the current DECIMAL, TEXT or BYTES payload. */
  public int getPayloadOffset() {
    return payloadOffset;
  }

  /** Returns the byte count of the current DECIMAL, TEXT or BYTES payload. */
  public int getPayloadLength() {
    return position - payloadOffset;
  }

  int getValueOffset() {
    return valueOffset;
  }

  int getValueEndOffset() {
    return position;
  }

  /** Appends the current value to {@code writer}. */
  public void copyValue(RowWriter writer) {
    writer.writeEncoded(array, valueOffset, position - valueOffset);
  }

  /** Reads the next value as an {@code int}. */
  public int readInt() {
    next();
    return getInt();
  }

  /** Reads a version, and throws {@link IllegalArgumentException} if it is not the expected one. */
  public void checkFormatVersion(String formatName, int expectedVersion) {
    int version = readInt();
    if (version != expectedVersion) {
      throw new IllegalArgumentException(
          "unsupported " + formatName + " format version " + version);
    }
  }

  /** Reads the next value as a {@code boolean}. */
  public boolean readBoolean() {
    return readInt() != 0;
  }

  /** Reads the next value as text. */
  public String readString() {
    next();
    return getString();
  }

  /** Reads the next value as a binary string. */
  public byte[] readBytes() {
    next();
    return getBytes();
  }

  private void checkConversion(boolean isPossible, String targetType) {
    if (!isPossible) {
      throw new IllegalArgumentException(kind + " value cannot be converted to " + targetType);
    }
  }

  private byte readByte() {
    if (position >= limit) {
      throw new IllegalArgumentException("encoded values are truncated");
    }
    return array[position++];
  }

  private long readFixed(int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value << Byte.SIZE) | (readByte() & 0xFF);
    }
    return value;
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte group = readByte();
      value |= (group & 0x7FL) << shift;
      if (group >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("varint is longer than 10 bytes");
  }
}
