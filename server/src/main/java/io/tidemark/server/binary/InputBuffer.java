package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.server.limit.MemoryAccount;

/**
 * The bytes that one connection has received but not handled. Unlike Netty's decoders, it lets the
 * connection stop between frames and counts what it retains. Confined to the channel's event loop.
 */
final class InputBuffer {
  private final ByteBufAllocator allocator;
  private final MemoryAccount account;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int accountedBytes;
  private long consumedBytes;

  InputBuffer(ByteBufAllocator allocator, MemoryAccount account) {
    this.allocator = allocator;
    this.account = account;
  }

  /** Appends {@code data} and takes ownership of it. */
  void append(ByteBuf data) {
    buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, buffer, data);
  }

  ByteBuf getBuffer() {
    return buffer;
  }

  int getReadableBytes() {
    return buffer.readableBytes();
  }

  long getConsumedBytes() {
    return consumedBytes;
  }

  /** Advances the reader index. The bytes stay at their indexes until {@link #compact}. */
  void consumeBytes(int byteCount) {
    buffer.skipBytes(byteCount);
    consumedBytes += byteCount;
  }

  /** Frees the consumed bytes. */
  void compact() {
    if (!buffer.isReadable()) {
      discard();
      return;
    }
    if (buffer.readerIndex() > buffer.readableBytes()) {
      ByteBuf remainder = allocator.directBuffer(buffer.readableBytes()).writeBytes(buffer);
      buffer.release();
      buffer = remainder;
    }
    updateAccount();
  }

  void discard() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    updateAccount();
  }

  private void updateAccount() {
    if (buffer.capacity() != accountedBytes) {
      account.addBytes((long) buffer.capacity() - accountedBytes);
      accountedBytes = buffer.capacity();
    }
  }
}
