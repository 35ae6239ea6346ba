package io.tidemark.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.PackedInteger;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection and the MySQL session that has its privileges. The caller decides for each
 * command whether the server gets it. Results of any size pass in constant memory. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // All buffers are on the heap.
public final class RelayedSession {
  /** Decides whether a result is valid, once the server has sent all of its rows. */
  @FunctionalInterface
  public interface ResultCheck {
    ResultCheck NONE = () -> {};

    /** Throws the error that then ends the result. */
    void checkResult() throws SQLException;
  }

  private static final int MAX_COMMAND_BYTES = 1 << 20;
  private static final int MAX_CONTROL_PACKET_BYTES = 64 << 10;
  private static final int IDLE_CHECK_INTERVAL_MS = 1000;
  private static final int EOF_BYTES = 5;
  private static final int EOF_STATUS_OFFSET = 3;
  private static final int ERROR_STATE_OFFSET = 4;
  private static final int ERROR_MESSAGE_OFFSET = 9;
  private static final int IN_TRANSACTION_STATUS = 1;
  private static final int MORE_RESULTS_STATUS = 8;

  private final PacketChannel client;
  private final PacketChannel server;
  private int serverStatus;

  RelayedSession(PacketChannel client, PacketChannel server) {
    this.client = client;
    this.server = server;
  }

  /** Returns the client's next command, or throws once the server has ended the session. */
  public ByteBuffer readCommand() throws IOException {
    client.getWriter().flush();
    while (!awaitInput(client, IDLE_CHECK_INTERVAL_MS)) {
      if (awaitInput(server, 1)) {
        throw new IOException("MySQL has ended the idle session");
      }
    }
    return client.readPacket(MAX_COMMAND_BYTES);
  }

  /** Returns whether the session can have an open transaction. */
  public boolean isInTransaction() {
    return (serverStatus & IN_TRANSACTION_STATUS) != 0;
  }

  /** Gives the client the server's response to {@code command}, a result set, OK or an error. */
  public void relayCommand(ByteBuffer command, ResultCheck check) throws IOException, SQLException {
    sendCommand(command);
    boolean hasMoreResults = true;
    while (hasMoreResults) {
      ByteBuffer last = server.readPacket(MAX_CONTROL_PACKET_BYTES);
      if (!hasMarker(last, PacketChannel.OK_MARKER) && !isError(last)) {
        client.writePacket(last);
        last = relayUntilEnd(); // The column definitions.
        if (!isError(last)) {
          client.writePacket(last);
          last = relayUntilEnd();
        }
      }
      if (isError(last)) {
        serverStatus |= IN_TRANSACTION_STATUS; // An error has no status, and can leave a read view.
      } else {
        updateStatus(last);
        check.checkResult();
      }
      client.writePacket(last);
      hasMoreResults = !isError(last) && (serverStatus & MORE_RESULTS_STATUS) != 0;
    }
  }

  /** Gives the client the response to {@code sql}, instead of that to its own command. */
  public void relayQuery(String sql) throws IOException, SQLException {
    relayCommand(encodeQuery(sql), ResultCheck.NONE);
  }

  /** Runs {@code sql} unseen by the client, and returns the first value of its last row or null. */
  public @Nullable String executeQuery(String sql) throws IOException, SQLException {
    sendCommand(encodeQuery(sql));
    ByteBuffer packet = readSuccessfulPacket();
    String value = null;
    if (!hasMarker(packet, PacketChannel.OK_MARKER)) {
      while (!isEof(packet)) {
        packet = readSuccessfulPacket();
      }
      for (packet = readSuccessfulPacket(); !isEof(packet); packet = readSuccessfulPacket()) {
        int length = (int) PackedInteger.read(packet);
        value = new String(packet.array(), packet.position(), length, UTF_8);
      }
    }
    updateStatus(packet);
    return value;
  }

  public void sendOk() throws IOException {
    client.writeOk();
  }

  /** Sends {@code error}, which must have an error code and an SQL state. */
  public void sendError(SQLException error) throws IOException {
    client.writeError(error.getErrorCode(), error.getSQLState(), "" + error.getMessage());
  }

  /** Starts the response to a dump request. */
  public SourceSession startDump(GtidSet readerGtidSet) {
    return new SourceSession(client.getSocket(), client.getWriter(), readerGtidSet);
  }

  /** Ends the response to a dump request that does not block. */
  public void endDump() throws IOException {
    client.writeEof();
  }

  private void sendCommand(ByteBuffer command) throws IOException {
    server.getWriter().setSequenceId(0);
    server.writePacket(command);
  }

  /** Relays packets up to an EOF or an error, and returns that packet. */
  private ByteBuffer relayUntilEnd() throws IOException {
    PacketReader reader = server.getReader();
    PacketWriter writer = client.getWriter();
    while (true) {
      reader.beginPacket();
      if (reader.getFrameBytes() > MAX_CONTROL_PACKET_BYTES) {
        reader.copyFramesTo(writer);
        continue;
      }
      ByteBuffer packet =
          ByteBuffer.wrap(reader.readNBytes(reader.getFrameBytes())).order(ByteOrder.LITTLE_ENDIAN);
      if (isEof(packet) || isError(packet)) {
        return packet;
      }
      client.writePacket(packet);
    }
  }

  private ByteBuffer readSuccessfulPacket() throws IOException, SQLException {
    ByteBuffer packet = server.readPacket(MAX_CONTROL_PACKET_BYTES);
    if (isError(packet)) {
      String text =
          new String(
              packet.array(), ERROR_STATE_OFFSET, packet.limit() - ERROR_STATE_OFFSET, UTF_8);
      int stateLength = ERROR_MESSAGE_OFFSET - ERROR_STATE_OFFSET;
      throw new SQLException(
          text.substring(stateLength), text.substring(0, stateLength), packet.getShort(1));
    }
    return packet;
  }

  private void updateStatus(ByteBuffer okOrEof) {
    if (isEof(okOrEof)) {
      serverStatus = okOrEof.getShort(EOF_STATUS_OFFSET);
    } else {
      PackedInteger.read(okOrEof.position(1)); // The affected row count.
      PackedInteger.read(okOrEof); // The last insert id.
      serverStatus = okOrEof.getShort();
    }
  }

  private static boolean awaitInput(PacketChannel channel, int timeoutMs) throws IOException {
    channel.getSocket().setSoTimeout(timeoutMs);
    try {
      channel.getReader().fillBuffer();
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    } finally {
      channel.getSocket().setSoTimeout(0);
    }
  }

  private static ByteBuffer encodeQuery(String sql) {
    return ByteBuffer.wrap(((char) Commands.QUERY + sql).getBytes(UTF_8));
  }

  private static boolean isEof(ByteBuffer packet) {
    return packet.limit() == EOF_BYTES && hasMarker(packet, PacketChannel.EOF_MARKER);
  }

  private static boolean isError(ByteBuffer packet) {
    return hasMarker(packet, PacketChannel.ERROR_MARKER);
  }

  private static boolean hasMarker(ByteBuffer packet, int marker) {
    return packet.hasRemaining() && packet.get(0) == (byte) marker;
  }
}
