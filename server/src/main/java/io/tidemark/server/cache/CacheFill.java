package io.tidemark.server.cache;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query whose result may enter the {@link RowCache}. It records which of its keys change after
 * {@code startPosition}, the lower bound of the state that it reads. Guarded by the cache's lock,
 * apart from the final fields.
 */
public final class CacheFill {
  public final TableName table;
  public final List<Key> keys;
  public final long startPosition;
  public final long schemaEpoch;
  final long serverEpoch;
  private final Set<Key> unchangedKeys;
  private @Nullable RowSet result;

  CacheFill(
      TableName table, List<Key> keys, long startPosition, long schemaEpoch, long serverEpoch) {
    this.table = table;
    this.keys = keys;
    this.startPosition = startPosition;
    this.schemaEpoch = schemaEpoch;
    this.serverEpoch = serverEpoch;
    this.unchangedKeys = new HashSet<>(keys);
  }

  /** Returns false if {@code transaction} changes unknown rows of the table. */
  boolean tryRecordChanges(DecodedTransaction transaction) {
    for (CacheEffect effect : transaction.getEffects(table)) {
      if (!(effect instanceof PutRow put)) {
        return false;
      }
      unchangedKeys.remove(put.key());
    }
    return true;
  }

  void setResult(RowSet result) {
    this.result = result;
  }

  /**
   * Admits the unchanged keys and returns true, provided that the cache, at {@code cachePosition},
   * has seen every change that the query could have seen.
   */
  boolean tryAdmit(RowStore store, long cachePosition) {
    RowSet loaded = result;
    if (loaded == null || loaded.position() > cachePosition) {
      return false;
    }
    TableSchema schema = loaded.schema();
    // No change would invalidate an entry under another spelling of the table name or of the key.
    if (schema.getTable().equals(table)
        && store.defineTable(schema, loaded.cachePolicy())
        && loaded.cachePolicy().isCacheable()) {
      for (int index = 0; index < keys.size(); index++) {
        Key key = keys.get(index);
        Row row = loaded.rows()[index];
        if (unchangedKeys.contains(key)
            && schema.matchesPrimaryKey(key.getColumnNames())
            && key.equals(row == null ? schema.normalizeKey(key) : row.getKey())) {
          store.putImage(new PutRow(schema, loaded.cachePolicy(), key, row, row), true);
        }
      }
    }
    return true;
  }
}
