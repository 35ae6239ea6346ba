package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.row.ByteReader;

/**
 * Encodes and decodes COMPRESSED_EVENTS frames, each of which stands for one EVENTS frame. The
 * payload is that frame's length, and then its payload in blocks, each compressed or as it is. A
 * block depends on nothing else, so a server compresses it once for all subscribers. Stateless and
 * thread-safe.
 */
public final class CompressedEventsCodec {
  /** The largest EVENTS frame that can be compressed. It bounds what a client allocates. */
  public static final int MAX_EXPANDED_BYTES = 512 << 10;

  private CompressedEventsCodec() {}

  /** Starts a frame, which continues with blocks and {@link Frames#endFrame}; returns its index. */
  public static int beginFrame(ByteBuf output, int subscriptionId, int expandedFrameBytes) {
    int frameIndex = Frames.beginFrame(output, FrameType.COMPRESSED_EVENTS, subscriptionId);
    Fields.writeVarint(output, expandedFrameBytes);
    return frameIndex;
  }

  /** Appends a block; a compressed one is a result of {@link Zstandard#compressBytes}. */
  public static void writeBlock(
      ByteBuf output, byte[] array, int offset, int length, boolean isCompressed) {
    Fields.writeVarint(output, 2L * length + (isCompressed ? 1 : 0))
        .writeBytes(array, offset, length);
  }

  /** Returns the EVENTS frame for which {@code frame}, an unpooled heap buffer, stands. */
  public static ByteBuf expandFrame(ByteBuf frame) {
    try {
      ByteReader input = Fields.openReadableBytes(new ByteReader(), frame);
      input.skipBytes(Frames.HEADER_BYTES);
      byte[] expanded = new byte[input.readBoundedVarint(MAX_EXPANDED_BYTES)];
      ByteBuf output = Unpooled.wrappedBuffer(expanded).clear();
      Frames.beginFrame(output, FrameType.EVENTS, Frames.getId(frame, frame.readerIndex()));
      while (input.getRemainingBytes() > 0) {
        expandBlock(input, output);
      }
      if (output.isWritable()) {
        throw Fields.createMalformedError("the blocks lack " + output.writableBytes() + " bytes");
      }
      return output.setInt(0, expanded.length);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  private static void expandBlock(ByteReader input, ByteBuf output) {
    int header = input.readBoundedVarint(Integer.MAX_VALUE);
    int length = header >>> 1;
    int offset = input.skipBytes(length);
    if ((header & 1) == 0) {
      output.writeBytes(input.getArray(), offset, length);
      return;
    }
    int outputOffset = output.writerIndex();
    output.writerIndex(
        outputOffset
            + Zstandard.decompressBytes(
                input.getArray(), offset, length, output.array(), outputOffset));
  }
}
