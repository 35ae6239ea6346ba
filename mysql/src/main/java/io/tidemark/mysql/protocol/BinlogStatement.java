package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.StreamEventReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;

/**
 * Executes events with MySQL's {@code BINLOG} statement in constant memory. It writes to the socket
 * of an idle connection, because the driver would hold several copies of each event. Not
 * thread-safe.
 */
final class BinlogStatement {
  /** COM_QUERY, an empty list of query attributes, and the start of the statement. */
  private static final byte[] PREFIX = "\3\0\1BINLOG '".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] SUFFIX = {'\''};
  private static final int OK_MARKER = 0;
  private static final int ERROR_CODE_AND_STATE_BYTES = 8;
  private static final int ROWS_FLAGS_OFFSET = 6;
  private static final byte STATEMENT_END_FLAG = 1;

  /** Smaller events share statements of about this size, which saves round trips. */
  private static final int BATCH_BYTES = 128 << 10;

  private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
  private final PacketReader reader;
  private final PacketWriter writer;

  BinlogStatement(Connection connection) throws SQLException, IOException {
    Socket socket = DumpClient.getSocket(connection);
    reader = new PacketReader(socket.getInputStream());
    writer = new PacketWriter(socket.getOutputStream());
  }

  /** Declares the format of the events that follow on this connection. */
  void executeFormatDescription() throws SQLException, IOException {
    byte[] body = FeedEventWriter.encodeFormatDescription();
    writeBase64Line(
        batch,
        FeedEventWriter.createHeader(EventType.FORMAT_DESCRIPTION),
        new ByteArrayInputStream(body),
        body.length);
    finishStatement(beginStatement(0));
  }

  /** Executes each rows event of {@code events} after the table maps of its statement. */
  void executeRows(StreamEventReader events) throws SQLException, IOException {
    ByteArrayOutputStream tableMaps = new ByteArrayOutputStream();
    boolean hasRows = false;
    for (EventStream event = events.openNextEvent();
        event != null;
        event = events.openNextEvent()) {
      if (event.getType() == EventType.TABLE_MAP) {
        if (hasRows) {
          tableMaps.reset();
          hasRows = false;
        }
        writeBase64Line(tableMaps, event.getHeader(), event.getBody(), event.getBodyLength());

      } else if (EventType.isRows(event.getType())) {
        hasRows = true;
        byte[] start = event.getBody().readNBytes(ROWS_FLAGS_OFFSET + 1);
        start[ROWS_FLAGS_OFFSET] |= STATEMENT_END_FLAG;
        InputStream body =
            new SequenceInputStream(new ByteArrayInputStream(start), event.getBody());
        tableMaps.writeTo(batch);
        addEvent(event.getHeader(), body, event.getBodyLength());
      }
    }
    if (batch.size() > 0) {
      finishStatement(beginStatement(0));
    }
  }

  private void addEvent(byte[] header, InputStream body, int bodyLength)
      throws SQLException, IOException {
    int lineLength = (getEventLength(bodyLength) + 2) / 3 * 4 + 1;
    if (batch.size() + lineLength < BATCH_BYTES) {
      writeBase64Line(batch, header, body, bodyLength);
    } else {
      OutputStream payload = beginStatement(lineLength);
      writeBase64Line(payload, header, body, bodyLength);
      finishStatement(payload);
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

  private void finishStatement(OutputStream payload) throws SQLException, IOException {
    payload.write(SUFFIX);
    writer.flush();
    reader.beginPacket();
    if (reader.read() != OK_MARKER) {
      reader.skipNBytes(ERROR_CODE_AND_STATE_BYTES);
      throw new SQLException(
          "BINLOG statement failed: " + new String(reader.readAllBytes(), StandardCharsets.UTF_8));
    }
    reader.transferTo(OutputStream.nullOutputStream());
  }

  private static void writeBase64Line(
      OutputStream target, byte[] header, InputStream body, int bodyLength) throws IOException {
    try (var event = new CheckedOutputStream(Base64.getEncoder().wrap(target), new CRC32())) {
      event.write(header, 0, BinlogEvent.LENGTH_OFFSET);
      writeInt(event, getEventLength(bodyLength));
      event.write(
          header, BinlogEvent.END_OFFSET_OFFSET, header.length - BinlogEvent.END_OFFSET_OFFSET);
      body.transferTo(event);
      writeInt(event, (int) event.getChecksum().getValue());
    }
    target.write('\n');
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
