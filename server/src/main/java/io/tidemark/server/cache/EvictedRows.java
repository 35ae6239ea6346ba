package io.tidemark.server.cache;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.cache.CacheLookup.Probe;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Completes a lookup with the logged images of its missed keys. The result is what a cache without
 * eviction would return. Stateless; call it under the cache's lock.
 */
final class EvictedRows {
  private EvictedRows() {}

  /** Returns the position of each missed key's last change, or null if one is unknown. */
  static long @Nullable [] listPositions(CacheLookup lookup) {
    if (lookup.schema == null) {
      return null;
    }
    long[] positions = new long[lookup.keyCount];
    for (int index = 0; index < positions.length; index++) {
      Probe probe = lookup.probes[index];
      if (!probe.isHit && probe.sequence == LastChangeIndex.NO_SEQUENCE) {
        return null;
      }
      positions[index] = probe.isHit ? 0 : Sequence.getPosition(probe.sequence);
    }
    return positions;
  }

  /** Returns the rows of {@code keys}, or null if {@code transactions} do not determine one. */
  static @Nullable RowSet restoreRows(
      RowStore store,
      CachedTable table,
      CacheLookup lookup,
      List<Key> keys,
      DecodedTransactionSource transactions) {
    @Nullable Row[] rows = new Row[keys.size()];
    long[] sequences = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      Probe probe = lookup.probes[index];
      if (probe.isHit) {
        byte[] segment = probe.segment;
        rows[index] =
            segment == null
                ? null
                : Row.wrap(table.schema, segment, probe.rowOffset, probe.rowLength);
        sequences[index] = probe.sequence;
        continue;
      }
      DecodedTransaction transaction =
          probe.sequence == LastChangeIndex.NO_SEQUENCE
              ? null
              : transactions.getDecoded(Sequence.getPosition(probe.sequence));
      int effectIndex = transaction == null ? -1 : findLastPut(transaction, table, keys.get(index));
      if (transaction == null || effectIndex < 0) {
        return null; // The entry is that of another key.
      }
      PutRow put = (PutRow) transaction.effects().get(effectIndex);
      rows[index] = put.after();
      sequences[index] = Sequence.ofEffect(transaction.position(), effectIndex);
      if (!put.isExact()
          || !table.hasDefinition(put.schema(), put.policy())
          || !store.isCurrent(table, put.key(), put.after(), sequences[index])) {
        return null;
      }
    }
    return new RowSet(table.schema, table.policy, rows, lookup.position, sequences);
  }

  private static int findLastPut(DecodedTransaction transaction, CachedTable table, Key key) {
    List<CacheEffect> effects = transaction.effects();
    for (int index = effects.size() - 1; index >= 0; index--) {
      if (effects.get(index) instanceof PutRow put
          && put.key().equals(key)
          && put.table().equals(table.schema.getTable())) {
        return index;
      }
    }
    return -1;
  }
}
