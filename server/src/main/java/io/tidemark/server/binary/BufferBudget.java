package io.tidemark.server.binary;

import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory that connections retain because their peers are slow. An array that several
 * connections are sending, such as a large row, counts once. Thread-safe.
 */
final class BufferBudget {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();

  BufferBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Adds to the usage, or subtracts from it if {@code byteCount} is negative. */
  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  synchronized void retainArray(byte[] array) {
    if (referenceCounts.merge(array, 1, Integer::sum) == 1) {
      addBytes(array.length);
    }
  }

  synchronized void releaseArray(byte[] array) {
    if (referenceCounts.merge(array, -1, Integer::sum) == 0) {
      referenceCounts.remove(array);
      addBytes(-array.length);
    }
  }

  boolean isExhausted() {
    return usedBytes.get() >= capacityBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
