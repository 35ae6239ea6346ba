package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.wire.Frames;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Copies each received frame, exactly once, into an array of its own that decoded rows then share.
 * Netty's cumulating decoder would copy a large frame again each time its buffer grows. Not
 * thread-safe.
 */
final class FrameAssembler {
  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[Frames.HEADER_BYTES]).clear();
  private final IntFunction<byte[]> frameAllocator;
  private @Nullable ByteBuf partialFrame;

  FrameAssembler(IntFunction<byte[]> frameAllocator) {
    this.frameAllocator = frameAllocator;
  }

  /** Returns the next complete frame, or null once {@code input} is consumed. */
  @Nullable ByteBuf readFrame(ByteBuf input) {
    ByteBuf frame = partialFrame;
    if (frame == null) {
      if (!fillBuffer(header, input)) {
        return null;
      }
      frame = createBuffer(Frames.getFrameBytes(header, 0, Frames.MAX_RESPONSE_BYTES));
      frame.writeBytes(header);
      header.clear();
    }
    boolean isComplete = fillBuffer(frame, input);
    partialFrame = isComplete ? null : frame;
    return isComplete ? frame : null;
  }

  private ByteBuf createBuffer(int capacity) {
    return Unpooled.wrappedBuffer(frameAllocator.apply(capacity)).clear();
  }

  private static boolean fillBuffer(ByteBuf target, ByteBuf input) {
    target.writeBytes(input, Math.min(input.readableBytes(), target.writableBytes()));
    return !target.isWritable();
  }
}
