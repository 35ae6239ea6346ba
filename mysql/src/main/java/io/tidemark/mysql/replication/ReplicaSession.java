package io.tidemark.mysql.replication;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;

/**
 * Acts as the replication source of an unmodified MySQL replica on one accepted connection. Not
 * thread-safe.
 */
public final class ReplicaSession implements AutoCloseable {
  /**
   * The server id of every event sent, 4294967294 when unsigned. No MySQL server may have it,
   * because a server silently skips events with its own id.
   */
  public static final int SERVER_ID = 0xFFFF_FFFE;

  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private final Socket socket;
  private final PacketWriter packets;
  private final FeedEventWriter writer;
  private final GtidSet replicaGtidSet;
  private final DependencyMapper dependencies = new DependencyMapper();

  private ReplicaSession(Socket socket, PacketWriter packets, GtidSet replicaGtidSet) {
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
  public static ReplicaSession accept(Socket socket, String user, String password)
      throws IOException {
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      PacketWriter packets = new PacketWriter(socket.getOutputStream());
      PacketReader reader = new PacketReader(socket.getInputStream());
      return new ReplicaSession(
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
   * Sends the transaction whose events are in {@code input}, in constant memory. Its last bytes
   * stay buffered until {@link #flush()}.
   *
   * @param position the transaction's log position, higher than in any earlier call
   */
  public void sendTransaction(long position, InputStream input) throws IOException {
    writer.rotateIfNeeded();
    EventStream events = new EventStream(input);
    while (events.readHeader()) {
      if (EventType.isGtid(events.getType())) {
        BinlogEvent event = events.readEvent();
        long lastCommitted = dependencies.mapLastCommitted(GtidEvent.parse(event), position);
        writer.writeEvent(
            events.getHeader(), GtidEvent.rewriteBody(event, lastCommitted, position));
      } else {
        writer.writeEvent(events.getHeader(), events.getBody(), events.getBodyLength());
        events.finishEvent();
      }
    }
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
}
