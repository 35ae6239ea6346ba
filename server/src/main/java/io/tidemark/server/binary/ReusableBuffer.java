package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;

/**
 * Returns the same direct buffer for as long as each user releases it before the next one asks,
 * which is the usual case for socket I/O. That bypasses the allocator and keeps the memory in the
 * CPU's cache. Confined to one event loop.
 */
final class ReusableBuffer {
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** Returns an empty buffer of {@code capacityBytes}, which the caller must release. */
  ByteBuf acquireBuffer(ByteBufAllocator allocator, int capacityBytes) {
    if (buffer.refCnt() > 1 || buffer.capacity() != capacityBytes) {
      discardBuffer();
      buffer = allocator.directBuffer(capacityBytes);
    }
    return buffer.clear().retain();
  }

  /** Releases this object's reference. A user that still holds the buffer is unaffected. */
  void discardBuffer() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
  }
}
