package io.tidemark.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mysql.cj.protocol.Security;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;

/**
 * The source's side of a replica's connection up to the dump request: authentication with {@code
 * caching_sha2_password} and the replica's fixed queries. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // All buffers come from allocatePayload.
final class ReplicaHandshake {
  private static final String SERVER_UUID = "74696465-6d61-726b-2d66-656564000001";
  private static final String AUTHENTICATION_PLUGIN = "caching_sha2_password";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** LONG_PASSWORD, LONG_FLAG, PROTOCOL_41, TRANSACTIONS, SECURE_CONNECTION and PLUGIN_AUTH. */
  private static final int CAPABILITIES = 0x1 | 0x4 | 0x200 | 0x2000 | 0x8000 | 0x8_0000;

  private static final byte PROTOCOL_VERSION = 10;
  private static final byte UTF8MB4_COLLATION_ID = 45;
  private static final short AUTOCOMMIT_STATUS = 2;
  private static final int NONCE_BYTES = 20;
  private static final int NONCE_FIRST_PART_BYTES = 8;
  private static final int USER_NAME_OFFSET = 32;
  private static final byte[] FAST_AUTHENTICATION_SUCCESS = {1, 3};
  private static final byte VAR_STRING_TYPE = (byte) 0xFD;
  private static final short ACCESS_DENIED_ERROR = 1045;
  private static final short UNKNOWN_SYSTEM_VARIABLE_ERROR = 1193;

  private static final int MAX_LOGIN_BYTES = 4096;
  private static final int MAX_COMMAND_BYTES = 8 << 20;
  private static final int MAX_RESPONSE_BYTES = 256;

  private final PacketChannel channel;
  private final PacketWriter writer;

  ReplicaHandshake(PacketChannel channel) {
    this.channel = channel;
    writer = channel.getWriter();
  }

  /** Runs the handshake and returns the GTIDs that the replica already has. */
  GtidSet run(String user, String password) throws IOException {
    try {
      authenticate(user, password);
      while (true) {
        ByteBuffer command = channel.readPacket(MAX_COMMAND_BYTES);
        int code = command.get();
        switch (code) {
          case Commands.QUERY ->
              answerQuery(UTF_8.decode(command).toString().toUpperCase(Locale.ROOT));
          case Commands.PING, Commands.REGISTER_REPLICA -> channel.writeOk();
          case Commands.BINLOG_DUMP_GTID -> {
            return DumpRequest.parse(command).gtidSet();
          }
          default -> throw new ProtocolException("The replica sent unsupported command " + code);
        }
      }
    } catch (BufferUnderflowException | IllegalArgumentException | DigestException e) {
      throw new IOException("The replica sent a malformed packet", e);
    }
  }

  private void authenticate(String user, String password) throws IOException, DigestException {
    // Base64 keeps zero bytes out of the nonce, which clients treat as a terminated string.
    byte[] entropy = new byte[NONCE_BYTES / 4 * 3];
    RANDOM.nextBytes(entropy);
    byte[] nonce = Base64.getEncoder().encode(entropy);
    writeGreeting(nonce);

    byte[] scramble = Security.scrambleCachingSha2(password.getBytes(UTF_8), nonce);
    ByteBuffer expected = allocateResponse();
    putTerminatedText(expected, user).put((byte) scramble.length).put(scramble);
    ByteBuffer login = channel.readPacket(MAX_LOGIN_BYTES).position(USER_NAME_OFFSET);
    byte[] actual = new byte[expected.capacity()];
    login.get(actual, 0, Math.min(expected.position(), login.remaining()));
    if (!MessageDigest.isEqual(expected.array(), actual)) {
      channel.writeError(
          ACCESS_DENIED_ERROR, "28000", "Access to the Tidemark replica feed denied");

      throw new ProtocolException("The client sent a wrong user name or password");
    }
    writer.writePacket(allocateResponse().put(FAST_AUTHENTICATION_SUCCESS));
    channel.writeOk();
  }

  private void writeGreeting(byte[] nonce) throws IOException {
    ByteBuffer greeting = allocateResponse().put(PROTOCOL_VERSION);
    putTerminatedText(greeting, FeedEventWriter.SERVER_VERSION)
        .putInt(1) // Connection id.
        .put(nonce, 0, NONCE_FIRST_PART_BYTES)
        .put((byte) 0)
        .putShort((short) CAPABILITIES)
        .put(UTF8MB4_COLLATION_ID)
        .putShort(AUTOCOMMIT_STATUS)
        .putShort((short) (CAPABILITIES >>> Short.SIZE))
        .put((byte) (NONCE_BYTES + 1))
        .put(new byte[10]) // Reserved.
        .put(nonce, NONCE_FIRST_PART_BYTES, NONCE_BYTES - NONCE_FIRST_PART_BYTES)
        .put((byte) 0);
    writer.writePacket(putTerminatedText(greeting, AUTHENTICATION_PLUGIN));
  }

  private void answerQuery(String query) throws IOException {
    switch (query) {
      case "SELECT UNIX_TIMESTAMP()" -> writeValue(Long.toString(Instant.now().getEpochSecond()));
      case "SELECT @@GLOBAL.SERVER_ID" ->
          writeValue(Integer.toUnsignedString(SourceSession.SERVER_ID));
      case "SELECT @@GLOBAL.SERVER_UUID" -> writeValue(SERVER_UUID);
      case "SELECT @@GLOBAL.GTID_MODE" -> writeValue("ON");
      case "SELECT @SOURCE_BINLOG_CHECKSUM" -> writeValue("CRC32");
      default -> {
        if (query.startsWith("SET @")) {
          channel.writeOk();
        } else {
          channel.writeError(UNKNOWN_SYSTEM_VARIABLE_ERROR, "HY000", "Unknown system variable");
        }
      }
    }
  }

  /** Writes a result set of one row with one text column. */
  private void writeValue(String value) throws IOException {
    writer.writePacket(allocateResponse().put((byte) 1));
    ByteBuffer column = allocateResponse();
    for (String name : new String[] {"def", "", "", "", "value", ""}) {
      putSizedText(column, name);
    }
    writer.writePacket(
        column
            .put((byte) 12) // Length of the remaining fields.
            .putShort(UTF8MB4_COLLATION_ID)
            .putInt(value.length())
            .put(VAR_STRING_TYPE)
            .put(new byte[5])); // Flags, scale and padding.
    channel.writeEof();
    writer.writePacket(putSizedText(allocateResponse(), value));
    channel.writeEof();
  }

  private static ByteBuffer allocateResponse() {
    return PacketWriter.allocatePayload(MAX_RESPONSE_BYTES);
  }

  private static ByteBuffer putTerminatedText(ByteBuffer buffer, String text) {
    return buffer.put(text.getBytes(UTF_8)).put((byte) 0);
  }

  private static ByteBuffer putSizedText(ByteBuffer buffer, String asciiText) {
    return buffer.put((byte) asciiText.length()).put(asciiText.getBytes(UTF_8));
  }
}
