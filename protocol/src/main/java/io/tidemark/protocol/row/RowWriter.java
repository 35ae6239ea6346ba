package io.tidemark.protocol.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.temporal.Temporal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values in the canonical form of {@link ValueKind}. Reusable through {@link #reset}. Not
 * thread-safe.
 */
public final class RowWriter {
  private static final int INITIAL_CAPACITY_BYTES = 32;
  private static final int MAX_RETAINED_CAPACITY_BYTES = 1 << 20;
  private static final int MAX_HEADER_BYTES = 11;
  private static final int MAX_DECIMAL_DIGITS = 65;

  private byte[] buffer;
  private int length;

  /** Creates an empty writer. */
  public RowWriter() {
    this(INITIAL_CAPACITY_BYTES);
  }

  /** Creates an empty writer with room for {@code capacityBytes}. */
  public RowWriter(int capacityBytes) {
    buffer = new byte[capacityBytes];
  }

  /** Discards the written values. */
  public void reset() {
    length = 0;
    if (buffer.length > MAX_RETAINED_CAPACITY_BYTES) {
      buffer = new byte[INITIAL_CAPACITY_BYTES];
    }
  }

  /** Appends SQL NULL. */
  public void writeNull() {
    writeTag(ValueKind.NULL);
  }

  /** Appends a signed integer. */
  public void writeLong(long value) {
    writeTag(ValueKind.INTEGER);
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Appends {@code bits} as an unsigned 64-bit integer. */
  public void writeUnsignedLong(long bits) {
    if (bits >= 0) {
      writeLong(bits);
    } else {
      writeFixed(ValueKind.LARGE_UNSIGNED, bits, Long.BYTES);
    }
  }

  /** Appends the integer 1 or 0. */
  public void writeBoolean(boolean value) {
    writeLong(value ? 1 : 0);
  }

  /** Appends a FLOAT. */
  public void writeFloat(float value) {
    writeFixed(ValueKind.FLOAT, Float.floatToIntBits(value), Float.BYTES);
  }

  /** Appends a DOUBLE. */
  public void writeDouble(double value) {
    writeFixed(ValueKind.DOUBLE, Double.doubleToLongBits(value), Double.BYTES);
  }

  /**
   * Appends a DECIMAL with the scale of {@code value}.
   *
   * @throws IllegalArgumentException if {@code value} has more than 65 integer or fractional digits
   */
  public void writeDecimal(BigDecimal value) {
    checkDecimalRange(value);
    byte[] text = value.toPlainString().getBytes(UTF_8);
    writeDecimalText(text, 0, text.length);
  }

  static void checkDecimalRange(BigDecimal value) {
    if (value.scale() > MAX_DECIMAL_DIGITS
        || (long) value.precision() - value.scale() > MAX_DECIMAL_DIGITS) {
      throw new IllegalArgumentException(
          "number has more than " + MAX_DECIMAL_DIGITS + " integer or fractional digits");
    }
  }

  /** Appends a DECIMAL from ASCII text in the form of {@link BigDecimal#toPlainString}. */
  public void writeDecimalText(byte[] source, int offset, int byteCount) {
    writeVariable(ValueKind.DECIMAL, source, offset, byteCount);
  }

  /** Appends text. */
  public void writeString(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    writeUtf8(utf8, 0, utf8.length);
  }

  /** Appends text that is already valid UTF-8. */
  public void writeUtf8(byte[] source, int offset, int byteCount) {
    writeVariable(ValueKind.TEXT, source, offset, byteCount);
  }

  /**
   * Appends text of {@code byteCount} bytes, which the caller puts into the returned buffer before
   * it uses this writer again.
   */
  public ByteBuffer reserveUtf8(int byteCount) {
    writeTag(ValueKind.TEXT);
    writeVarint(byteCount);
    ensureCapacity(byteCount);
    ByteBuffer target = ByteBuffer.wrap(buffer, length, byteCount);
    length = target.limit();
    return target;
  }

  /** Returns whether a value of {@code byteCount} bytes fits without a larger buffer. */
  public boolean hasCapacity(long byteCount) {
    return MAX_HEADER_BYTES + byteCount <= buffer.length - length;
  }

  /** Appends a binary string. */
  public void writeBytes(byte[] value) {
    writeBytes(value, 0, value.length);
  }

  /** Appends a range of {@code source} as a binary string. */
  public void writeBytes(byte[] source, int offset, int byteCount) {
    writeVariable(ValueKind.BYTES, source, offset, byteCount);
  }

  /**
   * Appends null, a boxed number, Boolean, BigInteger, BigDecimal, CharSequence, byte[], LocalDate,
   * LocalTime, LocalDateTime or Instant.
   *
   * @throws IllegalArgumentException if {@code value} has another type or is out of MySQL's range
   */
  public void writeObject(@Nullable Object value) {
    if (value == null) {
      writeNull();
    } else if (value instanceof Number number) {
      writeNumber(number);
    } else if (value instanceof CharSequence text) {
      writeString(text.toString());
    } else if (value instanceof byte[] bytes) {
      writeBytes(bytes);
    } else if (value instanceof Boolean flag) {
      writeBoolean(flag);
    } else if (value instanceof Temporal temporal) {
      writeString(TemporalText.formatTemporal(temporal));
    } else {
      throw createUnsupportedTypeException(value);
    }
  }

  private void writeNumber(Number value) {
    if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      writeLong(value.longValue());
    } else if (value instanceof Double) {
      writeDouble(value.doubleValue());
    } else if (value instanceof Float) {
      writeFloat(value.floatValue());
    } else if (value instanceof BigDecimal decimal) {
      writeDecimal(decimal);
    } else if (value instanceof BigInteger integer) {
      writeBigInteger(integer);
    } else {
      throw createUnsupportedTypeException(value);
    }
  }

  private void writeBigInteger(BigInteger value) {
    if (value.bitLength() < Long.SIZE) {
      writeLong(value.longValue());
    } else if (value.signum() > 0 && value.bitLength() == Long.SIZE) {
      writeUnsignedLong(value.longValue());
    } else {
      writeDecimal(new BigDecimal(value));
    }
  }

  static IllegalArgumentException createUnsupportedTypeException(Object value) {
    return new IllegalArgumentException("unsupported value type " + value.getClass().getName());
  }

  /** Appends values that are already encoded. */
  public void writeEncoded(byte[] source, int offset, int byteCount) {
    ensureCapacity(byteCount);
    System.arraycopy(source, offset, buffer, length, byteCount);
    length += byteCount;
  }

  /** Returns the number of bytes written. */
  public int getLength() {
    return length;
  }

  /** Returns a copy of the written bytes. */
  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  /** Returns the written values as a row, which needs one value for each column. */
  public Row toRow(TableSchema schema) {
    // A large buffer is shared, not copied: later writes only append, and reset() replaces it.
    return length > MAX_RETAINED_CAPACITY_BYTES
        ? Row.wrap(schema, buffer, 0, length)
        : Row.wrap(schema, toByteArray());
  }

  /** Returns a copy of the written values as a key. */
  public Key toKey() {
    return Key.wrap(toByteArray());
  }

  private void writeVariable(ValueKind kind, byte[] source, int offset, int byteCount) {
    writeTag(kind);
    writeVarint(byteCount);
    writeEncoded(source, offset, byteCount);
  }

  private void writeFixed(ValueKind kind, long bits, int byteCount) {
    writeTag(kind);
    for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      buffer[length++] = (byte) (bits >>> shift);
    }
  }

  /** Also reserves room for the varint or fixed-size payload that follows the tag. */
  private void writeTag(ValueKind kind) {
    ensureCapacity(MAX_HEADER_BYTES);
    buffer[length++] = kind.tag;
  }

  void writeVarint(long value) {
    ensureCapacity(MAX_HEADER_BYTES - 1);
    long remainingBits = value;
    while ((remainingBits & ~0x7FL) != 0) {
      buffer[length++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    buffer[length++] = (byte) remainingBits;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - length) {
      int requiredBytes = Math.addExact(length, byteCount);
      // Doubling a buffer that holds one large value would waste as much heap as the value takes.
      int spareBytes =
          requiredBytes < MAX_RETAINED_CAPACITY_BYTES ? requiredBytes : requiredBytes / 16;
      buffer = Arrays.copyOf(buffer, Math.addExact(requiredBytes, spareBytes));
    }
  }
}
