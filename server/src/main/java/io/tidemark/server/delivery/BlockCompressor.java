package io.tidemark.server.delivery;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.server.limit.RateLimiter;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Compresses blocks of encoded events once for all subscribers of a listener. It finds a recent
 * block by its contents, so sharing needs no knowledge of formats, filters or permissions. It skips
 * the blocks for which compression does not pay. Thread-safe.
 */
public final class BlockCompressor {
  /** The largest block. With the number of slots, it bounds the memory to 16 MiB. */
  public static final int MAX_BLOCK_BYTES = 16 << 10;

  /** A smaller block saves fewer bytes than the fixed cost of decompressing it is worth. */
  public static final int MIN_BLOCK_BYTES = 768;

  private static final int SLOT_COUNT = 512;

  /** With one slot per checksum, two live blocks would replace each other for every subscriber. */
  private static final int BUCKET_SIZE = 4;

  /** {@code compressed} is null if it would save less than an eighth. */
  private record Block(int checksum, byte[] contents, byte @Nullable [] compressed) {}

  private final AtomicReferenceArray<@Nullable Block> blocks =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private final UnaryOperator<byte[]> codec;
  private final RateLimiter inputLimiter;
  private final Counter inputBytes;
  private final Counter savedBytes;

  /**
   * Creates a compressor.
   *
   * @param codec compresses one block, on any thread
   * @param inputLimiter limits the bytes passed to {@code codec}, and so the CPU time that replays
   *     and subscribers without common blocks can cost
   */
  public BlockCompressor(
      String codecName,
      UnaryOperator<byte[]> codec,
      RateLimiter inputLimiter,
      MeterRegistry registry) {
    this.codec = codec;
    this.inputLimiter = inputLimiter;
    inputBytes = registry.counter("tidemark.compression.input.bytes", "codec", codecName);
    savedBytes = registry.counter("tidemark.compression.saved.bytes", "codec", codecName);
  }

  /**
   * Returns the shared compressed form of a range of at most {@link #MAX_BLOCK_BYTES}, or null if
   * the range is to be sent as it is.
   */
  public byte @Nullable [] compressBlock(byte[] array, int offset, int length) {
    if (length < MIN_BLOCK_BYTES) {
      return null;
    }
    CRC32C crc = new CRC32C();
    crc.update(array, offset, length);
    int checksum = (int) crc.getValue();
    Block block = findBlock(checksum, array, offset, length);
    if (block == null && inputLimiter.tryAcquire(length)) {
      block = addBlock(checksum, Arrays.copyOfRange(array, offset, offset + length));
    }
    if (block == null || block.compressed == null) {
      return null;
    }
    savedBytes.increment(length - block.compressed.length);
    return block.compressed;
  }

  private @Nullable Block findBlock(int checksum, byte[] array, int offset, int length) {
    int firstSlot = getFirstSlot(checksum);
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      Block block = blocks.get(slot);
      if (block != null
          && block.checksum == checksum
          && Arrays.equals(
              block.contents, 0, block.contents.length, array, offset, offset + length)) {
        return block;
      }
    }
    return null;
  }

  /** Replaces the oldest block of a bucket. A race loses a block, which costs only time. */
  private Block addBlock(int checksum, byte[] contents) {
    inputBytes.increment(contents.length);
    byte[] compressed = codec.apply(contents);
    boolean isSmaller = compressed.length <= contents.length - contents.length / 8;
    Block block = new Block(checksum, contents, isSmaller ? compressed : null);
    int firstSlot = getFirstSlot(checksum);
    for (int slot = firstSlot + BUCKET_SIZE - 1; slot > firstSlot; slot--) {
      blocks.set(slot, blocks.get(slot - 1));
    }
    blocks.set(firstSlot, block);
    return block;
  }

  private static int getFirstSlot(int checksum) {
    return checksum & (SLOT_COUNT - BUCKET_SIZE);
  }
}
