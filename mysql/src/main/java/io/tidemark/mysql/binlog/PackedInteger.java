package io.tidemark.mysql.binlog;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads MySQL's length-encoded integers. Stateless. */
public final class PackedInteger {
  private PackedInteger() {}

  /** Reads one integer at the position of {@code buffer}. */
  public static long read(ByteBuffer buffer) {
    int first = Byte.toUnsignedInt(buffer.get());
    int width = getWidth(first);
    return width == 0 ? first : readLittleEndian(buffer, width);
  }

  static long read(InputStream input) throws IOException {
    int first = input.read();
    int width = getWidth(first);
    byte[] bytes = input.readNBytes(width);
    if (first < 0 || bytes.length < width) {
      throw new EOFException("Length-encoded integer is truncated");
    }
    return width == 0 ? first : readLittleEndian(ByteBuffer.wrap(bytes), width);
  }

  static long readLittleEndian(ByteBuffer buffer, int width) {
    long value = 0;
    for (int index = 0; index < width; index++) {
      value |= Byte.toUnsignedLong(buffer.get()) << (index * Byte.SIZE);
    }
    return value;
  }

  /** Returns the number of bytes that follow the byte {@code first}. */
  private static int getWidth(int first) {
    return switch (first) {
      case 0xFC -> 2;
      case 0xFD -> 3;
      case 0xFE -> 8;
      case 0xFB, 0xFF ->
          throw new BinlogFormatException("Length-encoded integer starts with byte " + first);
      default -> 0;
    };
  }
}
