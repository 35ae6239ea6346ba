package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.net.Socket;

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

  /** The name of the virtual binlog file with which every session starts. */
  public static final String FIRST_FILE_NAME = FeedEventWriter.formatFileName(1);

  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private final Socket socket;
  private final PacketWriter packets;
  private final FeedEventWriter writer;
  private final GtidSet replicaGtidSet;
  private final DependencyMapper dependencies = new DependencyMapper();

  SourceSession(Socket socket, PacketWriter packets, GtidSet replicaGtidSet) {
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
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      PacketChannel channel = new PacketChannel(socket);
      return new SourceSession(
          socket, channel.getWriter(), new ReplicaHandshake(channel).run(user, password));
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Serves a reader that learns of checksums only from the format description. */
  public void omitFirstChecksum() {
    writer.omitFirstChecksum();
  }

  /** Returns the transactions that the replica had applied or received when it connected. */
  public GtidSet getReplicaGtidSet() {
    return replicaGtidSet;
  }

  /**
   * Sends the GTID event of a transaction, and returns the sink for its other events. The last
   * bytes stay buffered until {@link #flush()}.
   *
   * @param position the transaction's log position, higher than in any earlier call
   * @param serverId the server id of the transaction's events, usually {@link #SERVER_ID}
   * @param isBarrier whether no other transaction may be applied in parallel with this one
   */
  public BinlogEventSink beginTransaction(
      long position, BinlogEvent gtidEvent, int serverId, boolean isBarrier) throws IOException {
    if (isBarrier) {
      dependencies.setBarrier(position - 1);
    }
    long lastCommitted = dependencies.mapLastCommitted(GtidEvent.parse(gtidEvent), position);
    if (isBarrier) {
      dependencies.setBarrier(position);
    }
    writer.setServerId(SERVER_ID);
    writer.rotateIfNeeded();
    writer.setServerId(serverId);
    writer.writeEvent(
        gtidEvent.copyHeader(), GtidEvent.rewriteBody(gtidEvent, lastCommitted, position));
    return writer;
  }

  /**
   * Sets whether the following transactions must be applied one at a time. The applier's
   * coordinator then sleeps until its worker is free, where it would otherwise spin. That takes
   * less CPU, but lowers the applier's highest rate to a third.
   */
  public void setSerial(boolean isSerial) {
    dependencies.setSerial(isSerial);
  }

  /** Sends a transaction without changes. */
  public void sendEmptyTransaction(long position, BinlogEvent gtidEvent) throws IOException {
    beginTransaction(position, gtidEvent, SERVER_ID, /* isBarrier= */ false);
    writer.writeQuery(gtidEvent.copyHeader(), "BEGIN");
    writer.writeQuery(gtidEvent.copyHeader(), "COMMIT");
  }

  /** Prevents an idle replica from reconnecting, and detects a closed connection. */
  public void sendHeartbeat() throws IOException {
    writer.setServerId(SERVER_ID);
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
