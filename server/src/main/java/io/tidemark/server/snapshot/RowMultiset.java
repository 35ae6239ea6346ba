package io.tidemark.server.snapshot;

import io.tidemark.protocol.row.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The rows of a table without a primary key whose hashes lie in one range, in an order that every
 * copy reproduces. The range shrinks from its upper end until the rows fit the memory limit. Not
 * thread-safe.
 */
final class RowMultiset {
  /** The exclusive upper bound of all hashes. */
  static final long HASH_LIMIT = 1L << Integer.SIZE;

  private static final int ENTRY_OVERHEAD_BYTES = 120;

  private record HashedRow(long hash, Row row) {}

  private final NavigableMap<HashedRow, Long> counts =
      new TreeMap<>(
          Comparator.comparingLong(HashedRow::hash)
              .thenComparing(entry -> entry.row().toByteArray(), Arrays::compare));
  private final long startHash;
  private final long maxBytes;
  private long endHash = HASH_LIMIT;
  private long byteCount;

  RowMultiset(long startHash, long maxBytes) {
    this.startHash = startHash;
    this.maxBytes = maxBytes;
  }

  /** Adds {@code delta} to the multiplicity of {@code row}, if its hash is in the range. */
  void addRow(Row row, long delta) {
    CRC32C checksum = new CRC32C();
    checksum.update(row.getArray(), row.getOffset(), row.getLength());
    long hash = checksum.getValue();
    if (hash < startHash || hash >= endHash) {
      return;
    }
    int oldSize = counts.size();
    counts.merge(new HashedRow(hash, row), delta, (a, b) -> a + b == 0 ? null : a + b);
    byteCount += (counts.size() - oldSize) * getEntryBytes(row);
    while (byteCount > maxBytes && counts.firstKey().hash() < counts.lastKey().hash()) {
      endHash = counts.lastKey().hash();
      while (counts.lastKey().hash() == endHash) {
        byteCount -= getEntryBytes(counts.pollLastEntry().getKey().row());
      }
    }
  }

  /** Returns the exclusive end of the range. */
  long getEndHash() {
    return endHash;
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  /** Discards the first {@code rowCount} rows, and returns how many of them lie after the range. */
  long skipRows(long rowCount) {
    long remainingCount = rowCount;
    while (remainingCount > 0 && !isEmpty()) {
      remainingCount -= removeCopies(remainingCount);
    }
    return remainingCount;
  }

  /** Removes and returns the first rows, up to the size of one chunk. */
  List<Row> removeChunk() {
    List<Row> rows = new ArrayList<>();
    long chunkBytes = 0;
    while (!isEmpty() && rows.size() < RowChunk.MAX_ROWS && chunkBytes < RowChunk.TARGET_BYTES) {
      Row row = counts.firstKey().row();
      removeCopies(1);
      rows.add(row);
      chunkBytes += row.getLength();
    }
    return rows;
  }

  static long getEntryBytes(Row row) {
    return (long) ENTRY_OVERHEAD_BYTES + row.getLength();
  }

  private long removeCopies(long maxCount) {
    Map.Entry<HashedRow, Long> first = counts.pollFirstEntry();
    long copyCount = first.getValue();
    if (copyCount < 0) {
      throw new IllegalStateException(
          "the log has a row of %s that SELECT does not return"
              .formatted(first.getKey().row().getSchema().getTable()));
    }
    if (copyCount > maxCount) {
      counts.put(first.getKey(), copyCount - maxCount);
    }
    return Math.min(copyCount, maxCount);
  }
}
