package io.tidemark.protocol.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * A reusable cursor over a range of untrusted bytes. A field that is truncated or out of range
 * throws {@link IllegalArgumentException}. Not thread-safe.
 */
public final class ByteReader {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NO_BYTES = {};

  private byte[] array = NO_BYTES;
  private int offset;
  private int endOffset;

  /** Moves to the start of a range of {@code newArray}, and returns this reader. */
  public ByteReader setRange(byte[] newArray, int newOffset, int length) {
    Objects.checkFromIndexSize(newOffset, length, newArray.length);
    array = newArray;
    offset = newOffset;
    endOffset = newOffset + length;
    return this;
  }

  /** Returns the array of the range. */
  public byte[] getArray() {
    return array;
  }

  /** Returns the array offset of the next byte. */
  public int getOffset() {
    return offset;
  }

  /** Returns the number of bytes that have not been read. */
  public int getRemainingBytes() {
    return endOffset - offset;
  }

  /** Skips {@code byteCount} bytes, and returns the array offset of the first. */
  public int skipBytes(int byteCount) {
    if (byteCount < 0 || byteCount > endOffset - offset) {
      throw new IllegalArgumentException(
          "field of " + byteCount + " bytes with " + (endOffset - offset) + " bytes remaining");
    }
    offset += byteCount;
    return offset - byteCount;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return array[skipBytes(1)] & 0xff;
  }

  /** Reads eight big-endian bytes. */
  public long readLong() {
    return (long) LONG.get(array, skipBytes(Long.BYTES));
  }

  /** Reads 64 bits in groups of seven, the lowest first. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int group = readByte();
      value |= (group & 0x7fL) << shift;
      if (group < 0x80) {
        return value;
      }
    }
    throw new IllegalArgumentException("varint is longer than 10 bytes");
  }

  /** Reads a varint in zigzag encoding. */
  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a varint from 0 to {@code maxValue}. */
  public int readBoundedVarint(int maxValue) {
    long value = readVarint();
    if (value < 0 || value > maxValue) {
      throw new IllegalArgumentException("value " + value + " is not from 0 to " + maxValue);
    }
    return (int) value;
  }

  /** Reads a varint that counts following bytes, or elements of at least one byte each. */
  public int readLength() {
    return readBoundedVarint(getRemainingBytes() - 1);
  }
}
