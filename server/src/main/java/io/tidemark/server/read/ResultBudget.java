package io.tidemark.server.read;

import io.tidemark.server.cache.RowSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Bounds the memory of query results that wait for a dispatcher's thread. A result that several
 * reads share counts once. Thread-safe.
 */
final class ResultBudget {
  /** The limits on the number of waiting reads already bound results up to this size. */
  private static final int MAX_UNCOUNTED_BYTES = 1 << 10;

  private final long capacityBytes;
  private final IdentityHashMap<List<RowSet>, Integer> referenceCounts = new IdentityHashMap<>();
  private long usedBytes;

  ResultBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns false if other results already use {@code capacityBytes}. */
  boolean tryRetain(List<RowSet> rows) {
    long byteCount = RowSet.countBytes(rows);
    if (byteCount <= MAX_UNCOUNTED_BYTES) {
      return true;
    }
    synchronized (this) {
      if (usedBytes >= capacityBytes && !referenceCounts.containsKey(rows)) {
        return false;
      }
      if (referenceCounts.merge(rows, 1, Integer::sum) == 1) {
        usedBytes += byteCount;
      }
      return true;
    }
  }

  /** Undoes one successful {@link #tryRetain}. */
  void release(List<RowSet> rows) {
    long byteCount = RowSet.countBytes(rows);
    if (byteCount <= MAX_UNCOUNTED_BYTES) {
      return;
    }
    synchronized (this) {
      if (referenceCounts.merge(rows, -1, Integer::sum) == 0) {
        referenceCounts.remove(rows);
        usedBytes -= byteCount;
      }
    }
  }
}
