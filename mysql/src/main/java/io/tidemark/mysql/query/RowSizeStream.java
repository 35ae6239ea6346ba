package io.tidemark.mysql.query;

import io.tidemark.mysql.binlog.BulkInputStream;
import io.tidemark.protocol.TidemarkException;
import java.io.IOException;
import java.io.InputStream;

/**
 * Passes on a server's text protocol messages, and reports each one's size as early as its bytes
 * show it. A message of several packets is a row, whose values start with their lengths. Not
 * thread-safe.
 */
public final class RowSizeStream extends BulkInputStream {
  static final int MAX_PACKET_BYTES = 0xFFFFFF;
  private static final int HEADER_BYTES = 4;
  private static final int NULL_MARKER = 0xFB;

  /** Receives a growing lower bound of the current message's size. */
  public interface Listener {
    /** Throws {@link TidemarkException} to refuse the message, which closes the stream. */
    void handleSize(long byteCount);
  }

  private final InputStream input;
  private final Listener listener;

  private int headerByteCount;
  private int header;
  private int remainingPacketBytes;
  private boolean hasNextPacket;
  private boolean isMultiPacket;

  private long messageOffset;
  private long reportedBytes;
  private long nextLengthOffset;
  private int lengthFieldBytes;
  private int lengthFieldIndex;
  private long valueLength;

  /** Wraps {@code input}, which must be at the start of a message. */
  public RowSizeStream(InputStream input, Listener listener) {
    this.input = input;
    this.listener = listener;
  }

  @Override
  protected int readBytes(byte[] target, int offset, int length) throws IOException {
    int byteCount = input.read(target, offset, length);
    try {
      inspectBytes(target, offset, offset + byteCount);
    } catch (TidemarkException e) {
      close(); // The driver would otherwise read the rest of the result when it closes it.
      throw new IOException(e);
    }
    return byteCount;
  }

  @Override
  public int available() throws IOException {
    return input.available();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void inspectBytes(byte[] bytes, int offset, int limit) {
    for (int index = offset; index < limit; ) {
      if (remainingPacketBytes == 0) {
        addHeaderByte(bytes[index++]);
        continue;
      }
      int byteCount = Math.min(remainingPacketBytes, limit - index);
      if (isMultiPacket && messageOffset >= nextLengthOffset) {
        addLengthByte(Byte.toUnsignedInt(bytes[index]));
        byteCount = 1;
      } else if (isMultiPacket) {
        byteCount = (int) Math.min(byteCount, nextLengthOffset - messageOffset);
      }
      remainingPacketBytes -= byteCount;
      messageOffset += byteCount;
      index += byteCount;
    }
  }

  private void addHeaderByte(byte value) {
    header = (header >>> Byte.SIZE) | (value << (Integer.SIZE - Byte.SIZE));
    if (++headerByteCount < HEADER_BYTES) {
      return;
    }
    headerByteCount = 0;
    remainingPacketBytes = header & MAX_PACKET_BYTES;
    if (!hasNextPacket) {
      isMultiPacket = remainingPacketBytes == MAX_PACKET_BYTES;
      messageOffset = 0;
      reportedBytes = 0;
      nextLengthOffset = 0;
    }
    hasNextPacket = remainingPacketBytes == MAX_PACKET_BYTES;
    reportSize(messageOffset + remainingPacketBytes);
  }

  /** A length is one byte, or a marker and 2, 3 or 8 little-endian bytes. */
  private void addLengthByte(int value) {
    if (messageOffset == nextLengthOffset) {
      valueLength = value < NULL_MARKER ? value : 0;
      lengthFieldIndex = 0;
      lengthFieldBytes =
          switch (value) {
            case 0xFC -> 2;
            case 0xFD -> 3;
            case 0xFE -> Long.BYTES;
            default -> 0;
          };
    } else {
      valueLength |= (long) value << (Byte.SIZE * lengthFieldIndex++);
    }
    if (lengthFieldIndex == lengthFieldBytes) {
      nextLengthOffset = messageOffset + 1 + valueLength;
      reportSize(nextLengthOffset);
    }
  }

  private void reportSize(long byteCount) {
    if (byteCount > reportedBytes) {
      listener.handleSize(byteCount);
      reportedBytes = byteCount;
    }
  }
}
