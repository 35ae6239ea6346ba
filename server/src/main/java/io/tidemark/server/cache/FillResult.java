package io.tidemark.server.cache;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query's result, from a state between {@code lowerBound} and the position of {@code rows}.
 * Immutable and thread-safe.
 *
 * @param whereValues the values that selected the rows, or null if the fill's keys did
 */
record FillResult(CacheFill fill, @Nullable Key whereValues, RowSet rows, long lowerBound) {
  /** Bounds the transactions plus effects that one admission inspects. */
  private static final int MAX_LOOK_BACK_COUNT = 4_096;

  private static final int OVERHEAD_BYTES_PER_ROW = 64;

  long estimateBytes() {
    return rows.countBytes() + (long) OVERHEAD_BYTES_PER_ROW * rows.getRowCount();
  }

  /**
   * Stores what is still true at {@code cachePosition}, which must have reached the upper bound.
   */
  void admitRows(
      CacheContents contents, DecodedTransactionSource transactions, long cachePosition) {
    List<CacheEffect> laterEffects = findLaterEffects(transactions, cachePosition);
    // No effect would invalidate a record under another spelling of the table name.
    if (laterEffects == null
        || laterEffects.stream().anyMatch(CacheContents::isDdl)
        || !rows.schema().getTable().equals(fill.table)) {
      return;
    }
    long sequence = Sequence.endOf(cachePosition);
    CachedTable table = contents.store.findTable(fill.table);
    if (table == null) {
      table = contents.store.defineTable(rows.schema(), rows.cachePolicy(), sequence);
    }
    // An invalidation moves the table's start, and later cascades are in the dependency versions.
    boolean isWindowRecorded =
        table.startSequence <= Sequence.endOf(lowerBound)
            || laterEffects.stream().allMatch(this::isPutWithSameDefinition);
    if (isWindowRecorded
        && table.policy.isCacheable()
        && table.hasDefinition(rows.schema(), rows.cachePolicy())) {
      List<Key> keys =
          whereValues == null
              ? fill.keys
              : Arrays.stream(rows.rows())
                  .map(row -> requireNonNull(requireNonNull(row).getKey()))
                  .toList();
      putUnchangedRows(contents.store, table, keys, laterEffects);
      if (whereValues != null && isNormalized(whereValues)) {
        contents.whereIndex.admitEntry(table, whereValues, keys, laterEffects, fill.isLive);
      }
    }
  }

  private boolean isPutWithSameDefinition(CacheEffect effect) {
    return effect instanceof PutRow put
        && put.schema().equals(rows.schema())
        && put.policy().equals(rows.cachePolicy());
  }

  private @Nullable List<CacheEffect> findLaterEffects(
      DecodedTransactionSource transactions, long cachePosition) {
    List<CacheEffect> effects = new ArrayList<>();
    long maxEffectCount = MAX_LOOK_BACK_COUNT - (cachePosition - lowerBound);
    for (long position = lowerBound + 1; position <= cachePosition; position++) {
      DecodedTransaction transaction =
          effects.size() > maxEffectCount ? null : transactions.getDecoded(position);
      if (transaction == null) {
        return null;
      }
      effects.addAll(transaction.getEffects(fill.table));
    }
    return effects;
  }

  private void putUnchangedRows(
      RowStore store, CachedTable table, List<Key> keys, List<CacheEffect> laterEffects) {
    Set<Key> changedKeys = new HashSet<>();
    for (CacheEffect effect : laterEffects) {
      if (effect instanceof PutRow put) {
        changedKeys.add(put.key());
      }
    }
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Row row = rows.rows()[index];
      // No effect would invalidate a record under another spelling of the key.
      if (!changedKeys.contains(key)
          && table.schema.matchesPrimaryKey(key.getColumnNames())
          && key.equals(row == null ? table.schema.normalizeKey(key) : row.getKey())) {
        // A row that the cache or the log has supplied keeps the number of its effect.
        long[] sequences = rows.sequences();
        long sequence = sequences == null ? Sequence.endOf(lowerBound) : sequences[index];
        store.putLoadedRow(table, key, row, sequence, fill.isLive);
      }
    }
  }

  private boolean isNormalized(Key values) {
    TableSchema schema = rows.schema();
    List<Column> columns =
        values.getColumnNames().stream()
            .map(name -> schema.getColumn(schema.getColumnIndex(name)))
            .toList();
    return values.equals(Key.fromValues(columns, values.getValues()));
  }
}
