package io.tidemark.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.limit.MemoryLease;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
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

  /** The same for any shared array, while those of all streams exhaust their account. */
  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private static final int LARGE_EVENT_BYTES = 2 << 20;

  /** Unsent output: either {@code buffer} or {@code chunks} that are encoded on demand. */
  private record Segment(ByteBuf buffer, Iterator<byte[]> chunks, MemoryLease lease) {
    Segment(ByteBuf buffer) {
      this(buffer, Collections.emptyIterator(), MemoryLease.NONE);
    }

    boolean isLarge() {
      return chunks.hasNext() || buffer.capacity() >= LARGE_EVENT_BYTES;
    }
  }

  private final Channel channel;
  private final LongConsumer sentBytesListener;
  private final MemoryAccount account;
  private final @Nullable GzipEncoder gzip;
  private final Queue<Segment> pendingSegments = new ArrayDeque<>();
  private @Nullable ByteBuf openBuffer;
  private long lastSendTimeNs = System.nanoTime();

  private long sentChunkCount;

  StreamOutput(
      Channel channel,
      MemoryBudget memory,
      @Nullable GzipEncoder gzip,
      LongConsumer sentBytesListener) {
    this.sentBytesListener = sentBytesListener;
    this.gzip = gzip;
    this.channel = channel;
    this.account = memory.getAccount("http_streams", 3 * memory.getLargeRows().getCapacityBytes());
  }

  /** Counts {@code arrays} as this stream's unsent output, until the result is released. */
  MemoryLease leaseArrays(List<byte[]> arrays) {
    return account.leaseArrays(arrays);
  }

  long getSentChunkCount() {
    return sentChunkCount;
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
      pendingSegments.add(
          new Segment(
              Unpooled.wrappedBuffer(data, offset, length),
              Collections.emptyIterator(),
              leaseArrays(List.of(data))));
    }
  }

  /** Writes the {@code chunks} of a large event, and takes each only when the socket accepts it. */
  void writeChunks(Iterator<byte[]> chunks, List<byte[]> rowArrays) {
    queueOpenBuffer();
    pendingSegments.add(new Segment(Unpooled.EMPTY_BUFFER, chunks, leaseArrays(rowArrays)));
  }

  /** Returns whether the current poll has written {@link #TARGET_POLL_BYTES}. */
  public boolean isFull() {
    return !pendingSegments.isEmpty()
        || (openBuffer != null && openBuffer.readableBytes() >= TARGET_POLL_BYTES);
  }

  /** Sends data while the socket is writable, and returns whether it accepts more. */
  boolean sendPending() {
    queueOpenBuffer();
    while (!pendingSegments.isEmpty() && channel.isWritable()) {
      ByteBuf chunk = gzip == null ? takeChunk() : gzip.encodeChunk(channel.alloc(), takeChunk());
      sentBytesListener.accept(chunk.readableBytes());
      channel.writeAndFlush(new DefaultHttpContent(chunk), channel.voidPromise());
      sentChunkCount++;
      lastSendTimeNs = System.nanoTime();
    }
    if (!pendingSegments.isEmpty() && isStalledTooLong(System.nanoTime() - lastSendTimeNs)) {
      channel.close();
    }
    return pendingSegments.isEmpty() && channel.isWritable();
  }

  /** Returns the end of a response whose output has all been sent. */
  LastHttpContent createLastContent() {
    return gzip == null
        ? LastHttpContent.EMPTY_LAST_CONTENT
        : new DefaultLastHttpContent(gzip.createTrailer());
  }

  void discardPending() {
    queueOpenBuffer();
    pendingSegments.forEach(segment -> segment.buffer().release());
    pendingSegments.forEach(segment -> segment.lease().release());
    pendingSegments.clear();
  }

  private ByteBuf takeChunk() {
    Segment segment = pendingSegments.element();
    if (segment.chunks().hasNext()) {
      return Unpooled.wrappedBuffer(segment.chunks().next());
    }
    if (segment.buffer().readableBytes() > MAX_CHUNK_BYTES) {
      return segment.buffer().readRetainedSlice(MAX_CHUNK_BYTES);
    }
    segment.lease().release();
    return pendingSegments.remove().buffer();
  }

  private boolean isStalledTooLong(long stallNs) {
    return (stallNs > STALL_TIMEOUT_NS
            && account.isExhausted()
            && pendingSegments.stream()
                .anyMatch(segment -> !segment.lease().equals(MemoryLease.NONE)))
        || (stallNs > LARGE_EVENT_TIMEOUT_NS
            && pendingSegments.stream().anyMatch(Segment::isLarge));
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
      pendingSegments.add(new Segment(openBuffer));
      openBuffer = null;
    }
  }
}
