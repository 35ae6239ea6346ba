package io.tidemark.protocol;

/**
 * Refuses a buffer whose size depends on one row, before its allocation could exhaust the heap and
 * end a node. Thread-safe.
 */
public enum HeapLimit {
  /** The values of one row, of which decoding holds several copies. */
  ROW("a row", 7),
  /** One event or read result in its wire or JSON encoding. */
  MESSAGE("an encoded event or result", 4),

  /** One frame from another node, which holds two rows for an update and is not copied. */
  FRAME("a received event or result", 3);

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Smaller buffers are not checked, because the limits on threads and queues bound their sum. */
  public static final long LARGE_BUFFER_BYTES = Math.min(HEAP_BYTES / 64, 256 << 20);

  private static final long MAX_BUFFER_BYTES = 1 << 30;
  private static final long RESERVED_BYTES = HEAP_BYTES / 8;

  private final String description;
  private final int heapDivisor;

  HeapLimit(String description, int heapDivisor) {
    this.description = description;
    this.heapDivisor = heapDivisor;
  }

  /**
   * Returns if {@code copyCount} more buffers of {@code byteCount} bytes fit in the heap.
   *
   * @throws TidemarkException {@code REQUEST_TOO_LARGE} if {@code byteCount} exceeds this limit, or
   *     {@code OVERLOADED} if other requests hold the memory now
   */
  public void checkAllocation(long byteCount, int copyCount) {
    if (byteCount < LARGE_BUFFER_BYTES) {
      return;
    }
    if (byteCount > getMaxBytes()) {
      throw createSizeError(byteCount);
    }
    long requiredBytes = byteCount * copyCount + RESERVED_BYTES;
    if (getFreeBytes() < requiredBytes) {
      System.gc(); // Only a collection shows how much of the used heap is garbage.
      if (getFreeBytes() < requiredBytes) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED,
            "the node's heap has no room for %s of %d bytes now".formatted(description, byteCount));
      }
    }
  }

  /** Returns the size of the largest buffer that this limit admits. */
  public long getMaxBytes() {
    return Math.min(MAX_BUFFER_BYTES, HEAP_BYTES / heapDivisor);
  }

  /** Returns the {@code REQUEST_TOO_LARGE} error for a {@code byteCount} above this limit. */
  public TidemarkException createSizeError(long byteCount) {
    return TidemarkException.of(
        ErrorCode.REQUEST_TOO_LARGE,
        "%s of at least %d bytes exceeds the limit of %d bytes, which is 1/%d of the node's heap (-Xmx) and at most 1 GiB"
            .formatted(description, byteCount, getMaxBytes(), heapDivisor));
  }

  private static long getFreeBytes() {
    Runtime runtime = Runtime.getRuntime();
    return HEAP_BYTES - runtime.totalMemory() + runtime.freeMemory();
  }
}
