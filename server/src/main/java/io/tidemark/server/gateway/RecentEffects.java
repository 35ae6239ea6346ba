package io.tidemark.server.gateway;

import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's most recent transactions, over which results of upstream reads are brought up to
 * date. It retains only as many as recent reads have needed, because the garbage collector copies
 * them in a pause. See journal/decisions/hot-path.md. One thread may write while any number read.
 */
final class RecentEffects implements DecodedTransactionSource {
  static final int MIN_RETAINED_COUNT = 128;
  static final int CAPACITY = 1 << 12;

  /** The retained count shrinks by one per this many transactions. */
  static final int DECAY_INTERVAL = 16;

  private final long maxBytes;
  private final AtomicReferenceArray<@Nullable DecodedTransaction> transactions =
      new AtomicReferenceArray<>(CAPACITY);
  private final long[] sizesBytes = new long[CAPACITY];
  private final AtomicInteger maxCount = new AtomicInteger(MIN_RETAINED_COUNT);
  private long oldestPosition;
  private int count;
  private long retainedBytes;

  RecentEffects(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds the next transaction, which is retained even if it exceeds the limit. */
  void addTransaction(DecodedTransaction transaction, long sizeBytes) {
    long position = transaction.position();
    if (position % DECAY_INTERVAL == 0) {
      maxCount.updateAndGet(current -> Math.max(MIN_RETAINED_COUNT, current - 1));
    }
    while (count > 0
        && (count >= maxCount.get()
            || retainedBytes + sizeBytes > maxBytes
            || position != oldestPosition + count)) {
      removeOldest();
    }
    oldestPosition = position - count++;
    transactions.set(toSlot(position), transaction);
    sizesBytes[toSlot(position)] = sizeBytes;
    retainedBytes += sizeBytes;
  }

  /** Records that a read's result had to be brought over {@code spanCount} transactions. */
  void recordReadSpan(long spanCount) {
    maxCount.accumulateAndGet((int) Math.min(CAPACITY, 2 * spanCount), Math::max);
  }

  void clear() {
    while (count > 0) {
      removeOldest();
    }
  }

  @Override
  public @Nullable DecodedTransaction getDecoded(long position) {
    DecodedTransaction transaction = transactions.get(toSlot(position));
    return transaction != null && transaction.position() == position ? transaction : null;
  }

  private void removeOldest() {
    int slot = toSlot(oldestPosition++);
    transactions.set(slot, null);
    retainedBytes -= sizesBytes[slot];
    count--;
  }

  private static int toSlot(long position) {
    return (int) position & (CAPACITY - 1);
  }
}
