package io.tidemark.server.cache;

import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.CacheEffect.TableEffect;

/**
 * The rows and {@code where} entries of a {@link RowCache}, and how effects change them. One thread
 * may write while any number read under the cache's lock.
 */
final class CacheContents {
  final RowStore store;
  final WhereIndex whereIndex;

  CacheContents(long capacityBytes) {
    store = new RowStore(capacityBytes);
    whereIndex = new WhereIndex(store);
  }

  void applyEffect(TableEffect effect, long sequence) {
    CachedTable table = store.findTable(effect.table());
    if (effect instanceof PutRow put) {
      if (table == null || !table.hasDefinition(put.schema(), put.policy())) {
        table = store.defineTable(put.schema(), put.policy(), sequence);
      }
      applyPut(table, put, sequence);
    } else if (isDdl(effect)) {
      store.removeTable(effect.table());
    } else if (table != null) {
      if (effect instanceof Cascade cascade
          && store.getVersions().tryRecordCascade(table, cascade.values(), sequence)) {
        table.cascadeSequence = sequence;
        whereIndex.applyCascade(table, cascade);
      } else {
        store.defineTable(table.schema, table.policy, sequence);
      }
    }
  }

  /** Returns whether a definition can differ after {@code effect}. */
  static boolean isDdl(CacheEffect effect) {
    return effect instanceof InvalidateAll
        || (effect instanceof InvalidateTable invalidation
            && invalidation.cause() == InvalidateTable.Cause.DDL);
  }

  private void applyPut(CachedTable table, PutRow put, long sequence) {
    if (put.after() != null) {
      store.getVersions().recordKey(table, put.key(), sequence);
    }
    store.recordChange(table, put.key(), sequence);
    if (put.isExact()) {
      store.putRow(table, put.key(), put.after(), sequence);
    } else {
      store.removeRecord(table.id, put.key());
    }
    whereIndex.applyPut(table, put);
  }
}
