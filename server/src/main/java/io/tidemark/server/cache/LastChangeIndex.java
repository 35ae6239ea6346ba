package io.tidemark.server.cache;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Maps the hash of a key to the last effect that wrote it, in 8 bytes, and so outlasts the key's
 * record. Keys with equal bucket and tag share one entry, which has the last effect on any of them.
 * So an entry is never older than a write of its key, but may be another key's. See
 * journal/decisions/uncached-replays.md.
 *
 * <p>One thread may write while any number read under the cache's lock.
 */
final class LastChangeIndex {
  /** The result for a key without an entry. It precedes every effect. */
  static final long NO_SEQUENCE = -1;

  // An entry is a position, the index of the effect and a tag, or 0 if it is empty.
  private static final int TAG_BITS = 14;
  private static final int INDEX_BITS = 7;
  private static final int POSITION_SHIFT = TAG_BITS + INDEX_BITS;
  private static final long TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int UNKNOWN_INDEX = (1 << INDEX_BITS) - 1;
  private static final long MAX_POSITION = Long.MAX_VALUE >>> POSITION_SHIFT;

  /** The tag skips the hash's low bits, which are poorly mixed, and its bucket's high ones. */
  private static final int TAG_SHIFT = 18;

  private static final int BUCKET_SIZE = 8;
  private static final int MAX_BUCKET_COUNT = 1 << 26;

  private final int bucketCount;
  private final AtomicLongArray entries;

  LastChangeIndex(long keyCount) {
    bucketCount = (int) Math.min(MAX_BUCKET_COUNT, 1 + keyCount / BUCKET_SIZE);
    entries = new AtomicLongArray(bucketCount * BUCKET_SIZE);
  }

  /** Replaces the entry of {@code hash}, or else the oldest one of its bucket. */
  void recordChange(long hash, long sequence) {
    long tag = (hash >>> TAG_SHIFT) & TAG_MASK;
    int firstSlot = RowStore.reduceHash(hash, bucketCount) * BUCKET_SIZE;
    int selectedSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = entries.getPlain(slot);
      if (entry != 0 && (entry & TAG_MASK) == tag) {
        selectedSlot = slot;
        break;
      }
      selectedSlot = entry < entries.getPlain(selectedSlot) ? slot : selectedSlot;
    }
    long position = Sequence.getPosition(sequence);
    long index = Math.min(UNKNOWN_INDEX, Sequence.getEffectIndex(sequence));
    entries.setRelease(
        selectedSlot,
        position > MAX_POSITION ? 0 : position << POSITION_SHIFT | index << TAG_BITS | tag);
  }

  /**
   * Returns the {@link Sequence} number of the entry of {@code hash}, or {@link #NO_SEQUENCE}. For
   * a late effect of a transaction it is that of the transaction's end.
   */
  long findLastChange(long hash) {
    long tag = (hash >>> TAG_SHIFT) & TAG_MASK;
    int firstSlot = RowStore.reduceHash(hash, bucketCount) * BUCKET_SIZE;
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = entries.get(slot);
      if (entry != 0 && (entry & TAG_MASK) == tag) {
        long position = entry >>> POSITION_SHIFT;
        int index = (int) (entry >>> TAG_BITS) & UNKNOWN_INDEX;
        return index == UNKNOWN_INDEX
            ? Sequence.endOf(position)
            : Sequence.ofEffect(position, index);
      }
    }
    return NO_SEQUENCE;
  }
}
