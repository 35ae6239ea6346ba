package io.tidemark.mysql.binlog;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32;

/**
 * A view of one binlog event in a byte array. The body is the bytes between the common header and
 * the checksum. Thread-safe as long as nobody modifies the array.
 */
public final class BinlogEvent {
  /** The length of the header that all events share. */
  public static final int HEADER_BYTES = 19;

  /** The length of the CRC-32 that ends each event outside a compressed payload. */
  public static final int CHECKSUM_BYTES = 4;

  /** The offset of a binlog file's first event, which follows the magic number. */
  public static final int FIRST_EVENT_OFFSET = 4;

  public static final int TYPE_OFFSET = 4;
  public static final int SERVER_ID_OFFSET = 5;
  public static final int LENGTH_OFFSET = 9;
  public static final int END_OFFSET_OFFSET = 13;
  public static final int FLAGS_OFFSET = 17;

  /** MySQL's {@code replica_max_allowed_packet} cannot exceed 1 GiB. */
  private static final int MAX_EVENT_BYTES = 1 << 30;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] array;
  private final int offset;
  private final int bodyLength;

  BinlogEvent(byte[] array, int offset, int bodyLength) {
    this.array = array;
    this.offset = offset;
    this.bodyLength = bodyLength;
  }

  /**
   * Returns a view of the checksummed event that starts at {@code offset}.
   *
   * @throws BinlogFormatException if the event ends after {@code limit} or its checksum is wrong
   */
  public static BinlogEvent wrap(byte[] array, int offset, int limit) {
    int available = limit - offset;
    int bodyLength = available < HEADER_BYTES ? 0 : readBodyLength(array, offset, CHECKSUM_BYTES);
    int checkedLength = HEADER_BYTES + bodyLength;
    if (checkedLength + CHECKSUM_BYTES > available) {
      throw new BinlogFormatException("Binlog event is truncated after " + available + " bytes");
    }
    CRC32 crc = new CRC32();
    crc.update(array, offset, checkedLength);
    verifyChecksum(readInt(array, offset + checkedLength), (int) crc.getValue());
    return new BinlogEvent(array, offset, bodyLength);
  }

  /** Returns the checksummed event of {@code header} and {@code body}, with its true length. */
  public static byte[] encodeEvent(byte[] header, ByteBuffer body) {
    byte[] bytes = new byte[HEADER_BYTES + body.remaining() + CHECKSUM_BYTES];
    ByteBuffer event = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    event.put(header).put(body).putInt(LENGTH_OFFSET, bytes.length);
    CRC32 crc = new CRC32();
    crc.update(bytes, 0, event.position());
    event.putInt((int) crc.getValue());
    return bytes;
  }

  /** Returns an {@link EventType} code. */
  public int getType() {
    return Byte.toUnsignedInt(array[offset + TYPE_OFFSET]);
  }

  /** Returns the low byte of the header's flags. */
  int getFlags() {
    return Byte.toUnsignedInt(array[offset + FLAGS_OFFSET]);
  }

  /** Returns a copy of the common header. */
  public byte[] copyHeader() {
    return Arrays.copyOfRange(array, offset, offset + HEADER_BYTES);
  }

  /** Returns when the event's statement started, in seconds since the epoch. */
  public long getStatementStartSeconds() {
    return Integer.toUnsignedLong(readInt(array, offset));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getArray() {
    return array;
  }

  /** Returns the index of the body's first byte in {@link #getArray()}. */
  public int getBodyOffset() {
    return offset + HEADER_BYTES;
  }

  /** Returns the body's length in bytes. */
  public int getBodyLength() {
    return bodyLength;
  }

  /** Returns a new little-endian buffer over the body, whose index 0 is the body's first byte. */
  public ByteBuffer getBody() {
    return ByteBuffer.wrap(array, getBodyOffset(), bodyLength)
        .slice()
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Applies {@code parser} to the body.
   *
   * @throws BinlogFormatException if {@code parser} reads past the body or rejects a value
   */
  public <T> T parseBody(Function<ByteBuffer, T> parser) {
    try {
      return parser.apply(getBody());
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new BinlogFormatException("Malformed " + this, e);
    }
  }

  @Override
  public String toString() {
    return "binlog event of type " + getType() + " with a body of " + bodyLength + " bytes";
  }

  static int readInt(byte[] array, int offset) {
    return (int) INT_VIEW.get(array, offset);
  }

  /** Reads and validates the length field of the header at {@code offset}. */
  static int readBodyLength(byte[] array, int offset, int checksumBytes) {
    int length = readInt(array, offset + LENGTH_OFFSET);
    int minimum = HEADER_BYTES + checksumBytes;
    if (length < minimum || length > MAX_EVENT_BYTES) {
      throw new BinlogFormatException(
          "Binlog event length %s is outside %d to %d"
              .formatted(Integer.toUnsignedString(length), minimum, MAX_EVENT_BYTES));
    }
    return length - minimum;
  }

  static void verifyChecksum(int stored, int computed) {
    if (stored != computed) {
      throw new BinlogFormatException(
          "Binlog event checksum mismatch: stored %08x, computed %08x".formatted(stored, computed));
    }
  }
}
