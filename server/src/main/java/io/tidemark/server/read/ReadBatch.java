package io.tidemark.server.read;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.cache.CacheLookup;
import io.tidemark.server.cache.EncodedRows;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of one table from a single cache lookup, and records their metrics when it is
 * closed. Each read hits, misses or fails by itself. Not thread-safe.
 */
public final class ReadBatch implements AutoCloseable {
  private final ShardReader reader;
  private final boolean isSampled = ReadMetrics.drawSample();
  private final long startTimeNs;
  private final TableName table;
  private final CacheLookup lookup;
  private boolean isLookupDone;
  private int hitCount;

  /** Starts a batch; {@code lookup} has the concatenated keys of reads that have been received. */
  public ReadBatch(ShardReader reader, TableName table, CacheLookup lookup) {
    this.reader = reader;
    this.table = table;
    this.lookup = lookup;
    startTimeNs = isSampled ? reader.clockNs.getAsLong() : 0;
  }

  /**
   * Like {@link ShardReader#tryRead}, for the read of a range of the batch's keys. The result is
   * valid until the next call.
   */
  public @Nullable EncodedRows tryRead(long position, int firstKeyIndex, int keyCount) {
    return tryRead(position, firstKeyIndex, keyCount, CacheLookup.HeldRowCheck.NO_ROWS);
  }

  /** Also accepts evicted rows for which {@code held} is true. The result lacks their bytes. */
  public @Nullable EncodedRows tryRead(
      long position, int firstKeyIndex, int keyCount, CacheLookup.HeldRowCheck held) {
    if (!isLookupDone) {
      reader.cache.lookUpKeys(table, lookup);
      isLookupDone = true;
    }
    if (!lookup.trySelect(firstKeyIndex, keyCount, position, held)
        || reader.hasUnverifiedAbsence(position, lookup.getKeyColumns(), lookup)) {
      return null;
    }
    lookup.checkSize(reader.settings.maxResultBytes());
    hitCount += keyCount > 0 ? 1 : 0; // A read of zero keys only fetches the schema.
    return lookup;
  }

  @Override
  public void close() {
    reader.metrics.recordHits(hitCount);
    if (isSampled) {
      long durationNs = reader.clockNs.getAsLong() - startTimeNs;
      for (int count = 0; count < hitCount; count++) {
        reader.metrics.recordLatency(durationNs);
      }
    }
  }
}
