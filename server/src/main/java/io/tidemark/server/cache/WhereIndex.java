package io.tidemark.server.cache;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import io.tidemark.server.cache.CacheLookup.Probe;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.PutRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cached results of {@code where} reads. An entry is a record of the {@link RowStore} that maps
 * the collation key of some columns' values to the primary keys of all rows that have them, in
 * order. A query creates it, and the log keeps it current. It hits only if all of its rows do, and
 * still have the values. In place of a sequence number it has the age step of its query, which
 * rewriting it keeps, because only a query finds a row that has entered without an event.
 *
 * <p>One thread may write while any number read under the cache's lock.
 */
final class WhereIndex {
  /** A row that enters or leaves an entry rewrites it. */
  private static final int MAX_KEYS_PER_ENTRY = 512;

  private static final int MAX_COLUMN_LISTS_PER_TABLE = 8;

  private final RowStore store;

  WhereIndex(RowStore store) {
    this.store = store;
  }

  /** Returns the rows that have {@code values}, or null on a miss. */
  @Nullable RowSet findRows(TableName name, Key values, long position) {
    CachedTable table = store.findTable(name);
    Long id = table == null ? null : table.whereIds.get(values.getColumnNames());
    if (table == null || id == null) {
      return null;
    }
    Key collationKey = table.toCollationKey(values);
    Probe entry = collationKey == null ? null : store.findRecord(id, collationKey);
    if (entry == null || store.getAgeStep() - entry.sequence >= RowCache.AGE_STEP_COUNT) {
      return null;
    }
    CacheLookup lookup = new CacheLookup();
    for (ValueReader keys = openKeys(entry); keys.hasNext(); ) {
      keys.next();
      lookup.addKey(keys.getArray(), keys.getPayloadOffset(), keys.getPayloadLength());
    }
    lookup.position = position;
    store.lookUpKeys(name, lookup);
    if (!lookup.trySelect(0, lookup.keyCount, position)
        || lookup.schema().getFingerprint() != table.schema.getFingerprint()) {
      return null;
    }
    RowSet rows = lookup.toRowSet();
    List<String> columns = values.getColumnNames();
    int columnIndex = table.schema.getColumnIndex(columns.get(0));
    for (Row row : rows.rows()) {
      boolean hasEqualBytes =
          row != null && columns.size() == 1 && row.hasValuesAt(columnIndex, values);
      // A key stays listed if its row left through a cascade, or a repair with another before
      // image.
      if (!hasEqualBytes && !Objects.equals(collationKey, selectValues(table, row, columns))) {
        return null;
      }
    }
    return rows;
  }

  /** Stores the entry of {@code values}, which had {@code keys} before {@code laterEffects}. */
  void admitEntry(
      CachedTable table,
      Key values,
      List<Key> keys,
      List<CacheEffect> laterEffects,
      boolean isLive) {
    Key collationKey = table.toCollationKey(values);
    if (collationKey == null || keys.size() > MAX_KEYS_PER_ENTRY) {
      return;
    }
    List<Key> currentKeys = new ArrayList<>(keys);
    for (CacheEffect effect : laterEffects) {
      if (!tryReplayEffect(table, collationKey, currentKeys, effect)) {
        return;
      }
    }
    List<String> columns = values.getColumnNames();
    if (table.whereIds.size() >= MAX_COLUMN_LISTS_PER_TABLE
        && !table.whereIds.containsKey(columns)) {
      table.whereIds.values().remove(Collections.min(table.whereIds.values()));
    }
    putEntry(
        table.whereIds.computeIfAbsent(columns, unused -> store.allocateId()),
        collationKey,
        currentKeys,
        store.getAgeStep(),
        isLive);
  }

