package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.BulkInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads MySQL protocol packets. As a stream, it yields the payload of the current packet, joined
 * across the 16 MiB frames into which the protocol splits it. Not thread-safe.
 */
final class PacketReader extends BulkInputStream {
  private static final int BUFFER_BYTES = 64 * 1024;

  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private int frameRemainingBytes;
  private boolean hasNextFrame;
  private int sequenceId;

  PacketReader(InputStream input) {
    this.input = input;
  }

  /** Blocks until the next packet starts. The current one must have been read completely. */
  void beginPacket() throws IOException {
    if (hasPayload()) {
      throw new ProtocolException("MySQL packet has " + frameRemainingBytes + " excess bytes");
    }
    readFrameHeader();
  }

  /** Returns the next packet's payload as a little-endian buffer. */
  ByteBuffer readPacket(int maxBytes) throws IOException {
    beginPacket();
    if (hasNextFrame || frameRemainingBytes > maxBytes) {
      throw new ProtocolException("MySQL packet exceeds the limit of " + maxBytes + " bytes");
    }
    return ByteBuffer.wrap(readNBytes(frameRemainingBytes)).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns whether the current packet has unread bytes. */
  boolean hasPayload() throws IOException {
    if (frameRemainingBytes == 0 && hasNextFrame) {
      readFrameHeader();
    }
    return frameRemainingBytes > 0;
  }

  /** Returns whether received bytes are unread, without a system call. */
  boolean hasBufferedBytes() {
    return position < limit;
  }

  /** Blocks until at least one byte is buffered. A socket timeout loses no data. */
  void fillBuffer() throws IOException {
    if (position == limit) {
      int count = input.read(buffer);
      if (count < 0) {
        throw new EOFException("The peer closed the MySQL connection");
      }
      position = 0;
      limit = count;
    }
  }

  /** Returns the unread bytes of the current frame. */
  int getFrameBytes() {
    return frameRemainingBytes;
  }

  /** Copies the packet that has just begun, whose length is unknown until its last frame. */
  void copyFramesTo(PacketWriter writer) throws IOException {
    while (true) {
      writer.writeFrameHeader(frameRemainingBytes);
      while (frameRemainingBytes > 0) {
        fillBuffer();
        int count = Math.min(frameRemainingBytes, limit - position);
        writer.writeFrameBytes(buffer, position, count);
        position += count;
        frameRemainingBytes -= count;
      }
      if (!hasNextFrame) {
        return;
      }
      readFrameHeader();
    }
  }

  /** Returns the received bytes that are unread, and forgets them. */
  InputStream takeBufferedBytes() {
    InputStream bytes = new ByteArrayInputStream(buffer, position, limit - position);
    position = limit;
    return bytes;
  }

  int getSequenceId() {
    return sequenceId;
  }

  @Override
  protected int readBytes(byte[] target, int offset, int length) throws IOException {
    if (!hasPayload()) {
      return -1;
    }
    fillBuffer();
    int count = Math.min(Math.min(length, frameRemainingBytes), limit - position);
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    frameRemainingBytes -= count;
    return count;
  }

  private void readFrameHeader() throws IOException {
    frameRemainingBytes = readHeaderByte() | (readHeaderByte() << 8) | (readHeaderByte() << 16);
    sequenceId = readHeaderByte();
    hasNextFrame = frameRemainingBytes == PacketWriter.MAX_FRAME_BYTES;
  }

  private int readHeaderByte() throws IOException {
    fillBuffer();
    return Byte.toUnsignedInt(buffer[position++]);
  }
}
