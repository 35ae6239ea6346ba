package io.tidemark.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Relays a client's login to a MySQL server, which checks the password. The server's connection
 * uses TLS exactly if the client's does, so both agree on how the password travels. Not
 * thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // All buffers are on the heap.
public final class RelayedLogin {
  /**
   * Who may log in, and how.
   *
   * @param listenerTls presents the certificate to clients
   * @param serverTls connects to the MySQL server
   */
  public record Policy(
      SSLSocketFactory listenerTls,
      SSLSocketFactory serverTls,
      boolean requiresTls,
      Predicate<String> isAllowedUser) {}

  private static final int MAX_PACKET_BYTES = 64 << 10;
  private static final int TIMEOUT_MS = 10_000;
  private static final int PROTOCOL_41_FLAG = 1 << 9;
  private static final int TLS_FLAG = 1 << 11;

  /**
   * The capabilities that would change the format of packets or responses: COMPRESS, LOCAL_FILES,
   * MULTI_STATEMENTS, DEPRECATE_EOF, OPTIONAL_RESULTSET_METADATA, ZSTD and QUERY_ATTRIBUTES.
   */
  private static final int REMOVED_FLAGS = 1 << 5 | 1 << 7 | 1 << 16 | 0xF << 24;

  /** From the end of the server version to the lower half of the capabilities. */
  private static final int GREETING_FLAGS_OFFSET = 14;

  private static final int GREETING_UPPER_FLAGS_DISTANCE = 5;
  private static final int USER_NAME_OFFSET = 32;
  private static final ByteBuffer FAST_AUTHENTICATION_SUCCESS = ByteBuffer.wrap(new byte[] {1, 3});

  private final Policy policy;
  private PacketChannel client;
  private PacketChannel server;

  private RelayedLogin(Socket clientSocket, Socket serverSocket, Policy policy) throws IOException {
    this.policy = policy;
    clientSocket.setSoTimeout(TIMEOUT_MS);
    serverSocket.setSoTimeout(TIMEOUT_MS);
    client = new PacketChannel(clientSocket);
    server = new PacketChannel(serverSocket);
  }

  /**
   * Returns the session after a successful login. The caller owns both sockets.
   *
   * @throws IOException if the login failed; the client has then received the reason
   */
  public static RelayedSession logIn(Socket clientSocket, Socket serverSocket, Policy policy)
      throws IOException {
    RelayedLogin login = new RelayedLogin(clientSocket, serverSocket, policy);
    try {
      login.relayGreeting();
      login.relayResponse();
      login.relayAuthentication();
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("The client sent a truncated login packet", e);
    }
    login.client.getSocket().setSoTimeout(0);
    login.server.getSocket().setSoTimeout(0);
    return new RelayedSession(login.client, login.server);
  }

  /** Sends an error instead of the greeting. Clients read no SQL state at that point. */
  public static void refuseConnection(Socket clientSocket, int code, String message)
      throws IOException {
    byte[] text = message.getBytes(UTF_8);
    PacketWriter writer = new PacketWriter(clientSocket.getOutputStream());
    writer.writePacket(
        PacketWriter.allocatePayload(1 + Short.BYTES + text.length)
            .put((byte) PacketChannel.ERROR_MARKER)
            .putShort((short) code)
            .put(text));
    writer.flush();
  }

  private void relayGreeting() throws IOException {
    ByteBuffer greeting = readServerPacket();
    int lowerOffset = findTerminator(greeting, 1) + GREETING_FLAGS_OFFSET;
    int upperOffset = lowerOffset + GREETING_UPPER_FLAGS_DISTANCE;
    greeting.putShort(lowerOffset, (short) (greeting.getShort(lowerOffset) & ~REMOVED_FLAGS));
    greeting.putShort(
        upperOffset, (short) (greeting.getShort(upperOffset) & ~REMOVED_FLAGS >>> Short.SIZE));
    client.writePacket(greeting);
  }

  private void relayResponse() throws IOException {
    ByteBuffer response = readClientResponse();
    if ((response.getInt(0) & TLS_FLAG) != 0) {
      server.writePacket(response);
      server.getWriter().flush();
      startTls();
      response = readClientResponse();
    } else if (policy.requiresTls) {
      throw refuseLogin(
          MysqlErrorNumbers.ER_SECURE_TRANSPORT_REQUIRED,
          "HY000",
          "This binlog address requires TLS");
    }
    int nameBytes = findTerminator(response, USER_NAME_OFFSET) - USER_NAME_OFFSET;
    String user = new String(response.array(), USER_NAME_OFFSET, nameBytes, UTF_8);
    if (!policy.isAllowedUser.test(user)) {
      throw refuseLogin(
          MysqlErrorNumbers.ER_ACCESS_DENIED_ERROR,
          "28000",
          "Access denied: a binlog address accepts only accounts with the role replication");
    }
    server.writePacket(response);
  }

  private ByteBuffer readClientResponse() throws IOException {
    ByteBuffer response = client.readPacket(MAX_PACKET_BYTES);
    int flags = response.getInt(0);
    if ((flags & PROTOCOL_41_FLAG) == 0) {
      throw new ProtocolException("The client does not use protocol 4.1");
    }
    return response.putInt(0, flags & ~REMOVED_FLAGS);
  }

  private void startTls() throws IOException {
    client =
        new PacketChannel(
            policy.listenerTls.createSocket(client.getSocket(), client.takeBufferedBytes(), true));
    Socket plain = server.getSocket();
    SSLSocket encrypted =
        (SSLSocket)
            policy.serverTls.createSocket(
                plain, plain.getInetAddress().getHostAddress(), plain.getPort(), true);
    server = new PacketChannel(encrypted);
    server.getWriter().setSequenceId(2); // After the greeting and the request for TLS.
    encrypted.startHandshake();
  }

  private void relayAuthentication() throws IOException {
    while (true) {
      ByteBuffer packet = readServerPacket();
      client.writePacket(packet);
      if (packet.get(0) == PacketChannel.OK_MARKER) {
        return;
      }
      if (!packet.equals(FAST_AUTHENTICATION_SUCCESS)) {
        server.writePacket(client.readPacket(MAX_PACKET_BYTES));
      }
    }
  }

  private ByteBuffer readServerPacket() throws IOException {
    ByteBuffer packet = server.readPacket(MAX_PACKET_BYTES);
    if (packet.get(0) == (byte) PacketChannel.ERROR_MARKER) {
      client.writePacket(packet);
      client.getWriter().flush();
      throw new IOException("MySQL refused the login with error " + packet.getShort(1));
    }
    return packet;
  }

  private IOException refuseLogin(int code, String sqlState, String message) throws IOException {
    client.writeError(code, sqlState, message);
    return new IOException(message);
  }

  private static int findTerminator(ByteBuffer packet, int startOffset) {
    int offset = startOffset;
    while (packet.get(offset) != 0) {
      offset++;
    }
    return offset;
  }
}
