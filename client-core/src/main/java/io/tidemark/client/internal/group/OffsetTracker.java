package io.tidemark.client.internal.group;

import io.tidemark.protocol.StartPosition;
import org.jspecify.annotations.Nullable;

/**
 * Computes the offset of events that finish out of order. It stores only the unfinished ones, so
 * any number of events can finish after a slow one. Not thread-safe.
 */
final class OffsetTracker {
  /** An unfinished event, in a circular list. */
  static final class Entry {
    final long sequence;
    private Entry previous = this;
    private Entry next = this;

    /** The offset once this entry and all earlier ones are finished. */
    private @Nullable StartPosition offset;

    private Entry(long sequence) {
      this.sequence = sequence;
    }
  }

  private final Entry sentinel = new Entry(Long.MAX_VALUE);
  private long nextSequence;

  @Nullable StartPosition getOffset() {
    return sentinel.offset;
  }

  /** Returns the sequence of the oldest unfinished event, or {@code Long.MAX_VALUE}. */
  long getOldestSequence() {
    return sentinel.next.sequence;
  }

  Entry addEntry() {
    Entry entry = new Entry(nextSequence++);
    entry.previous = sentinel.previous;
    entry.next = sentinel;
    entry.previous.next = entry;
    sentinel.previous = entry;
    return entry;
  }

  /** Records that {@code offset} resumes after all entries so far. */
  void addOffset(StartPosition offset) {
    sentinel.previous.offset = offset;
  }

  void finishEntry(Entry entry) {
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    if (entry.offset != null) {
      entry.previous.offset = entry.offset;
    }
  }
}
