package io.tidemark.mysql.control;

import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;

/** Runs msync, Java's only ranged fsync, without leaving a mapping behind. Stateless. */
final class MappedRanges {
  /** The first Java release in which {@code java.lang.foreign} is not a preview. */
  private static final int ARENA_RELEASE = 22;

  private MappedRanges() {}

  /** Syncs a range. Linux ignores the request unless {@code channel} is open for writing. */
  static void syncRange(FileChannel channel, long offset, long sizeBytes) throws IOException {
    if (Runtime.version().feature() >= ARENA_RELEASE) {
      syncRangeInArena(channel, offset, sizeBytes);
      return;
    }
    MappedByteBuffer range = channel.map(MapMode.READ_WRITE, offset, sizeBytes);
    try {
      range.force();
    } finally {
      PlatformDependent.freeDirectBuffer(range);
    }
  }

  /** Uses reflection, because the code is compiled for Java 17. */
  private static void syncRangeInArena(FileChannel channel, long offset, long sizeBytes)
      throws IOException {
    try {
      Class<?> arenaClass = Class.forName("java.lang.foreign.Arena");
      try (AutoCloseable arena = (AutoCloseable) arenaClass.getMethod("ofConfined").invoke(null)) {
        Object segment =
            FileChannel.class
                .getMethod("map", MapMode.class, long.class, long.class, arenaClass)
                .invoke(channel, MapMode.READ_WRITE, offset, sizeBytes, arena);
        Class.forName("java.lang.foreign.MemorySegment").getMethod("force").invoke(segment);
      }
    } catch (Exception e) {
      throw new IOException("cannot sync " + sizeBytes + " bytes at offset " + offset, e);
    }
  }
}
