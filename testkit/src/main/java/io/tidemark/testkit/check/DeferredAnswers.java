package io.tidemark.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tidemark.protocol.row.Row;
import io.tidemark.testkit.history.RowId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Answers that an event has yet to match. A consumer that is 10 s behind has hundreds of thousands,
 * so each is one primitive 64-bit hash. As objects they would cause garbage collection pauses that
 * keep the consumer behind. Not thread-safe.
 */
final class DeferredAnswers {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** This many answers also keep their row id, for the text of a violation. */
  private static final int MAX_IDENTIFIED_COUNT = 256;

  /** The last position that an answer's event may have. Answers without a row id share one. */
  private record Bound(long maxPosition, @Nullable RowId rowId) {}

  private LongObjectMap<Bound> boundsByHash = new LongObjectHashMap<>();
  private Bound sharedBound = new Bound(0, null);
  private long nextScanPosition;

  void addAnswer(RowId rowId, @Nullable Object row, long maxPosition) {
    if (sharedBound.maxPosition() != maxPosition) {
      sharedBound = new Bound(maxPosition, null);
    }
    long hash = hashAnswer(rowId, row);
    Bound bound = getCount() < MAX_IDENTIFIED_COUNT ? new Bound(maxPosition, rowId) : sharedBound;
    Bound previous = boundsByHash.put(hash, bound);
    if (previous != null && previous.maxPosition() < maxPosition) {
      boundsByHash.put(hash, previous);
    }
  }

  void matchEvent(RowId rowId, @Nullable Object row, long position) {
    if (boundsByHash.isEmpty()) {
      return;
    }
    long hash = hashAnswer(rowId, row);
    Bound bound = boundsByHash.get(hash);
    if (bound != null && position <= bound.maxPosition()) {
      boundsByHash.remove(hash);
      if (boundsByHash.isEmpty()) {
        boundsByHash = new LongObjectHashMap<>(); // A scan takes time by capacity, not by size.
      }
    }
  }

  /**
   * Reports and removes the answers that no event up to {@code completePosition} has matched. It
   * scans only once the stream has reached the newest answer of the previous scan.
   */
  void expireAnswers(long completePosition, Consumer<String> onViolation) {
    if (boundsByHash.isEmpty() || completePosition < nextScanPosition) {
      return;
    }
    nextScanPosition = sharedBound.maxPosition();
    List<Long> expiredHashes = new ArrayList<>();
    for (LongObjectMap.PrimitiveEntry<Bound> entry : boundsByHash.entries()) {
      Bound bound = entry.value();
      if (bound.maxPosition() <= completePosition) {
        expiredHashes.add(entry.key());
        onViolation.accept(
            "read of %s returned no version between its event and position %d"
                .formatted(bound.rowId() == null ? "a row" : bound.rowId(), bound.maxPosition()));
      }
    }
    for (long hash : expiredHashes) {
      boundsByHash.remove(hash);
    }
  }

  int getCount() {
    return boundsByHash.size();
  }

  private static long hashAnswer(RowId rowId, @Nullable Object answer) {
    long hash;
    if (answer instanceof Row row) {
      hash = hashBytes(row.getArray(), row.getOffset(), row.getLength());
      hash += row.getSchema().getFingerprint();
    } else {
      byte[] text = String.valueOf(answer).getBytes(UTF_8);
      hash = hashBytes(text, 0, text.length);
    }
    return ((hash + rowId.table().hashCode()) * HASH_MULTIPLIER + rowId.id()) * HASH_MULTIPLIER;
  }

  /** Concatenates two CRCs with different polynomials, both of which the CPU accelerates. */
  private static long hashBytes(byte[] array, int offset, int length) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(array, offset, length);
    low.update(array, offset, length);
    return (high.getValue() << Integer.SIZE) | low.getValue();
  }
}
