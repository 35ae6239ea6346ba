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

  private final String description;
  private final int heapDivisor;

  HeapLimit(String description, int heapDivisor) {
    this.description = description;
    this.heapDivisor = heapDivisor;
  }

  /** Throws {@code REQUEST_TOO_LARGE} if {@code byteCount} exceeds this limit. */
  public void checkSize(long byteCount) {
    if (byteCount > getMaxBytes()) {
      throw createSizeError(byteCount);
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
}
