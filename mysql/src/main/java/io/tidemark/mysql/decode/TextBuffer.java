package io.tidemark.mysql.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A reusable buffer in which UTF-8 text is formatted without allocation. Not thread-safe. */
final class TextBuffer {
  private static final int INITIAL_CAPACITY_BYTES = 128;
  private static final int MAX_RETAINED_CAPACITY_BYTES = 1 << 20;

  private byte[] array = new byte[INITIAL_CAPACITY_BYTES];
  private int length;
  private boolean isMeasuring;
  private long discardedBytes;

  byte[] getArray() {
    return array;
  }

  int getLength() {
    return length;
  }

  void clear() {
    length = 0;
    if (array.length > MAX_RETAINED_CAPACITY_BYTES) {
      array = new byte[INITIAL_CAPACITY_BYTES];
    }
  }

  /** Returns the length of what {@code formatter} appends, without retaining the text. */
  long measureLength(Runnable formatter) {
    length = 0;
    discardedBytes = 0;
    isMeasuring = true;
    try {
      formatter.run();
    } finally {
      isMeasuring = false;
    }
    long byteCount = discardedBytes + length;
    length = 0;
    return byteCount;
  }

  /** Makes {@code formatter} write into {@code target}, a heap buffer of the measured length. */
  void formatInto(ByteBuffer target, Runnable formatter) {
    byte[] ownArray = array;
    array = target.array();
    length = target.arrayOffset() + target.position();
    try {
      formatter.run();
    } finally {
      array = ownArray;
      length = 0;
    }
  }

  void appendByte(int value) {
    ensureCapacity(1);
    array[length++] = (byte) value;
  }

  void appendBytes(byte[] source) {
    appendBytes(source, 0, source.length);
  }

  void appendBytes(byte[] source, int offset, int byteCount) {
    if (isMeasuring) {
      discardedBytes += byteCount;
      return;
    }
    ensureCapacity(byteCount);
    System.arraycopy(source, offset, array, length, byteCount);
    length += byteCount;
  }

  void appendString(String text) {
    appendBytes(text.getBytes(UTF_8));
  }

  /** Appends {@code value} with leading zeros as exactly {@code digitCount} digits. */
  void appendDigits(int value, int digitCount) {
    ensureCapacity(digitCount);
    int quotient = value;
    for (int index = length + digitCount - 1; index >= length; index--) {
      array[index] = (byte) ('0' + quotient % 10);
      quotient /= 10;
    }
    if (value < 0 || quotient != 0) {
      throw new IllegalArgumentException(value + " does not fit in " + digitCount + " digits");
    }
    length += digitCount;
  }

  /** Appends the non-negative {@code value} without leading zeros. */
  void appendInteger(int value) {
    int digitCount = 1;
    for (int quotient = value / 10; quotient != 0; quotient /= 10) {
      digitCount++;
    }
    appendDigits(value, digitCount);
  }

  private void ensureCapacity(int byteCount) {
    if (isMeasuring) {
      discardedBytes += length;
      length = 0;
    }
    if (byteCount > array.length - length) {
      int requiredBytes = Math.addExact(length, byteCount);
      array = Arrays.copyOf(array, Math.addExact(requiredBytes, requiredBytes / 4));
    }
  }
}
