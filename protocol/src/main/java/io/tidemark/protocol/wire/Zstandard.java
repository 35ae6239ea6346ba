package io.tidemark.protocol.wire;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.util.concurrent.FastThreadLocal;
import org.slf4j.LoggerFactory;

/**
 * The native zstd library, which is optional: only {@link #isAvailable} works without it. A
 * decompressor in Java costs more CPU than the saved bytes do; see
 * journal/decisions/compact-frames.md. Thread-safe.
 */
public final class Zstandard {
  private static final boolean IS_AVAILABLE = tryLoadLibrary();

  private Zstandard() {}

  /** Returns whether the library is on the class path and runs on this platform. */
  public static boolean isAvailable() {
    return IS_AVAILABLE;
  }

  /** Returns one zstd frame with the contents of {@code input}. */
  public static byte[] compressBytes(byte[] input) {
    return Library.compressBytes(input);
  }

  /**
   * Returns the number of bytes written from {@code outputOffset} on.
   *
   * @throws IllegalArgumentException if the input is corrupt, or its contents do not fit
   */
  static int decompressBytes(
      byte[] input, int offset, int length, byte[] output, int outputOffset) {
    if (!IS_AVAILABLE) {
      throw new IllegalArgumentException("a block is compressed, but zstd is not available");
    }
    return Library.decompressBytes(input, offset, length, output, outputOffset);
  }

  private static boolean tryLoadLibrary() {
    try {
      Library.loadLibrary();
      return true;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(Zstandard.class)
          .info("Events are not compressed, because zstd-jni is not available: {}", e.toString());
      return false;
    }
  }

  /** A class of its own, so that the outer one can be linked without the library's classes. */
  private static final class Library {
    static final FastThreadLocal<ZstdCompressCtx> COMPRESSORS =
        new FastThreadLocal<>() {
          @Override
          protected ZstdCompressCtx initialValue() {
            return new ZstdCompressCtx().setLevel(1);
          }

          @Override
          protected void onRemoval(ZstdCompressCtx context) {
            context.close();
          }
        };

    static final FastThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
        new FastThreadLocal<>() {
          @Override
          protected ZstdDecompressCtx initialValue() {
            return new ZstdDecompressCtx();
          }

          @Override
          protected void onRemoval(ZstdDecompressCtx context) {
            context.close();
          }
        };

    static void loadLibrary() {
      new ZstdDecompressCtx().close();
    }

    static byte[] compressBytes(byte[] input) {
      return COMPRESSORS.get().compress(input);
    }

    static int decompressBytes(
        byte[] input, int offset, int length, byte[] output, int outputOffset) {
      try {
        return DECOMPRESSORS
            .get()
            .decompressByteArray(
                output, outputOffset, output.length - outputOffset, input, offset, length);
      } catch (ZstdException e) {
        throw new IllegalArgumentException("cannot decompress a block: " + e.getMessage(), e);
      }
    }
  }
}
