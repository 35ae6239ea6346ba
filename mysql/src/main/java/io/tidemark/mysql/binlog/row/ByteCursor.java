package io.tidemark.mysql.binlog.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.PackedInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads integers of 1 to 8 bytes in both byte orders from an array range. Reading past the range
 * throws {@link IllegalArgumentException}. Not thread-safe.
 */
public final class ByteCursor {
  private final byte[] array;
  private final int limit;
  private int position;

  public ByteCursor(byte[] array, int offset, int length) {
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Creates a cursor over the body of {@code event}. */
  public ByteCursor(BinlogEvent event) {
    this(event.getArray(), event.getBodyOffset(), event.getBodyLength());
  }

  public byte[] getArray() {
    return array;
  }

  /** Returns the array index of the next byte. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Advances by {@code byteCount} and returns the array index of the first skipped byte. */
  public int skipBytes(long byteCount) {
    checkFieldLength(byteCount, getRemaining());
    int offset = position;
    position += (int) byteCount;
    return offset;
  }

  public static void checkFieldLength(long byteCount, long remainingBytes) {
    if (byteCount < 0 || byteCount > remainingBytes) {
      throw new IllegalArgumentException(
          "a field of " + byteCount + " bytes exceeds the remaining " + remainingBytes);
    }
  }

  public int readByte() {
    return array[skipBytes(1)] & 0xFF;
  }

  public long readLittleEndian(int byteCount) {
    int offset = skipBytes(byteCount);
    long value = 0;
    for (int index = byteCount - 1; index >= 0; index--) {
      value = (value << Byte.SIZE) | (array[offset + index] & 0xFF);
    }
    return value;
  }

  public long readSignedLittleEndian(int byteCount) {
    int unusedBitCount = Long.SIZE - byteCount * Byte.SIZE;
    return (readLittleEndian(byteCount) << unusedBitCount) >> unusedBitCount;
  }

  public long readBigEndian(int byteCount) {
    int offset = skipBytes(byteCount);
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value << Byte.SIZE) | (array[offset + index] & 0xFF);
    }
    return value;
  }

  /** Reads a length-encoded integer from 0 to {@link Integer#MAX_VALUE}. */
  public int readPackedInteger() {
    ByteBuffer buffer = ByteBuffer.wrap(array, position, getRemaining());
    long value;
    try {
      value = PackedInteger.read(buffer);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("a length-encoded integer is truncated", e);
    }
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("length-encoded integer " + value + " is out of range");
    }
    position = buffer.position();
    return (int) value;
  }

  /** Returns a cursor over the next {@code byteCount} bytes, and advances past them. */
  public ByteCursor readSlice(long byteCount) {
    return new ByteCursor(array, skipBytes(byteCount), (int) byteCount);
  }

  /** Reads a length-encoded integer and that many bytes. */
  public ByteCursor readPackedSlice() {
    return readSlice(readPackedInteger());
  }

  /** Returns an independent cursor that starts {@code offset} bytes after this one. */
  public ByteCursor sliceFrom(long offset) {
    ByteCursor slice = new ByteCursor(array, position, getRemaining());
    slice.skipBytes(offset);
    return slice;
  }

  /** Returns a copy of the remaining bytes. */
  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, position, limit);
  }

  /** Returns the remaining bytes as UTF-8 text. */
  public String decodeUtf8() {
    return new String(array, position, getRemaining(), UTF_8);
  }

  /** Skips a bitmap of {@code bitCount} bits and returns its array index. */
  public int skipBitmap(int bitCount) {
    return skipBytes((bitCount + 7L) / Byte.SIZE);
  }

  /** Tests a bit of the bitmap at {@code bitmapOffset}, least significant bit first. */
  public boolean isBitSet(int bitmapOffset, int bitIndex) {
    return (array[bitmapOffset + (bitIndex >>> 3)] & (1 << (bitIndex & 7))) != 0;
  }
}
