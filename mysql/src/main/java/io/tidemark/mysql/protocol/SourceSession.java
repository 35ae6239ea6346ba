package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.StreamEventReader;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Acts as the replication source of an unmodified MySQL replica on one accepted connection. Not
 * thread-safe.
 */
public final class SourceSession implements AutoCloseable {
  /**
   * The server id of the events sent, 4294967294 when unsigned. No MySQL server may have it,
   * because a server silently skips events with its own id.
   */
  public static final int SERVER_ID = 0xFFFF_FFFE;

  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  /** The zeros before the statement of a query event without a database or status variables. */
  private static final int QUERY_PREFIX_BYTES = 14;

  private final Socket socket;
  private final PacketWriter packets;
  private final FeedEventWriter writer;
  private final GtidSet replicaGtidSet;
  private final DependencyMapper dependencies = new DependencyMapper();
  private @Nullable String defaultTimeZone;

  private SourceSession(Socket socket, PacketWriter packets, GtidSet replicaGtidSet) {
    this.socket = socket;
    this.packets = packets;
    this.writer = new FeedEventWriter(packets);
    this.replicaGtidSet = replicaGtidSet;
  }

  /**
   * Authenticates the replica on {@code socket} and returns once it has requested the binlog with
   * {@code SOURCE_AUTO_POSITION=1}. Closes {@code socket} on failure.
   *
   * @throws IOException if the client is not such a replica or does not know the credentials
   */
  public static SourceSession accept(Socket socket, String user, String password)
      throws IOException {
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      PacketWriter packets = new PacketWriter(socket.getOutputStream());
      PacketReader reader = new PacketReader(socket.getInputStream());
      return new SourceSession(
          socket, packets, new ReplicaHandshake(reader, packets).run(user, password));
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Returns the transactions that the replica had applied or received when it connected. */
  public GtidSet getReplicaGtidSet() {
    return replicaGtidSet;
  }

  /**
   * Sets the time zone of transactions that log none. The applier recomputes generated columns and
   * checks constraints, and would otherwise use the zone of another writer's earlier transaction.
   */
  public void setDefaultTimeZone(String timeZone) {
    defaultTimeZone = timeZone;
  }

  /**
   * Sends the transaction whose events are in {@code input}, uncompressed and in constant memory.
   * Its last bytes stay buffered until {@link #flush()}.
   *
   * @param position the transaction's log position, higher than in any earlier call
   */
  public void sendTransaction(long position, InputStream input) throws IOException {
    sendGtidEvent(position, input);
    try (StreamEventReader events = new StreamEventReader(input)) {
      String timeZone = defaultTimeZone;
      for (EventStream event = events.openNextEvent();
          event != null;
          event = events.openNextEvent()) {
        if (event.getType() == EventType.QUERY) {
          writer.writeEvent(
              event.getHeader(), QueryEvent.rewriteBody(events.readOpenEvent(), timeZone, null));
          timeZone = null; // A SAVEPOINT keeps the zone of its BEGIN.
        } else {
          sendEvent(event);
        }
      }
    }
  }

  /** Like {@link #sendTransaction}, but the events have {@code serverId}. */
  public void sendTransactionFrom(int serverId, long position, InputStream input)
      throws IOException {
    writer.rotateIfNeeded();
    writer.setServerId(serverId);
    sendTransaction(position, input);
    writer.setServerId(SERVER_ID);
  }

  /** Sends a transaction without changes under the GTID of the one in {@code input}. */
  public void sendEmptyInstead(long position, InputStream input) throws IOException {
    byte[] header = sendGtidEvent(position, input).getHeader();
    sendQuery(header, "BEGIN");
    sendQuery(header, "COMMIT");
  }

  /** Sends the row changes in {@code rows} under the GTID of the transaction in {@code input}. */
  public void sendRowsInstead(long position, InputStream input, StreamEventReader rows)
      throws IOException {
    // The primary computed no dependencies for these rows at this position.
    dependencies.setBarrier(position - 1);
    byte[] header = sendGtidEvent(position, input).getHeader();
    dependencies.setBarrier(position);
    // BEGIN gets the session variables of XA START.
    BinlogEvent start = rows.readNextQuery();
    writer.writeEvent(start.copyHeader(), QueryEvent.rewriteBody(start, defaultTimeZone, "BEGIN"));
    for (EventStream event = rows.openNextEvent(); event != null; event = rows.openNextEvent()) {
      if (event.getType() == EventType.TABLE_MAP || EventType.isRows(event.getType())) {
        sendEvent(event);
      }
    }
    header[BinlogEvent.TYPE_OFFSET] = EventType.XID;
    writer.writeEvent(header, new byte[Long.BYTES]);
  }

  /** Prevents an idle replica from reconnecting, and detects a closed connection. */
  public void sendHeartbeat() throws IOException {
    writer.writeHeartbeat();
    flush();
  }

  /** Writes all buffered bytes to the socket. */
  public void flush() throws IOException {
    packets.flush();
  }

  /** Closes the socket. Another thread may call this to end a blocked send. */
  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Sends the first event of {@code input}, and returns the stream of its remaining events. */
  private EventStream sendGtidEvent(long position, InputStream input) throws IOException {
    EventStream events = new EventStream(input);
    events.readHeader();
    BinlogEvent event = events.readEvent();
    long lastCommitted = dependencies.mapLastCommitted(GtidEvent.parse(event), position);
    writer.rotateIfNeeded();
    writer.writeEvent(events.getHeader(), GtidEvent.rewriteBody(event, lastCommitted, position));
    return events;
  }

  private void sendEvent(EventStream event) throws IOException {
    writer.writeEvent(event.getHeader(), event.getBody(), event.getBodyLength());
  }

  private void sendQuery(byte[] header, String statement) throws IOException {
    header[BinlogEvent.TYPE_OFFSET] = EventType.QUERY;
    writer.writeEvent(
        header, ("\0".repeat(QUERY_PREFIX_BYTES) + statement).getBytes(StandardCharsets.US_ASCII));
  }
}
