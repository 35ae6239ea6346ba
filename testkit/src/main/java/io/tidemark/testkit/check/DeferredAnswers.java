package io.tidemark.testkit.check;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tidemark.testkit.history.RowId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers that an event has yet to match. A consumer that is 10 s behind has hundreds of thousands,
 * so each is one primitive key: its row's id and a 32-bit hash. As objects they would cause garbage
 * collection pauses that keep the consumer behind. Not thread-safe.
 */
final class DeferredAnswers {
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  /** By answer, the last position that its event may have. */
  private LongObjectMap<Long> maxPositions = new LongObjectHashMap<>();

  /** Consecutive answers have the same position, so they share this box. */
  private Long lastPosition = 0L;

  private long nextScanPosition;

  void addAnswer(RowId rowId, @Nullable Object row, long maxPosition) {
    if (lastPosition != maxPosition) {
      lastPosition = maxPosition;
    }
    long key = computeKey(rowId, row);
    Long previous = maxPositions.put(key, lastPosition);
    if (previous != null && previous < maxPosition) {
      maxPositions.put(key, previous);
    }
  }

  void matchEvent(RowId rowId, @Nullable Object row, long position) {
    if (!maxPositions.isEmpty()) {
      long key = computeKey(rowId, row);
      Long maxPosition = maxPositions.get(key);
      if (maxPosition != null && position <= maxPosition) {
        maxPositions.remove(key);
        if (maxPositions.isEmpty()) {
          maxPositions = new LongObjectHashMap<>(); // A scan takes time by capacity, not by size.
        }
      }
    }
  }

  /**
   * Reports and removes the answers that no event up to {@code completePosition} has matched. It
   * scans only once the stream has reached the newest answer of the previous scan.
   */
  void expireAnswers(long completePosition, Consumer<String> onViolation) {
    if (maxPositions.isEmpty() || completePosition < nextScanPosition) {
      return;
    }
    nextScanPosition = lastPosition;
    List<Long> expiredKeys = new ArrayList<>();
    for (LongObjectMap.PrimitiveEntry<Long> entry : maxPositions.entries()) {
      if (entry.value() <= completePosition) {
        expiredKeys.add(entry.key());
      }
    }
    for (long key : expiredKeys) {
      onViolation.accept(
          "read of id %d (modulo 2^32) returned no version between its event and position %d"
              .formatted(Integer.toUnsignedLong((int) key), maxPositions.remove(key)));
    }
  }

  int getCount() {
    return maxPositions.size();
  }

  private static long computeKey(RowId rowId, @Nullable Object row) {
    int hash = (31 * rowId.hashCode() + Objects.hashCode(row)) * HASH_MULTIPLIER;
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong((int) rowId.id());
  }
}
