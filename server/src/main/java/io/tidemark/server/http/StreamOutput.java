package io.tidemark.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the output of one poll of a {@link ResponseStream}, and passes it to the socket only
 * while the socket is writable. Not thread-safe.
 */
public final class StreamOutput extends OutputStream {
  /** The amount of data that one poll should write. */
  public static final int TARGET_POLL_BYTES = 64 << 10;

  private static final int MAX_CHUNK_BYTES = 2 * TARGET_POLL_BYTES;

  /** How long a client may leave a large event unread, which blocks the decoding of others. */
  private static final long LARGE_EVENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private static final int LARGE_EVENT_BYTES = 2 << 20;

  private final Channel channel;
  private final Queue<ByteBuf> pendingBuffers = new ArrayDeque<>();
  private @Nullable ByteBuf openBuffer;
  private long lastSendTimeNs = System.nanoTime();

  StreamOutput(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void write(int value) {
    getOpenBuffer(1).writeByte(value);
  }

  @Override
  public void write(byte[] data, int offset, int length) {
    getOpenBuffer(length).writeBytes(data, offset, length);
  }

  /** Writes a range of an array that never changes, without copying a large one. */
  public void writeShared(byte[] data, int offset, int length) {
    if (length < MAX_CHUNK_BYTES) {
      write(data, offset, length);
    } else {
      queueOpenBuffer();
      pendingBuffers.add(Unpooled.wrappedBuffer(data, offset, length));
    }
  }

  /** Returns whether the current poll has written {@link #TARGET_POLL_BYTES}. */
  public boolean isFull() {
    return !pendingBuffers.isEmpty()
        || (openBuffer != null && openBuffer.readableBytes() >= TARGET_POLL_BYTES);
  }

  /** Sends data while the socket is writable, and returns whether it accepts more. */
  boolean sendPending() {
    queueOpenBuffer();
    while (!pendingBuffers.isEmpty() && channel.isWritable()) {
      ByteBuf buffer = pendingBuffers.element();
      ByteBuf chunk =
          buffer.readableBytes() > MAX_CHUNK_BYTES
              ? buffer.readRetainedSlice(MAX_CHUNK_BYTES)
              : pendingBuffers.remove();
      channel.writeAndFlush(new DefaultHttpContent(chunk), channel.voidPromise());
      lastSendTimeNs = System.nanoTime();
    }
    if (!pendingBuffers.isEmpty()
        && System.nanoTime() - lastSendTimeNs > LARGE_EVENT_TIMEOUT_NS
        && pendingBuffers.stream().anyMatch(buffer -> buffer.capacity() >= LARGE_EVENT_BYTES)) {
      channel.close();
    }
    return pendingBuffers.isEmpty() && channel.isWritable();
  }

  void discardPending() {
    queueOpenBuffer();
    pendingBuffers.forEach(ByteBuf::release);
    pendingBuffers.clear();
  }

  private ByteBuf getOpenBuffer(int writeBytes) {
    if (openBuffer != null && openBuffer.readableBytes() + writeBytes > MAX_CHUNK_BYTES) {
      queueOpenBuffer();
    }
    if (openBuffer == null) {
      openBuffer = channel.alloc().ioBuffer(Math.max(4096, writeBytes));
    }
    return openBuffer;
  }

  private void queueOpenBuffer() {
    if (openBuffer != null) {
      pendingBuffers.add(openBuffer);
      openBuffer = null;
    }
  }
}
