package io.tidemark.server.consensus.raft;

import io.tidemark.server.log.store.StoredEntry;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The most recently appended or read entries. JRaft reads the previous entry from storage for each
 * append, and reads one entry at a time for a lagging follower. Thread-safe.
 */
final class EntryCache {
  private static final int CAPACITY_BYTES = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Map<Long, StoredEntry> entriesByIndex = new LinkedHashMap<>();
  private long heapBytes;
  private volatile Object generation = new Object();

  /** Returns the value to pass to {@link #addEntries} for entries that are read after this call. */
  Object getGeneration() {
    return generation;
  }

  synchronized @Nullable StoredEntry getEntry(long index) {
    return entriesByIndex.get(index);
  }

  synchronized void addEntries(List<StoredEntry> entries, Object readGeneration) {
    if (!readGeneration.equals(generation)) {
      return;
    }
    for (StoredEntry entry : entries) {
      if (entriesByIndex.putIfAbsent(entry.index(), entry) == null) {
        heapBytes += entry.payload().length + ENTRY_OVERHEAD_BYTES;
      }
    }
    for (Iterator<StoredEntry> oldest = entriesByIndex.values().iterator();
        heapBytes > CAPACITY_BYTES;
        oldest.remove()) {
      heapBytes -= oldest.next().payload().length + ENTRY_OVERHEAD_BYTES;
    }
  }

  /** Drops all entries, including those that are being read. */
  synchronized void clear() {
    generation = new Object();
    entriesByIndex.clear();
    heapBytes = 0;
  }
}
