package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Reads a ready socket once, into its thread's buffer. Confined to the channel's event loop. */
final class ReceiveAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** One connection's turn on its thread handles about 400 reads at most. */
  private static final int MAX_BYTES_PER_TURN = 16 << 10;

  private final ReusableBuffer buffer;

  ReceiveAllocator(ReusableBuffer buffer) {
    super(1);
    this.buffer = buffer;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return MAX_BYTES_PER_TURN;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return buffer.acquireBuffer(allocator, MAX_BYTES_PER_TURN);
      }
    };
  }
}
