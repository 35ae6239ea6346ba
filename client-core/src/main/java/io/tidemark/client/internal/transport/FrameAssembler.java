package io.tidemark.client.internal.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Copies each received frame, exactly once, into an array of its own that decoded rows then share.
 * Netty's cumulating decoder would copy a large frame again each time its buffer grows. Not
 * thread-safe.
 */
public final class FrameAssembler {
  /** Learns of each frame that is discarded because the allocator refused it. */
  public interface RefusalListener {
    void onFrameRefused(byte type, int id, TidemarkException error);
  }

  /** Holds a header that spans two inputs. */
  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[Frames.HEADER_BYTES]).clear();

  private final FrameAllocator frameAllocator;
  private @Nullable ByteBuf partialFrame;
  private byte @Nullable [] allocatedArray;
  private int bytesToDiscard;

  public FrameAssembler(FrameAllocator frameAllocator) {
    this.frameAllocator = frameAllocator;
  }

  /** Returns the next complete frame, or null once {@code input} is consumed. */
  public @Nullable ByteBuf readFrame(ByteBuf input, RefusalListener refusalListener) {
    ByteBuf frame = partialFrame;
    while (frame == null) {
      releaseFrame();
      int discardedBytes = Math.min(bytesToDiscard, input.readableBytes());
      input.skipBytes(discardedBytes);
      bytesToDiscard -= discardedBytes;
      if (!header.isReadable() && input.isReadable(Frames.HEADER_BYTES)) {
        frame = startFrame(input, refusalListener);
      } else if (fillBuffer(header, input)) {
        frame = startFrame(header, refusalListener);
        header.clear();
      } else {
        return null;
      }
    }
    boolean isComplete = fillBuffer(frame, input);
    partialFrame = isComplete ? null : frame;
    return isComplete ? frame : null;
  }

  /** Returns the last frame to the allocator. Call it when the connection closes. */
  void releaseFrame() {
    if (allocatedArray != null) {
      frameAllocator.releaseFrame(allocatedArray);
      allocatedArray = null;
      partialFrame = null;
    }
  }

  /** Returns a buffer for the frame that starts in {@code source}, or null if it is refused. */
  private @Nullable ByteBuf startFrame(ByteBuf source, RefusalListener refusalListener) {
    int index = source.readerIndex();
    int frameBytes = Frames.getFrameBytes(source, index, Frames.MAX_RESPONSE_BYTES);
    try {
      allocatedArray = frameAllocator.allocateFrame(frameBytes);
      ByteBuf frame = Unpooled.wrappedBuffer(allocatedArray).clear();
      return header.isReadable() ? frame.writeBytes(header) : frame;
    } catch (TidemarkException e) {
      bytesToDiscard = frameBytes - header.readableBytes();
      refusalListener.onFrameRefused(Frames.getType(source, index), Frames.getId(source, index), e);
      return null;
    }
  }

  private static boolean fillBuffer(ByteBuf target, ByteBuf input) {
    target.writeBytes(input, Math.min(input.readableBytes(), target.writableBytes()));
    return !target.isWritable();
  }
}
