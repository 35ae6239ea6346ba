package io.tidemark.mysql.protocol;

import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.BulkInputStream;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.RowEventListener;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.TransactionScanner;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads a MySQL server's binlog as a replica does, optionally as its semi-synchronous acknowledger.
 * Connector/J authenticates the connection, whose socket this class then takes over.
 *
 * <p>One thread reads. {@link #acknowledge} and {@link #close} may be called from any thread.
 */
public final class DumpClient implements AutoCloseable {
  private static final byte COM_BINLOG_DUMP_GTID = 0x1E;
  private static final short THROUGH_GTID_FLAG = 4;
  private static final int DUMP_COMMAND_FIXED_BYTES = 23;
  private static final int ATTACH_TIMEOUT_MS = 10_000;
  private static final int EVENT_MARKER = 0;
  private static final int ERROR_MARKER = 0xFF;
  private static final int SEMI_SYNC_MARKER = 0xEF;
  private static final int ERROR_CODE_AND_STATE_BYTES = 8;

  /** MySQL notices a closed dump connection only when it writes to it. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private final Connection connection;
  private final Socket socket;
  private final boolean isAcknowledger;
  private final PacketReader reader;
  private final PacketWriter writer;
  private final EventStream events = new EventStream(new EventBytes());
  private String fileName = "";
  private long offsetBytes;

  private DumpClient(Connection connection, boolean isAcknowledger)
      throws SQLException, IOException {
    this.connection = connection;
    this.isAcknowledger = isAcknowledger;
    socket = getSocket(connection);
    socket.setTcpNoDelay(true);
    reader = new PacketReader(socket.getInputStream());
    writer = new PacketWriter(socket.getOutputStream());
  }

  /** Returns the socket of {@code connection}, which has neither TLS nor compression. */
  static Socket getSocket(Connection connection) throws SQLException, IOException {
    NativeSession session = (NativeSession) connection.unwrap(JdbcConnection.class).getSession();
    return session.getProtocol().getSocketConnection().getMysqlSocket();
  }

  /**
   * Requests all transactions that are not in {@code excluded}. The client owns {@code connection}
   * from this call on, also if the call fails.
   *
   * @param serverId a non-zero id; MySQL ends an earlier dump connection with the same id
   * @param isAcknowledger whether to register as a semi-synchronous replica
   */
  public static DumpClient open(
      Connection connection, int serverId, GtidSet excluded, boolean isAcknowledger)
      throws SQLException, IOException {
    try {
      try (Statement statement = connection.createStatement()) {
        statement.execute(
            "SET @source_binlog_checksum = 'CRC32', @source_heartbeat_period = "
                + HEARTBEAT_INTERVAL.toNanos()
                + ", @rpl_semi_sync_replica = "
                + (isAcknowledger ? 1 : 0));
      }
      DumpClient client = new DumpClient(connection, isAcknowledger);
      client.requestDump(serverId, excluded);
      return client;
    } catch (SQLException | IOException | RuntimeException e) {
      connection.abort(Runnable::run);
      throw e;
    }
  }

  /**
   * Blocks until the server sends something. If it is a transaction, copies its events to {@code
   * target} and returns its metadata. Returns null for an event between transactions; an idle
   * server sends one each second.
   *
   * @throws io.tidemark.mysql.binlog.UnsupportedTransactionException see {@link TransactionScanner}
   */
  public @Nullable TransactionMetadata readTransaction(OutputStream target) throws IOException {
    return readTransaction(target, RowEventListener.NONE);
  }

  /** Like {@link #readTransaction(OutputStream)}, and passes row events to {@code listener}. */
  public @Nullable TransactionMetadata readTransaction(
      OutputStream target, RowEventListener listener) throws IOException {
    events.readHeader();
    if (!EventType.isGtid(events.getType())) {
      handleControlEvent(events.readEvent());
      return null;
    }
    // The header holds 32 bits of the offset, but a large transaction extends a file past 4 GiB.
    offsetBytes += (events.getStartOffset() - offsetBytes) & 0xFFFF_FFFFL;
    events.startCopy(target);
    TransactionMetadata info = TransactionScanner.scan(events, listener);
    events.stopCopy();
    offsetBytes += info.sizeBytes();
    return info;
  }

  /** Returns the end of the transaction that {@link #readTransaction} has just returned. */
  public BinlogOffset getOffset() {
    return new BinlogOffset(fileName, offsetBytes);
  }

  /** Returns whether bytes that followed the last event in the same socket read are pending. */
  public boolean hasBufferedBytes() {
    return reader.hasBufferedBytes();
  }

  /** Blocks until the next event starts to arrive. Returns false after {@code timeoutMs}. */
  public boolean awaitEvent(int timeoutMs) throws IOException {
    socket.setSoTimeout(timeoutMs);
    try {
      reader.fillBuffer();
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    } finally {
      socket.setSoTimeout(0);
    }
  }

  /** Releases every commit that ends at or before {@code offset}. */
  public void acknowledge(BinlogOffset offset) throws IOException {
    byte[] name = offset.fileName().getBytes(StandardCharsets.UTF_8);
    sendPacket(
        PacketWriter.allocatePayload(1 + Long.BYTES + name.length)
            .put((byte) SEMI_SYNC_MARKER)
            .putLong(offset.offsetBytes())
            .put(name));
  }

  /** Closes the socket, which ends a blocked read and makes every later acknowledgment fail. */
  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }

  private void requestDump(int serverId, GtidSet excluded) throws IOException {
    byte[] encoded = excluded.encode();
    sendPacket(
        PacketWriter.allocatePayload(DUMP_COMMAND_FIXED_BYTES + encoded.length)
            .put(COM_BINLOG_DUMP_GTID)
            .putShort(THROUGH_GTID_FLAG)
            .putInt(serverId)
            .putInt(0) // File name length.
            .putLong(BinlogEvent.FIRST_EVENT_OFFSET)
            .putInt(encoded.length)
            .put(encoded));
    // MySQL registers an acknowledger before it sends the first event, which names the file.
    socket.setSoTimeout(ATTACH_TIMEOUT_MS);
    events.readHeader();
    handleControlEvent(events.readEvent());
    socket.setSoTimeout(0);
  }

  private void sendPacket(ByteBuffer payload) throws IOException {
    synchronized (writer) {
      writer.setSequenceId(0);
      writer.writePacket(payload);
      writer.flush();
    }
  }

  private void handleControlEvent(BinlogEvent event) {
    switch (event.getType()) {
      case EventType.ROTATE -> {
        ByteBuffer body = event.getBody();
        offsetBytes = body.getLong();
        fileName = StandardCharsets.UTF_8.decode(body).toString();
      }
      case EventType.FORMAT_DESCRIPTION,
          EventType.PREVIOUS_GTIDS,
          EventType.STOP,
          EventType.HEARTBEAT,
          EventType.HEARTBEAT_V2 -> {}
      default ->
          throw new BinlogFormatException(
              "Unexpected " + event + " outside a GTID transaction in " + fileName);
    }
  }

  /** The concatenated events: each packet's payload without its markers. It never ends normally. */
  private final class EventBytes extends BulkInputStream {
    @Override
    protected int readBytes(byte[] target, int offset, int length) throws IOException {
      while (!reader.hasPayload()) {
        reader.beginPacket();
        readMarkers();
      }
      int count = reader.read(target, offset, length);
      // Consumes the empty frame after a payload of exactly 16 MiB - 1 bytes, which
      // hasBufferedBytes would otherwise mistake for the start of another event.
      reader.hasPayload();
      return count;
    }

    private void readMarkers() throws IOException {
      int marker = reader.read();
      if (marker == ERROR_MARKER) {
        reader.skipNBytes(ERROR_CODE_AND_STATE_BYTES);
        String message = new String(reader.readAllBytes(), StandardCharsets.UTF_8);
        throw new IOException("MySQL ended the binlog dump: " + message);
      }
      if (marker != EVENT_MARKER) {
        throw new IOException("MySQL ended the binlog dump with packet type " + marker);
      }
      // The second byte requests an acknowledgment. MySQL accepts one for any offset.
      if (isAcknowledger && (reader.read() != SEMI_SYNC_MARKER || reader.read() < 0)) {
        throw new ProtocolException("MySQL has not loaded the rpl_semi_sync_source plugin");
      }
    }
  }
}
