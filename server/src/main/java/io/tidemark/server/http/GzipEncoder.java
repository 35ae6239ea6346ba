package io.tidemark.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import io.tidemark.server.delivery.BlockCompressor;
import io.tidemark.server.limit.RateLimiter;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Encodes the body of one streaming response as gzip. Each block is compressed without the earlier
 * ones and ends on a byte boundary, so streams with equal blocks share them, a stream holds no
 * compressor, and a client can decode every chunk at once. Not thread-safe.
 */
final class GzipEncoder {
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};

  /** An element of Accept-Encoding that names gzip, unless its weight is zero. */
  private static final Pattern GZIP_CODING =
      Pattern.compile("(?i)gzip(?!\\s*;\\s*q=0(\\.0*)?$)(\\s*;.*)?");

  private static final int STORED_HEADER_BYTES = 5;

  /** About a tenth of a core. */
  private static final long COMPRESSED_BYTES_PER_THREAD_SECOND = 8 << 20;

  private static final FastThreadLocal<byte[]> BLOCK_ARRAYS =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[BlockCompressor.MAX_BLOCK_BYTES];
        }
      };

  private static final FastThreadLocal<Deflater> DEFLATERS =
      new FastThreadLocal<>() {
        @Override
        protected Deflater initialValue() {
          return new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true);
        }
      };

  private final BlockCompressor compressor;
  private final CRC32 checksum = new CRC32();
  private long byteCount;
  private boolean hasWrittenHeader;

  /** Creates an encoder; {@code compressor} is a result of {@link #createCompressor}. */
  GzipEncoder(BlockCompressor compressor) {
    this.compressor = compressor;
  }

  /** Creates the compressor that the streams of one listener share. */
  static BlockCompressor createCompressor(int threadCount, MeterRegistry registry) {
    var limiter =
        new RateLimiter(COMPRESSED_BYTES_PER_THREAD_SECOND * threadCount, System::nanoTime);
    return new BlockCompressor("gzip", GzipEncoder::deflateBlock, limiter, registry);
  }

  /** Returns whether these values of the Accept-Encoding header allow gzip. */
  static boolean isAccepted(List<String> headerValues) {
    return headerValues.stream()
        .flatMap(value -> Arrays.stream(value.split(",", -1)))
        .anyMatch(coding -> GZIP_CODING.matcher(coding.strip()).matches());
  }

  /**
   * Returns deflate blocks, none of them final, or {@code contents} if they would be no smaller.
   */
  private static byte[] deflateBlock(byte[] contents) {
    Deflater deflater = DEFLATERS.get();
    deflater.reset();
    deflater.setInput(contents);
    byte[] output = new byte[contents.length];
    int length = deflater.deflate(output, 0, output.length, Deflater.SYNC_FLUSH);
    return length == output.length ? contents : Arrays.copyOf(output, length);
  }

  /** Returns the encoding of {@code chunk}, which it releases. */
  ByteBuf encodeChunk(ByteBufAllocator allocator, ByteBuf chunk) {
    try {
      byte[] block = BLOCK_ARRAYS.get();
      int blockCount = 1 + chunk.readableBytes() / block.length;
      ByteBuf output =
          startOutput(
              allocator.ioBuffer(
                  HEADER.length + chunk.readableBytes() + STORED_HEADER_BYTES * blockCount));
      while (chunk.isReadable()) {
        int length = Math.min(block.length, chunk.readableBytes());
        chunk.readBytes(block, 0, length);
        checksum.update(block, 0, length);
        byteCount += length;
        byte[] compressed = compressor.compressBlock(block, 0, length);
        if (compressed == null) {
          writeStoredHeader(output, length, /* isFinal= */ false).writeBytes(block, 0, length);
        } else {
          output.writeBytes(compressed);
        }
      }
      return output;
    } finally {
      chunk.release();
    }
  }

  /** Returns what follows the last chunk. */
  ByteBuf createTrailer() {
    return writeStoredHeader(startOutput(Unpooled.buffer()), 0, /* isFinal= */ true)
        .writeIntLE((int) checksum.getValue())
        .writeIntLE((int) byteCount);
  }

  private ByteBuf startOutput(ByteBuf output) {
    boolean isFirst = !hasWrittenHeader;
    hasWrittenHeader = true;
    return isFirst ? output.writeBytes(HEADER) : output;
  }

  private static ByteBuf writeStoredHeader(ByteBuf output, int length, boolean isFinal) {
    return output.writeBoolean(isFinal).writeShortLE(length).writeShortLE(~length);
  }
}
