package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Frames;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Copies each received frame, exactly once, into an array of its own that decoded rows then share.
 * Netty's cumulating decoder would copy a large frame again each time its buffer grows. Not
 * thread-safe.
 */
final class FrameAssembler {
  /** Learns of each frame that is discarded because the allocator refused it. */
  interface RefusalListener {
    void onFrameRefused(byte type, int id, TidemarkException error);
  }

  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[Frames.HEADER_BYTES]).clear();
  private final IntFunction<byte[]> frameAllocator;
  private @Nullable ByteBuf partialFrame;
  private int bytesToDiscard;

  FrameAssembler(IntFunction<byte[]> frameAllocator) {
    this.frameAllocator = frameAllocator;
  }

  /** Returns the next complete frame, or null once {@code input} is consumed. */
  @Nullable ByteBuf readFrame(ByteBuf input, RefusalListener refusalListener) {
    ByteBuf frame = partialFrame;
    while (frame == null) {
      int discardedBytes = Math.min(bytesToDiscard, input.readableBytes());
      input.skipBytes(discardedBytes);
      bytesToDiscard -= discardedBytes;
      if (!fillBuffer(header, input)) {
        return null;
      }
      frame = startFrame(refusalListener);
      header.clear();
    }
    boolean isComplete = fillBuffer(frame, input);
    partialFrame = isComplete ? null : frame;
    return isComplete ? frame : null;
  }

  /** Returns a buffer that holds the header, or null if the allocator refuses the frame. */
  private @Nullable ByteBuf startFrame(RefusalListener refusalListener) {
    int frameBytes = Frames.getFrameBytes(header, 0, Frames.MAX_RESPONSE_BYTES);
    try {
      return Unpooled.wrappedBuffer(frameAllocator.apply(frameBytes)).clear().writeBytes(header);
    } catch (TidemarkException e) {
      bytesToDiscard = frameBytes - Frames.HEADER_BYTES;
      refusalListener.onFrameRefused(Frames.getType(header, 0), Frames.getId(header, 0), e);
      return null;
    }
  }

  private static boolean fillBuffer(ByteBuf target, ByteBuf input) {
    target.writeBytes(input, Math.min(input.readableBytes(), target.writableBytes()));
    return !target.isWritable();
  }
}
