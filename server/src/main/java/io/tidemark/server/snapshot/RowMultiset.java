package io.tidemark.server.snapshot;

import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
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

  private final NavigableMap<HashedRow, Long> counts;
  private final Function<Row, EncodedValues> identity;
  private final long startHash;
  private final long maxBytes;
  private long endHash = HASH_LIMIT;
  private long byteCount;

  /** Rows with equal {@code identity} values count as copies of the first one that was added. */
  RowMultiset(long startHash, long maxBytes, Function<Row, EncodedValues> identity) {
    this.counts =
        new TreeMap<>(
            Comparator.comparingLong(HashedRow::hash)
                .thenComparing(
                    entry -> identity.apply(entry.row()).toByteArray(), Arrays::compare));
    this.identity = identity;
    this.startHash = startHash;
    this.maxBytes = maxBytes;
  }

  /** Adds {@code delta} to the multiplicity of {@code row}, if its hash is in the range. */
  void addRow(Row row, long delta) {
    CRC32C checksum = new CRC32C();
    EncodedValues values = identity.apply(row);
    checksum.update(values.getArray(), values.getOffset(), values.getLength());
    long hash = checksum.getValue();
    if (hash < startHash || hash >= endHash) {
      return;
    }
    var entry = new HashedRow(hash, row);
    long count = counts.merge(entry, delta, Long::sum);
    if (count == delta) {
      byteCount += getEntryBytes(row);
    } else if (count == 0) {
      byteCount -= getEntryBytes(counts.floorKey(entry).row());
      counts.remove(entry);
    }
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
