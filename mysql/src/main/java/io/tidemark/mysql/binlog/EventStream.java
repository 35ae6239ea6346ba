package io.tidemark.mysql.binlog;

import static io.tidemark.mysql.binlog.BinlogEvent.CHECKSUM_BYTES;
import static io.tidemark.mysql.binlog.BinlogEvent.HEADER_BYTES;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into binlog events and verifies their checksums, in constant memory for
 * events of any size. For each event call {@link #readHeader()}, and then either {@link
 * #readEvent()}, or any reads of the body followed by {@link #finishEvent()}. Methods throw {@link
 * EOFException} if the stream ends inside an event. Not thread-safe.
 */
public final class EventStream implements Closeable {
  /** Covers the metadata of any event: a table has at most 4,096 columns. */
  public static final int MAX_PREFIX_BYTES = 16 * 1024;

  /** A length field is unverified until the checksum, so larger arrays wait for this much data. */
  private static final int MAX_UNCONFIRMED_BYTES = 1 << 20;

  /** Delivering a statement takes copies of it: the event, its text and their encoding. */
  private static final long HEAP_BYTES_PER_EVENT_BYTE = 6;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** MySQL sets this flag in an open file's format description without updating the checksum. */
  static final int BINLOG_IN_USE_FLAG = 1;

  private final InputStream input;
  private final int checksumBytes;
  private final CRC32 crc = new CRC32();
  private final byte[] header = new byte[HEADER_BYTES];
  private final byte[] trailer = new byte[CHECKSUM_BYTES];
  private final InputStream body = new BodyStream();
  private byte[] prefix = new byte[0];
  private @Nullable OutputStream copyTarget;
  private int bodyLength;
  private int remainingBytes;

  /** Reads checksummed events from {@code input}. */
  public EventStream(InputStream input) {
    this(input, CHECKSUM_BYTES);
  }

  EventStream(InputStream input, int checksumBytes) {
    this.input = input;
    this.checksumBytes = checksumBytes;
  }

  /** Reads the next event's header. Returns false if the stream ends before it. */
  public boolean readHeader() throws IOException {
    int count = input.readNBytes(header, 0, HEADER_BYTES);
    if (count == 0) {
      return false;
    }
    checkComplete(count, HEADER_BYTES);
    bodyLength = BinlogEvent.readBodyLength(header, 0, checksumBytes);
    remainingBytes = bodyLength;
    if (getType() == EventType.FORMAT_DESCRIPTION) {
      header[BinlogEvent.FLAGS_OFFSET] &= (byte) ~BINLOG_IN_USE_FLAG;
    }
    crc.reset();
    crc.update(header);
    copyBytes(header, 0, HEADER_BYTES);
    return true;
  }

  /** Writes the current header, and all bytes read until {@link #stopCopy}, to {@code target}. */
  public void startCopy(OutputStream target) throws IOException {
    copyTarget = target;
    copyBytes(header, 0, HEADER_BYTES);
  }

  /** Ends the copy that {@link #startCopy} began. */
  public void stopCopy() {
    copyTarget = null;
  }

  /** Returns the current event's {@link EventType} code. */
  public int getType() {
    return Byte.toUnsignedInt(header[BinlogEvent.TYPE_OFFSET]);
  }

  /** Returns the current event's header. The next {@link #readHeader()} overwrites it. */
  public byte[] getHeader() {
    return header;
  }

  /** Returns the low 32 bits of the current event's offset in its binlog file. */
  public long getStartOffset() {
    return Integer.toUnsignedLong(
        BinlogEvent.readInt(header, BinlogEvent.END_OFFSET_OFFSET)
            - BinlogEvent.readInt(header, BinlogEvent.LENGTH_OFFSET));
  }

  /** Returns the length of the current event's whole body. */
  public int getBodyLength() {
    return bodyLength;
  }

  /** Returns the length of the unread part of the current event's body. */
  public int getRemainingBytes() {
    return remainingBytes;
  }

  /** Returns a stream over the unread part of the current event's body. */
  public InputStream getBody() {
    return body;
  }

  /** Reads the current event into a new array and verifies its checksum. */
  public BinlogEvent readEvent() throws IOException {
    checkFitsInHeap();
    int firstLength = Math.min(bodyLength, MAX_UNCONFIRMED_BYTES);
    byte[] array = Arrays.copyOf(header, HEADER_BYTES + firstLength);
    checkComplete(body.readNBytes(array, HEADER_BYTES, firstLength), firstLength);
    if (remainingBytes > 0) {
      int secondLength = remainingBytes;
      array = Arrays.copyOf(array, HEADER_BYTES + bodyLength);
      checkComplete(body.readNBytes(array, HEADER_BYTES + firstLength, secondLength), secondLength);
    }
    finishEvent();
    return new BinlogEvent(array, 0, bodyLength);
  }

  /**
   * Reads the first 16 KiB of the body. The result is unverified until {@link #finishEvent()} and
   * valid until the next call.
   */
  BinlogEvent readPrefix() throws IOException {
    int length = Math.min(bodyLength, MAX_PREFIX_BYTES);
    if (prefix.length < HEADER_BYTES + length) {
      prefix = new byte[HEADER_BYTES + Math.min(2 * length, MAX_PREFIX_BYTES)];
    }
    System.arraycopy(header, 0, prefix, 0, HEADER_BYTES);
    checkComplete(body.readNBytes(prefix, HEADER_BYTES, length), length);
    return new BinlogEvent(prefix, 0, length);
  }

  /**
   * Discards the unread part of the body and verifies the event's CRC-32.
   *
   * @throws BinlogFormatException if it differs from the stored checksum
   */
  public void finishEvent() throws IOException {
    body.skipNBytes(remainingBytes);
    int computed = (int) crc.getValue();
    if (checksumBytes > 0) {
      checkComplete(input.readNBytes(trailer, 0, CHECKSUM_BYTES), CHECKSUM_BYTES);
      BinlogEvent.verifyChecksum(BinlogEvent.readInt(trailer, 0), computed);
      copyBytes(trailer, 0, CHECKSUM_BYTES);
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void checkFitsInHeap() {
    long requiredBytes = HEAP_BYTES_PER_EVENT_BYTE * bodyLength;
    if (requiredBytes > MAX_HEAP_BYTES) {
      throw new BinlogFormatException(
          "A binlog event of %d bytes needs a larger heap; restart with at least -Xmx%dm"
              .formatted(bodyLength, (requiredBytes >> 20) + 1));
    }
  }

  private void copyBytes(byte[] bytes, int offset, int length) throws IOException {
    if (copyTarget != null) {
      copyTarget.write(bytes, offset, length);
    }
  }

  private static void checkComplete(int count, int expected) throws EOFException {
    if (count < expected) {
      throw new EOFException("Binlog event lacks at least " + (expected - count) + " bytes");
    }
  }

  /** Ends with the current body and adds all bytes to the checksum. Closing it has no effect. */
  private final class BodyStream extends BulkInputStream {
    @Override
    protected int readBytes(byte[] target, int offset, int length) throws IOException {
      if (remainingBytes == 0) {
        return -1;
      }
      int count = input.read(target, offset, Math.min(length, remainingBytes));
      if (count < 0) {
        checkComplete(0, remainingBytes);
      }
      crc.update(target, offset, count);
      copyBytes(target, offset, count);
      remainingBytes -= count;
      return count;
    }
  }
}
