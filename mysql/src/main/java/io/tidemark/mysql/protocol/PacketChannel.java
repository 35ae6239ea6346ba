package io.tidemark.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;

/** Both directions of a MySQL connection, which share one sequence id. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // All buffers are on the heap.
final class PacketChannel {
  static final int OK_MARKER = 0;
  static final int EOF_MARKER = 0xFE;
  static final int ERROR_MARKER = 0xFF;

  private static final short AUTOCOMMIT_STATUS = 2;
  private static final int ERROR_HEADER_BYTES = 3;

  private final Socket socket;
  private final PacketReader reader;
  private final PacketWriter writer;

  PacketChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    reader = new PacketReader(socket.getInputStream());
    writer = new PacketWriter(socket.getOutputStream());
  }

  Socket getSocket() {
    return socket;
  }

  PacketWriter getWriter() {
    return writer;
  }

  /** Flushes what was written, and returns the next packet, which must fit one frame. */
  ByteBuffer readPacket(int maxBytes) throws IOException {
    writer.flush();
    ByteBuffer packet = reader.readPacket(maxBytes);
    writer.setSequenceId(reader.getSequenceId() + 1);
    return packet;
  }

  /** Returns the reader, for a packet of any size. */
  PacketReader getReader() {
    return reader;
  }

  /** Returns the received bytes after the last packet, for a switch to TLS. */
  InputStream takeBufferedBytes() {
    return reader.takeBufferedBytes();
  }

  /** Writes all of {@code packet}, whatever its position is. */
  void writePacket(ByteBuffer packet) throws IOException {
    writer.beginPacket(packet.limit());
    writer.writePayload(packet.array(), 0, packet.limit());
  }

  void writeOk() throws IOException {
    // Marker, affected row count, last insert id, status and warning count.
    writer.writePacket(
        PacketWriter.allocatePayload(7)
            .put(new byte[3])
            .putShort(AUTOCOMMIT_STATUS)
            .putShort((short) 0));
  }

  void writeEof() throws IOException {
    writer.writePacket(
        PacketWriter.allocatePayload(5)
            .put((byte) EOF_MARKER)
            .putShort((short) 0)
            .putShort(AUTOCOMMIT_STATUS));
  }

  /** Writes and flushes an error packet. */
  void writeError(int code, String sqlState, String message) throws IOException {
    byte[] text = ("#" + sqlState + message).getBytes(UTF_8);
    writer.writePacket(
        PacketWriter.allocatePayload(ERROR_HEADER_BYTES + text.length)
            .put((byte) ERROR_MARKER)
            .putShort((short) code)
            .put(text));
    writer.flush();
  }
}
