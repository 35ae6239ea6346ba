package io.tidemark.testkit.fleet;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.json.Json;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.WorkerResult;
import io.tidemark.testkit.load.WorkerRole;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A connection between a benchmark's coordinator and a worker, with length-prefixed JSON messages.
 * It carries settings and measurements but no credentials. Not thread-safe, except {@link #close}.
 */
final class ControlLink implements AutoCloseable {
  static final int MAX_HELLO_BYTES = 1024;
  static final int HELLO_TIMEOUT_MS = 30_000;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;

  /**
   * The first message on a connection.
   *
   * @param clusterId see {@link #computeClusterId}
   * @param role the worker's role, or null on a connection that asks for the time
   */
  record Hello(String clusterId, @Nullable WorkerRole role) {}

  /** The reply to one step of {@link Worker}. Only the last step has a result. */
  record Reply(@Nullable String error, @Nullable WorkerResult result, @Nullable ClockReport clock) {
    static final Reply SUCCESS = new Reply(null, null, null);
  }

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  ControlLink(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(HELLO_TIMEOUT_MS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** Returns a value that only holders of the same API key and protocol version can compute. */
  static String computeClusterId(ClientConfig config) {
    try {
      byte[] text = ("tidemark-bench-1:" + config.apiKey()).getBytes(StandardCharsets.UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  void setTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
  }

  void sendMessage(Object message) throws IOException {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(message);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  <T> T receiveMessage(Class<T> type) throws IOException {
    return receiveMessage(type, MAX_MESSAGE_BYTES);
  }

  <T> T receiveMessage(Class<T> type, int maxBytes) throws IOException {
    try {
      int length = input.readInt();
      if (length < 0 || length > maxBytes) {
        throw new IOException("the message has " + length + " bytes; the limit is " + maxBytes);
      }
      return Json.MAPPER.readValue(input.readNBytes(length), type);
    } catch (IOException e) {
      throw new IOException("no " + type.getSimpleName() + " from " + this + ": " + e, e);
    }
  }

  /** Receives a reply and throws its error, if any. */
  Reply receiveReply() throws IOException {
    Reply reply = receiveMessage(Reply.class);
    if (reply.error() != null) {
      throw new IOException(this + " reports: " + reply.error());
    }
    return reply;
  }

  /** Returns the time on the clock of the peer, which is in {@link #serveTime}. */
  long requestTimeUs() throws IOException {
    output.write(0);
    output.flush();
    return input.readLong();
  }

  /** Answers {@link #requestTimeUs} until the peer disconnects. */
  void serveTime(RunClock clock) throws IOException {
    while (input.read() >= 0) {
      output.writeLong(clock.getTimeUs());
      output.flush();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  @Override
  public String toString() {
    return String.valueOf(socket.getRemoteSocketAddress());
  }
}
