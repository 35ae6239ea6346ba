package io.tidemark.server.gateway;

import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's most recent transactions, over which results of upstream reads are brought up to
 * date. One thread may write while any number read.
 */
final class RecentEffects implements DecodedTransactionSource {
  private static final int CAPACITY = 1 << 12;

  private record Entry(DecodedTransaction transaction, long sizeBytes) {}

  private final long maxBytes;
  private final Map<Long, DecodedTransaction> transactionsByPosition = new ConcurrentHashMap<>();
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long retainedBytes;

  RecentEffects(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds the next transaction, which is retained even if it exceeds the limit. */
  void addTransaction(DecodedTransaction transaction, long sizeBytes) {
    while (!entries.isEmpty()
        && (entries.size() == CAPACITY || retainedBytes + sizeBytes > maxBytes)) {
      Entry oldest = entries.remove();
      transactionsByPosition.remove(oldest.transaction().position());
      retainedBytes -= oldest.sizeBytes();
    }
    entries.add(new Entry(transaction, sizeBytes));
    transactionsByPosition.put(transaction.position(), transaction);
    retainedBytes += sizeBytes;
  }

  void clear() {
    transactionsByPosition.clear();
    entries.clear();
    retainedBytes = 0;
  }

  @Override
  public @Nullable DecodedTransaction getDecoded(long position) {
    return transactionsByPosition.get(position);
  }
}