  /** Moves the row of {@code put} between the existing entries. */
  void applyPut(CachedTable table, PutRow put) {
    table.whereIds.forEach(
        (columns, id) -> {
          Key oldValues = selectValues(table, put.before(), columns);
          Key newValues = selectValues(table, put.after(), columns);
          if (oldValues != null && !oldValues.equals(newValues)) {
            updateEntry(table, id, oldValues, put.key(), /* isMember= */ false);
          }
          if (newValues != null) {
            updateEntry(table, id, newValues, put.key(), /* isMember= */ true);
          } else if (put.after() != null) {
            table.whereIds.remove(columns); // The row may have entered any entry.
          }
        });
  }

  /** Empties the entry of an exact cascade. Other entries with its rows miss, as those rows do. */
  void applyCascade(CachedTable table, Cascade cascade) {
    Long id = table.whereIds.get(cascade.values().getColumnNames());
    if (id != null && cascade.action() != Cascade.Action.UNCERTAIN) {
      putEntry(id, cascade.values(), List.of(), store.getAgeStep(), /* isLive= */ true);
    }
    table.whereIds.keySet().removeIf(columns -> mayAddRows(table, cascade, columns));
  }

  /** Setting a foreign key to NULL can give a virtual column any value. */
  private static boolean mayAddRows(CachedTable table, Cascade cascade, List<String> columns) {
    return cascade.action() != Cascade.Action.DELETE
        && !table.policy.cascadeColumns().contains(columns);
  }

  private static boolean tryReplayEffect(
      CachedTable table, Key values, List<Key> keys, CacheEffect effect) {
    List<String> columns = values.getColumnNames();
    if (effect instanceof PutRow put) {
      Key newValues = selectValues(table, put.after(), columns);
      return (newValues != null || put.after() == null)
          && tryUpdateKeys(table, keys, put.key(), values.equals(newValues));
    }
    return effect instanceof Cascade cascade && !mayAddRows(table, cascade, columns);
  }

  private void updateEntry(CachedTable table, long id, Key values, Key key, boolean isMember) {
    Probe entry = store.findRecord(id, values);
    if (entry == null) {
      return;
    }
    List<Key> keys = decodeKeys(entry);
    int previousCount = keys.size();
    if (!tryUpdateKeys(table, keys, key, isMember)) {
      store.removeRecord(id, values);
    } else if (keys.size() != previousCount) {
      putEntry(id, values, keys, entry.sequence, /* isLive= */ true);
    }
  }

  /** Returns false if the order of {@code key} is unknown, or {@code keys} become too many. */
  private static boolean tryUpdateKeys(
      CachedTable table, List<Key> keys, Key key, boolean isMember) {
    if (!isMember) {
      keys.remove(key);
    } else if (!keys.contains(key)) {
      int index = keys.size();
      for (; index > 0; index--) {
        Integer order = table.policy.compareKeys(table.schema, key, keys.get(index - 1));
        if (order == null || order == 0) {
          return false;
        }
        if (order > 0) {
          break;
        }
      }
      keys.add(index, key);
    }
    return keys.size() <= MAX_KEYS_PER_ENTRY;
  }

  private static @Nullable Key selectValues(
      CachedTable table, @Nullable Row row, List<String> columns) {
    return row == null ? null : table.toCollationKey(row.selectColumns(columns));
  }

  private void putEntry(long id, Key values, List<Key> keys, long ageStep, boolean isLive) {
    RowWriter writer = new RowWriter();
    keys.forEach(key -> writer.writeBytes(key.getArray(), key.getOffset(), key.getLength()));
    store.putRecord(id, values, writer.toKey(), ageStep, DependencyVersions.NO_SLOTS, isLive);
  }

  private static ValueReader openKeys(Probe entry) {
    return new ValueReader(requireNonNull(entry.segment), entry.rowOffset, entry.rowLength);
  }

  private static List<Key> decodeKeys(Probe entry) {
    List<Key> keys = new ArrayList<>();
    ValueReader reader = openKeys(entry);
    while (reader.hasNext()) {
      reader.next();
      keys.add(Key.wrap(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength()));
    }
    return keys;
  }
}
