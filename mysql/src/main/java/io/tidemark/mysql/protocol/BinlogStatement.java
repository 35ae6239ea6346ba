package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes events with MySQL's {@code BINLOG} statement in constant memory. It writes to the socket
 * of an idle connection, because the driver would hold several copies of each event. Not
 * thread-safe.
 */
final class BinlogStatement implements BinlogEventSink {
  /** COM_QUERY, an empty list of query attributes, and the start of the statement. */
  private static final byte[] PREFIX = "\3\0\1BINLOG '".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] SUFFIX = {'\''};
  private static final int OK_MARKER = 0;
  private static final int ERROR_CODE_AND_STATE_BYTES = 8;

  /** Smaller events share statements of about this size, which saves round trips. */
  private static final int BATCH_BYTES = 128 << 10;

  private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
  private final PacketReader reader;
  private final PacketWriter writer;

  /** Encodes the current event, or is null if that event is ignored. */
  private @Nullable CheckedOutputStream event;

  /** The batch, or the packet of the statement that the current event ends. */
  private OutputStream target = batch;

  BinlogStatement(Connection connection) throws SQLException, IOException {
    Socket socket = DumpClient.getSocket(connection);
    reader = new PacketReader(socket.getInputStream());
    writer = new PacketWriter(socket.getOutputStream());
  }

  /** Declares the format of the events that follow on this connection. */
  void executeFormatDescription() throws IOException {
    writeEvent(
        FeedEventWriter.createHeader(EventType.FORMAT_DESCRIPTION),
        FeedEventWriter.encodeFormatDescription());
    executeBatch();
  }

  /** Executes the events that are still buffered. */
  void executeBatch() throws IOException {
    if (batch.size() > 0) {
      finishStatement(beginStatement(0));
    }
  }

  /** Each rows event must end its statement. Transaction control events are ignored. */
  @Override
  public void beginEvent(byte[] header, int bodyLength) throws IOException {
    int type = header[BinlogEvent.TYPE_OFFSET];
    if (!EventType.isRows(type)
        && type != EventType.TABLE_MAP
        && type != EventType.FORMAT_DESCRIPTION) {
      return;
    }
    int lineLength = (getEventLength(bodyLength) + 2) / 3 * 4 + 1;
    boolean endsBatch = EventType.isRows(type) && batch.size() + lineLength >= BATCH_BYTES;
    target = endsBatch ? beginStatement(lineLength) : batch;
    event = new CheckedOutputStream(Base64.getEncoder().wrap(target), new CRC32());
    event.write(header, 0, BinlogEvent.LENGTH_OFFSET);
    writeInt(event, getEventLength(bodyLength));
    event.write(
        header, BinlogEvent.END_OFFSET_OFFSET, header.length - BinlogEvent.END_OFFSET_OFFSET);
  }

  @Override
  public void writeBody(byte[] bytes, int offset, int length) throws IOException {
    if (event != null) {
      event.write(bytes, offset, length);
    }
  }

  @Override
  public void endEvent() throws IOException {
    if (event == null) {
      return;
    }
    writeInt(event, (int) event.getChecksum().getValue());
    event.close();
    event = null;
    target.write('\n');
    if (target instanceof PayloadStream) {
      finishStatement(target);
    }
  }

  /** Starts a statement with the batch. The caller adds {@code furtherBytes} of base64 lines. */
  private OutputStream beginStatement(int furtherBytes) throws IOException {
    writer.setSequenceId(0);
    writer.beginPacket(PREFIX.length + batch.size() + furtherBytes + SUFFIX.length);
    OutputStream payload = new PayloadStream();
    payload.write(PREFIX);
    batch.writeTo(payload);
    batch.reset();
    return payload;
  }

  private void finishStatement(OutputStream payload) throws IOException {
    payload.write(SUFFIX);
    writer.flush();
    reader.beginPacket();
    if (reader.read() != OK_MARKER) {
      reader.skipNBytes(ERROR_CODE_AND_STATE_BYTES);
      throw new RejectedEventException(
          "BINLOG statement failed: " + new String(reader.readAllBytes(), StandardCharsets.UTF_8));
    }
    reader.transferTo(OutputStream.nullOutputStream());
  }

  private static void writeInt(OutputStream target, int value) throws IOException {
    target.write(
        ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(value).array());
  }

  private static int getEventLength(int bodyLength) {
    return BinlogEvent.HEADER_BYTES + bodyLength + BinlogEvent.CHECKSUM_BYTES;
  }

  /** Appends to the current packet. Closing it has no effect. */
  private final class PayloadStream extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      writer.writePayload(bytes, offset, length);
    }
  }
}
