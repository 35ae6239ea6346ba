package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one connection has yet to send. Frames accumulate in one direct buffer, so a flush
 * is one system call. Large shared arrays are referenced and copied piecewise as the socket drains,
 * so a 32 MB row sent to 300 consumers exists once. Confined to the channel's event loop.
 */
final class OutputQueue {
  /** Arrays of at least this size are referenced instead of copied. */
  static final int CHUNK_BYTES = 64 << 10;

  /** A connection with this much unsent output gets no more events, and its reads wait. */
  private static final int CONGESTION_BYTES = 128 << 10;

  private static final int LARGE_ARRAY_BYTES = 2 << 20;
  private static final int MIN_BUFFER_BYTES = 16 << 10;

  private final Channel channel;
  private final ListenerResources resources;
  private final ReusableBuffer sendBuffer;
  private final Queue<Segment> backlog = new ArrayDeque<>();
  private @Nullable ByteBuf openBuffer;
  private int nextBufferBytes = MIN_BUFFER_BYTES;
  private long backlogBytes;
  private long backlogCapacityBytes;
  private long accountedBytes;
  private long writtenBytes;

  /** Unsent bytes; {@code sharedArray} is the array that {@code buffer} wraps, if any. */
  private record Segment(ByteBuf buffer, byte @Nullable [] sharedArray) {}

  OutputQueue(Channel channel, ListenerResources resources, ReusableBuffer sendBuffer) {
    this.channel = channel;
    this.resources = resources;
    this.sendBuffer = sendBuffer;
  }

  /** Returns the buffer to append to. It is valid until the next call of another method. */
  ByteBuf getBuffer() {
    if (openBuffer == null) {
      openBuffer = sendBuffer.acquireBuffer(channel.alloc(), nextBufferBytes);
    }
    return openBuffer;
  }

  /** Like {@link #getBuffer}, but a new buffer unless a quarter of a chunk is free in this one. */
  ByteBuf getBufferWithRoom() {
    if (openBuffer != null && openBuffer.readableBytes() > CHUNK_BYTES - CHUNK_BYTES / 4) {
      sealBuffer();
      setAccountedBytes(backlogCapacityBytes);
    }
    return getBuffer();
  }

  /** Appends a range of an array that nothing modifies. */
  void appendShared(byte[] array, int offset, int length) {
    if (length < CHUNK_BYTES) {
      appendCopy(array, offset, length);
      return;
    }
    sealBuffer();
    resources.buffers.retainArray(array);
    backlog.add(new Segment(Unpooled.wrappedBuffer(array, offset, length), array));
    backlogBytes += length;
  }

  /** Copies a range, in buffers of {@code CHUNK_BYTES}: one more byte doubles their capacity. */
  void appendCopy(byte[] array, int offset, int length) {
    int copiedBytes = 0;
    while (true) {
      ByteBuf buffer = getBuffer();
      int freeBytes = Math.max(0, CHUNK_BYTES - buffer.readableBytes());
      int pieceBytes = Math.min(freeBytes, length - copiedBytes);
      buffer.writeBytes(array, offset + copiedBytes, pieceBytes);
      copiedBytes += pieceBytes;
      if (copiedBytes == length) {
        return;
      }
      sealBuffer();
      setAccountedBytes(backlogCapacityBytes);
    }
  }

  /** Writes as much as the socket accepts. Call it again when the channel becomes writable. */
  void flush() {
    sealBuffer();
    while (!backlog.isEmpty() && channel.isWritable()) {
      while (!backlog.isEmpty() && channel.isWritable()) {
        ByteBuf chunk = takeChunk();
        backlogBytes -= chunk.readableBytes();
        writtenBytes += chunk.readableBytes();
        channel.write(chunk, channel.voidPromise());
      }
      channel.flush();
      resources.flushes.increment();
    }
    // A channel that a failed write has closed reports Long.MAX_VALUE, which overflows the budget.
    long channelBytes = channel.bytesBeforeWritable();
    setAccountedBytes(backlogCapacityBytes + (channelBytes == Long.MAX_VALUE ? 0 : channelBytes));
  }

  /** Returns the bytes that have not been passed to the channel. */
  long getPendingBytes() {
    return backlogBytes + (openBuffer == null ? 0 : openBuffer.readableBytes());
  }

  /** Returns the bytes passed to the channel so far, which stops growing if the peer stalls. */
  long getWrittenBytes() {
    return writtenBytes;
  }

  boolean retainsLargeArray() {
    return backlog.stream()
        .map(Segment::sharedArray)
        .anyMatch(array -> array != null && array.length > LARGE_ARRAY_BYTES);
  }

  boolean isCongested() {
    return getPendingBytes() >= CONGESTION_BYTES || !channel.isWritable();
  }

  /** Discards all unsent output. */
  void discard() {
    sealBuffer();
    for (Segment segment : backlog) {
      segment.buffer().release();
      if (segment.sharedArray() != null) {
        resources.buffers.releaseObject(segment.sharedArray());
      }
    }
    backlog.clear();
    backlogBytes = 0;
    backlogCapacityBytes = 0;
    setAccountedBytes(0);
  }

  private ByteBuf takeChunk() {
    Segment segment = backlog.element();
    ByteBuf buffer = segment.buffer();
    if (segment.sharedArray() == null) {
      backlogCapacityBytes -= buffer.capacity();
      return backlog.remove().buffer();
    }
    int length = Math.min(CHUNK_BYTES, buffer.readableBytes());
    ByteBuf chunk = channel.alloc().directBuffer(length).writeBytes(buffer, length);
    if (!buffer.isReadable()) {
      backlog.remove();
      resources.buffers.releaseObject(segment.sharedArray());
    }
    return chunk;
  }

  private void sealBuffer() {
    if (openBuffer != null) {
      // Growing a buffer copies it, so the next one is sized for a batch like this one.
      int batchBytes = Math.min(CHUNK_BYTES - 1, openBuffer.readableBytes());
      nextBufferBytes = Math.max(MIN_BUFFER_BYTES, 2 * Integer.highestOneBit(batchBytes));
      backlogBytes += openBuffer.readableBytes();
      backlogCapacityBytes += openBuffer.capacity();
      backlog.add(new Segment(openBuffer, null));
      openBuffer = null;
    }
  }

  private void setAccountedBytes(long byteCount) {
    if (byteCount != accountedBytes) {
      resources.buffers.addBytes(byteCount - accountedBytes);
      accountedBytes = byteCount;
    }
  }
}
