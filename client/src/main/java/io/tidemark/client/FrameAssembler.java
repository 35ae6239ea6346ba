package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.wire.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Copies each received frame, exactly once, into an array of its own that decoded rows then share.
 * Netty's cumulating decoder would copy a large frame again each time its buffer grows. Not
 * thread-safe.
 */
final class FrameAssembler {
  private final ByteBuf header = createBuffer(Frames.HEADER_BYTES);
  private @Nullable ByteBuf partialFrame;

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

  private static ByteBuf createBuffer(int capacity) {
    return Unpooled.wrappedBuffer(new byte[capacity]).clear();
  }

  private static boolean fillBuffer(ByteBuf target, ByteBuf input) {
    target.writeBytes(input, Math.min(input.readableBytes(), target.writableBytes()));
    return !target.isWritable();
  }
}
