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
  static final Set<String> STORED_COLUMNS = Set.of("g1", "g2");
  private static final Set<String> VIRTUAL_COLUMNS =
      Set.of("virtual1", "virtual2", "indexed_value");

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

  /**
   * Returns whether MySQL computed a virtual column before it turned the NULL in {@code v} into 0.
   */
  static boolean hasNullVirtualValue(Row row) {
    return toKnownValues(row).size() < toValues(row).size();
  }

  private static Map<String, Object> toKnownValues(Row row) {
    Map<String, Object> values = toValues(row);
    VIRTUAL_COLUMNS.forEach(name -> values.remove(name, null));
    return values;
  }

  void applyEvent(ChangeEvent event) {
    switch (event.operation()) {
      case TRUNCATE -> removeRows(row -> true);
      case DDL -> applyDdl(event.ddl());
      case CASCADE -> applyCascade(event.before(), event.after());
      default -> applyRowChange(event);
    }
  }

  /** Stores the row of {@code key}, which is null if it is absent. */
  void putRow(Key key, Row row) {
    seenKeys.add(key);
    unknownKeys.remove(key);
    rowsByKey.compute(key, (unused, previous) -> row == null ? null : toKnownValues(row));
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

  /** Takes only the generated values that a rebuild has computed again from {@code snapshot}. */
  void reloadGeneratedValues(EventMirror snapshot) {
    List<Map<String, Object>> unmatchedRows = snapshot.getRows();
    List<Map<String, Object>> incompleteRows = getRows();
    incompleteRows.removeIf(unmatchedRows::remove);
    for (Map<String, Object> row : incompleteRows) {
      unmatchedRows.stream().filter(full -> isPartOf(row, full)).findFirst().ifPresent(row::putAll);
      unmatchedRows.remove(row);
    }
  }

  /** A rebuild computes stored columns under the settings of its own session, without events. */
  private void applyDdl(String sql) {
    removeRows(row -> sql.startsWith("DROP TABLE"));
    if (sql.startsWith("ALTER TABLE") || sql.startsWith("OPTIMIZE TABLE")) {
      getRows().forEach(row -> row.keySet().removeAll(STORED_COLUMNS));
    }
  }

  private static boolean isPartOf(Map<String, Object> row, Map<String, Object> fullRow) {
    return fullRow.entrySet().containsAll(row.entrySet());
  }

  private void applyRowChange(ChangeEvent event) {
    if (event.key() != null) {
      putRow(event.key(), event.after());
      return;
    }
    if (event.before() != null) {
      Map<String, Object> before = toKnownValues(event.before());
      if (!keylessRows.remove(before)) {
        keylessRows.stream()
            .filter(row -> isPartOf(row, before))
            .findFirst()
            .ifPresent(keylessRows::remove);
      }
    }
    if (event.after() != null) {
      keylessRows.add(toKnownValues(event.after()));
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
