package io.tidemark.it.differential;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The rows that one table's events add up to. An undetermined cascade makes the present rows
 * unknown, until a later event or a read gives them again. Not thread-safe.
 */
final class EventMirror {
  private final Map<Key, Map<String, Object>> rowsByKey = new HashMap<>();
  private final List<Map<String, Object>> keylessRows = new ArrayList<>();
  private final Set<Key> seenKeys = new HashSet<>();
  private final Set<Key> unknownKeys = new HashSet<>();
  private boolean hasUnknownKeylessRows;

  /** Returns the values of {@code row} by column, without the column that DDL adds and drops. */
  static Map<String, Object> toValues(Row row) {
    Map<String, Object> values = new TreeMap<>();
    for (int index = 0; index < row.getSchema().getColumnCount(); index++) {
      values.put(row.getSchema().getColumn(index).name(), row.getObject(index));
    }
    values.remove("extra");
    return values;
  }

  void applyEvent(ChangeEvent event) {
    switch (event.operation()) {
      case TRUNCATE -> removeRows(row -> true);
      case DDL -> removeRows(row -> event.ddl().startsWith("DROP TABLE"));
      case CASCADE -> applyCascade(event.before(), event.after());
      default -> applyRowChange(event);
    }
  }

  /** Stores the row of {@code key}, which is null if it is absent. */
  void putRow(Key key, Row row) {
    seenKeys.add(key);
    unknownKeys.remove(key);
    rowsByKey.compute(key, (unused, previous) -> row == null ? null : toValues(row));
  }

  /** Returns every key that the table has had. */
  Set<Key> getSeenKeys() {
    return Set.copyOf(seenKeys);
  }

  List<Key> getUnknownKeys() {
    return List.copyOf(unknownKeys);
  }

  /** Replaces the rows without a key if they are unknown, and returns whether they were. */
  boolean reloadKeylessRows(EventMirror snapshot) {
    boolean isReloaded = hasUnknownKeylessRows;
    if (isReloaded) {
      keylessRows.clear();
      keylessRows.addAll(snapshot.keylessRows);
      hasUnknownKeylessRows = false;
    }
    return isReloaded;
  }

  List<Map<String, Object>> getRows() {
    List<Map<String, Object>> rows = new ArrayList<>(keylessRows);
    rows.addAll(rowsByKey.values());
    return rows;
  }

  private void applyRowChange(ChangeEvent event) {
    if (event.key() != null) {
      putRow(event.key(), event.after());
      return;
    }
    if (event.before() != null) {
      keylessRows.remove(toValues(event.before()));
    }
    if (event.after() != null) {
      keylessRows.add(toValues(event.after()));
    }
  }

  private void applyCascade(Row before, Row after) {
    if (before == null) {
      unknownKeys.addAll(rowsByKey.keySet());
      hasUnknownKeylessRows = true;
      return;
    }
    Set<Map.Entry<String, Object>> oldValues = toValues(before).entrySet();
    Predicate<Map<String, Object>> isChild = row -> row.entrySet().containsAll(oldValues);
    if (after == null) {
      removeRows(isChild);
    } else {
      getRows().stream().filter(isChild).forEach(row -> row.putAll(toValues(after)));
    }
  }

  private void removeRows(Predicate<Map<String, Object>> condition) {
    keylessRows.removeIf(condition);
    rowsByKey.values().removeIf(condition);
  }
}
