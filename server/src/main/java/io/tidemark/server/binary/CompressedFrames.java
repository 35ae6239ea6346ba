package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.wire.CompressedEventsCodec;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.server.delivery.BlockCompressor;
import io.tidemark.server.delivery.Delivery;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Builds COMPRESSED_EVENTS frames in the buffers of one I/O thread. Not thread-safe. */
final class CompressedFrames {
  /**
   * With few subscribers, smaller frames are rarely shared, and compressing them costs both sides
   * more CPU time than the saved bytes do. See journal/decisions/hot-path.md.
   */
  private static final int MIN_UNSHARED_BYTES = 8 << 10;

  private final BlockCompressor compressor;
  private final BooleanSupplier hasLargeFanOut;
  private final ByteBuf expanded = Unpooled.buffer(0);
  private final ByteBuf compressed = Unpooled.buffer(0);
  private final Delivery.BytesConsumer appendEvents = expanded::writeBytes;
  private final IntConsumer addBlockEnd = this::addBlockEnd;
  private int[] blockEndOffsets = new int[8];
  private int blockCount;

  CompressedFrames(BlockCompressor compressor, BooleanSupplier hasLargeFanOut) {
    this.hasLargeFanOut = hasLargeFanOut;
    this.compressor = compressor;
  }

  /** Returns whether an EVENTS frame with this header and these events is worth compressing. */
  boolean shouldCompress(int headerBytes, int eventBytes) {
    return eventBytes
            >= (hasLargeFanOut.getAsBoolean()
                ? BlockCompressor.MIN_BLOCK_BYTES
                : MIN_UNSHARED_BYTES)
        && eventBytes <= CompressedEventsCodec.MAX_EXPANDED_BYTES - headerBytes;
  }

  /**
   * Moves the header of an EVENTS frame out of {@code output}, and consumes the events. Returns the
   * whole frame in a heap buffer that is valid until the next call. It is still an EVENTS frame if
   * no block was compressed.
   *
   * @param frameIndex the start of the header, which ends at the writer index
   */
  ByteBuf compressFrame(ByteBuf output, int frameIndex, Delivery delivery) {
    int headerBytes = output.writerIndex() - frameIndex;
    expanded.clear().writeBytes(output, frameIndex, headerBytes);
    output.writerIndex(frameIndex);
    blockCount = 0;
    delivery.forEachBlockEnd(addBlockEnd);
    delivery.forEachRange(appendEvents);

    byte[] array = expanded.array();
    CompressedEventsCodec.beginFrame(
        compressed.clear(), Frames.getId(expanded, 0), expanded.writerIndex());
    CompressedEventsCodec.writeBlock(
        compressed, array, Frames.HEADER_BYTES, headerBytes - Frames.HEADER_BYTES, false);
    int offset = headerBytes;
    for (int index = 0; index < blockCount; index++) {
      int endOffset = headerBytes + blockEndOffsets[index];
      while (offset < endOffset) {
        int length = Math.min(endOffset - offset, BlockCompressor.MAX_BLOCK_BYTES);
        writeBlock(array, offset, length);
        offset += length;
      }
    }
    Frames.endFrame(compressed, 0);
    return compressed.writerIndex() < expanded.writerIndex() ? compressed : expanded;
  }

  private void writeBlock(byte[] array, int offset, int length) {
    byte[] block = compressor.compressBlock(array, offset, length);
    if (block == null) {
      CompressedEventsCodec.writeBlock(compressed, array, offset, length, false);
    } else {
      CompressedEventsCodec.writeBlock(compressed, block, 0, block.length, true);
    }
  }

  private void addBlockEnd(int endOffset) {
    if (blockCount == blockEndOffsets.length) {
      blockEndOffsets = Arrays.copyOf(blockEndOffsets, 2 * blockCount);
    }
    blockEndOffsets[blockCount++] = endOffset;
  }
}
