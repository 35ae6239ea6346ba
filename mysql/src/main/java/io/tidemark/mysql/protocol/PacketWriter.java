package io.tidemark.mysql.protocol;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Writes MySQL protocol packets of any size through a fixed buffer. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // All buffers come from allocatePayload.
final class PacketWriter {
  /** A frame of this length is always followed by another frame of the same packet. */
  static final int MAX_FRAME_BYTES = 0xFF_FFFF;

  private static final int BUFFER_BYTES = 64 * 1024;

  private final OutputStream output;
  private final ByteBuffer frameHeader = allocatePayload(Integer.BYTES);
  private int sequenceId;
  private int packetRemainingBytes;
  private int frameRemainingBytes;
  private boolean hasNextFrame;

  PacketWriter(OutputStream output) {
    this.output = new BufferedOutputStream(output, BUFFER_BYTES);
  }

  /** Returns a buffer in the protocol's byte order. */
  static ByteBuffer allocatePayload(int capacityBytes) {
    return ByteBuffer.allocate(capacityBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  void setSequenceId(int nextSequenceId) {
    sequenceId = nextSequenceId;
  }

  /** Writes the bytes before the position of {@code payload} as one packet. */
  void writePacket(ByteBuffer payload) throws IOException {
    beginPacket(payload.position());
    writePayload(payload.array(), 0, payload.position());
  }

  /** Starts a packet whose {@code lengthBytes} bytes follow through {@link #writePayload}. */
  void beginPacket(int lengthBytes) throws IOException {
    if (packetRemainingBytes != 0) {
      throw new IllegalStateException("Previous packet lacks " + packetRemainingBytes + " bytes");
    }
    packetRemainingBytes = lengthBytes;
    beginFrame();
  }

  void writePayload(byte[] bytes, int offset, int length) throws IOException {
    if (length > packetRemainingBytes) {
      throw new IllegalStateException(
          "length " + length + " exceeds the packet's remaining " + packetRemainingBytes);
    }
    int writtenBytes = 0;
    while (writtenBytes < length) {
      int count = Math.min(length - writtenBytes, frameRemainingBytes);
      output.write(bytes, offset + writtenBytes, count);
      writtenBytes += count;
      packetRemainingBytes -= count;
      frameRemainingBytes -= count;
      if (frameRemainingBytes == 0 && hasNextFrame) {
        beginFrame();
      }
    }
  }

  /** Starts a frame whose {@code lengthBytes} bytes follow through {@link #writeFrameBytes}. */
  void writeFrameHeader(int lengthBytes) throws IOException {
    output.write(frameHeader.putInt(0, lengthBytes | (sequenceId++ << 24)).array());
  }

  void writeFrameBytes(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
  }

  void flush() throws IOException {
    output.flush();
  }

  private void beginFrame() throws IOException {
    frameRemainingBytes = Math.min(packetRemainingBytes, MAX_FRAME_BYTES);
    hasNextFrame = frameRemainingBytes == MAX_FRAME_BYTES;
    writeFrameHeader(frameRemainingBytes);
  }
}
