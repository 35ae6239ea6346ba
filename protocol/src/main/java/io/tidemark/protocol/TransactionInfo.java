package io.tidemark.protocol;

/**
 * The transaction that caused an event. Immutable and thread-safe.
 *
 * @param gtid the MySQL GTID; empty for a snapshot row
 * @param commitTimeMs the commit time on the primary in Unix milliseconds; for a snapshot row, the
 *     time of the scan
 * @param eventCount the transaction's number of events in all tables; 0 for a snapshot row
 */
public record TransactionInfo(String gtid, long commitTimeMs, int eventCount) {
  /** Returns the value for snapshot rows that were scanned at {@code scanTimeMs}. */
  public static TransactionInfo forSnapshot(long scanTimeMs) {
    return new TransactionInfo("", scanTimeMs, 0);
  }
}
