package io.tidemark.server.delivery;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Attaches a {@link BatchIndex} to each batch that a subscriber with a selection reads, and
 * detaches the oldest ones beyond a memory budget of their own. Selections therefore never evict
 * the batches of other subscribers. A hit takes no lock. Thread-safe.
 */
final class BatchIndexCache {
  private static final int GROUP_OVERHEAD_BYTES = 600;

  /** The cache's lock guards the fields. */
  private static final class Entry {
    final EncodedBatch batch;
    long byteCount;
    boolean isEvicted;

    Entry(EncodedBatch batch) {
      this.batch = batch;
    }
  }

  private final long capacityBytes;
  private final Queue<Entry> entriesByAge = new ArrayDeque<>();
  private long retainedBytes;

  BatchIndexCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the index of the binary {@code batch}. */
  BatchIndex getIndex(EncodedBatch batch) {
    BatchIndex index = batch.getIndex();
    if (index != null) {
      return index;
    }
    return batch.isLarge() ? new BatchIndex(batch, byteCount -> {}) : attachIndex(batch);
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  private synchronized BatchIndex attachIndex(EncodedBatch batch) {
    BatchIndex index = batch.getIndex();
    if (index == null) {
      var entry = new Entry(batch);
      index = new BatchIndex(batch, byteCount -> addBytes(entry, byteCount));
      batch.setIndex(index);
      entriesByAge.add(entry);
      // The entry can outlive the batch's own cache entry.
      addBytes(entry, batch.getRetainedBytes() + (long) GROUP_OVERHEAD_BYTES * index.groups.length);
    }
    return index;
  }

  private synchronized void addBytes(Entry entry, long byteCount) {
    if (entry.isEvicted) {
      return;
    }
    entry.byteCount += byteCount;
    retainedBytes += byteCount;
    while (retainedBytes > capacityBytes) {
      Entry oldest = entriesByAge.remove();
      oldest.isEvicted = true;
      oldest.batch.setIndex(null);
      retainedBytes -= oldest.byteCount;
    }
  }
}
