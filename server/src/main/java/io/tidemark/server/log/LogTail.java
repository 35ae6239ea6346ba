package io.tidemark.server.log;

import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed entries and their transactions, in memory.
 *
 * <p>The other two nodes can commit an entry before this node has stored it, so only stored entries
 * are evicted. Raft bounds the rest. Thread-safe.
 */
final class LogTail {
  private static final int ENTRY_OVERHEAD_BYTES = 96;
  private static final int TRANSACTION_OVERHEAD_BYTES = 560;

  private record TailEntry(StoredEntry entry, int transactionCount) {
    long getHeapBytes() {
      return (long) transactionCount * TRANSACTION_OVERHEAD_BYTES
          + entry.payload().length
          + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final long capacityBytes;
  private final NumberedQueue<TailEntry> entriesByIndex = new NumberedQueue<>();
  private final NumberedQueue<CommittedTransaction> transactionsByPosition = new NumberedQueue<>();
  private long heapBytes;

  LogTail(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Empties the tail, so that it continues after {@code state}. */
  synchronized void reset(LogState state) {
    entriesByIndex.reset(state.getIndex() + 1);
    transactionsByPosition.reset(state.getPosition() + 1);
    heapBytes = 0;
  }

  synchronized void addEntry(
      StoredEntry entry, List<CommittedTransaction> transactions, Predicate<EntryId> isStored) {
    TailEntry added = new TailEntry(entry, transactions.size());
    entriesByIndex.add(added);
    transactions.forEach(transactionsByPosition::add);
    heapBytes += added.getHeapBytes();
    while (heapBytes > capacityBytes) {
      TailEntry oldest = entriesByIndex.get(entriesByIndex.getFirstNumber());
      if (!isStored.test(oldest.entry().getId()) && !isStored.test(entry.getId())) {
        return;
      }
      entriesByIndex.removeFirst();
      for (int count = 0; count < oldest.transactionCount(); count++) {
        transactionsByPosition.removeFirst();
      }
      heapBytes -= oldest.getHeapBytes();
    }
  }

  synchronized long getFirstIndex() {
    return entriesByIndex.getFirstNumber();
  }

  synchronized long getLastIndex() {
    return entriesByIndex.getLastNumber();
  }

  synchronized @Nullable StoredEntry getEntry(long index) {
    return entriesByIndex.contains(index) ? entriesByIndex.get(index).entry() : null;
  }

  synchronized @Nullable CommittedTransaction getTransaction(long position) {
    return transactionsByPosition.contains(position) ? transactionsByPosition.get(position) : null;
  }

  /** Returns the last position in the tail whose prefix matches, or {@code NO_POSITION}. */
  synchronized long findLastPosition(Predicate<PrefixSummary> predicate) {
    long firstPosition = transactionsByPosition.getFirstNumber();
    long match =
        BinarySearch.findLastMatch(
            firstPosition,
            transactionsByPosition.getLastNumber(),
            position -> predicate.test(transactionsByPosition.get(position).prefix()));
    return match < firstPosition ? CommittedLog.NO_POSITION : match;
  }
}
