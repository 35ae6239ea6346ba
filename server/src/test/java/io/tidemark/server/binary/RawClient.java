package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequestCodec;
import io.tidemark.protocol.wire.ReadResultCodec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A blocking client of the binary protocol that neither retries nor validates. Not thread-safe. */
public final class RawClient implements AutoCloseable {
  /** A decoded frame; {@code body} is a Message, a read's result or an EventBatch. */
  public record Response(int id, Object body) {
    public ErrorCode getErrorCode() {
      return ((Message.Failure) body).code();
    }

    public List<Row> getRows() {
      assertThat(body).isInstanceOf(ReadResult.class);
      return ((ReadResult) body).rows();
    }
  }

  private final Socket socket;
  private final DataInputStream input;
  private final ByteBuf output = Unpooled.buffer();
  private final Map<Long, TableSchema> schemas = new HashMap<>();
  private byte[] receivedBytes = new byte[0];

  public RawClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(20_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Sends HELLO and returns the response. */
  public Response authenticate(String apiKey) throws IOException {
    addMessage(new Message.Hello(0, Frames.PROTOCOL_VERSION, apiKey, "test"));
    return receiveResponse();
  }

  public ByteBuf getOutput() {
    return output;
  }

  public void addMessage(Message message) {
    MessageCodec.writeMessage(output, message);
  }

  /** Adds a read of the table with id 0. */
  public void addRead(int id, Token token, int timeoutMs, List<Key> keys) {
    ReadRequestCodec.writeRequest(output, id, token, timeoutMs, 0, keys);
  }

  /** Sends the next {@code byteCount} of the added bytes. */
  public void sendBytes(int byteCount) throws IOException {
    output.readBytes(socket.getOutputStream(), byteCount);
  }

  public void flush() throws IOException {
    sendBytes(output.readableBytes());
    output.clear();
  }

  /** Sends the added frames and returns the next response other than a schema. */
  public Response receiveResponse() throws IOException {
    flush();
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    ByteBuf frame = Unpooled.wrappedBuffer(bytes).setInt(0, bytes.length);
    Object body =
        switch (Frames.getType(frame, 0)) {
          case FrameType.EVENTS -> EventCodec.readBatch(frame, schemas::get);
          case FrameType.READ_RESULT ->
              ReadResultCodec.readResult(frame, schemas::get, Token.endOf(0, 0, 0), "", List.of());
          case FrameType.MULTI_READ_RESULT ->
              MultiReadCodec.readResult(frame, schemas::get, 0, "", List.of(), List.of());
          default -> MessageCodec.readMessage(frame);
        };
    if (body instanceof Message.Schema definition) {
      schemas.put(definition.schema().getFingerprint(), definition.schema());
      return receiveResponse();
    }
    return new Response(Frames.getId(frame, 0), body);
  }

  /** Throws unless the next received bytes equal those of the heap buffer {@code expected}. */
  public void expectBytes(ByteBuf expected) throws IOException {
    int length = expected.writerIndex();
    if (receivedBytes.length < length) {
      receivedBytes = new byte[length];
    }
    input.readFully(receivedBytes, 0, length);
    int mismatchIndex = Arrays.mismatch(receivedBytes, 0, length, expected.array(), 0, length);
    if (mismatchIndex >= 0) {
      throw new AssertionError("unexpected response byte at index " + mismatchIndex);
    }
  }

  /** Returns whether the server has closed the connection without sending anything more. */
  public boolean isAtEndOfStream() throws IOException {
    return input.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
