package io.tidemark.server.delivery;

import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/**
 * Splits the log into ranges of about one batch. Whether a transaction ends a range depends on its
 * own position and size, so readers that start at different positions reach the same boundaries.
 * Stateless and thread-safe.
 */
final class LogRange {
  private static final long BINARY_TARGET_BYTES = 256 << 10;

  /** JSON is larger, and only the first batch of each range is encoded in parallel. */
  private static final long JSON_TARGET_BYTES = 96 << 10;

  /** The approximate size of the binlog events without rows, which JSON does not expand. */
  private static final int ENVELOPE_BYTES = 330;

  private static final int MAX_SIZE_FACTOR = 4;

  private LogRange() {}

  /** Reads at least one transaction, up to the end of its range or {@code lastPosition}. */
  static Deque<LoggedTransaction> readTransactions(
      LogCursor cursor, long lastPosition, EventFormat format) {
    long targetBytes = format.isJson() ? JSON_TARGET_BYTES : BINARY_TARGET_BYTES;
    Deque<LoggedTransaction> transactions = new ArrayDeque<>();
    long byteCount = 0;
    LoggedTransaction transaction;
    do {
      transaction = Objects.requireNonNull(cursor.poll(), "the position is not committed");
      transactions.add(transaction);
      byteCount += transaction.getSizeBytes();
    } while (cursor.getPosition() < lastPosition
        && byteCount < MAX_SIZE_FACTOR * targetBytes
        && !endsRange(transaction, targetBytes, format.isJson() ? ENVELOPE_BYTES : 0));
    return transactions;
  }

  private static boolean endsRange(
      LoggedTransaction transaction, long targetBytes, int ignoredBytes) {
    long sizeBytes = transaction.getSizeBytes();
    long fittingCount = targetBytes / Math.max(1 + sizeBytes / 4, sizeBytes - ignoredBytes);
    return fittingCount == 0 || transaction.getPosition() % Long.highestOneBit(fittingCount) == 0;
  }
}
