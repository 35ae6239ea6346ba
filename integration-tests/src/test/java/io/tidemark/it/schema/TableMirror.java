package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A consumer's copy of one table, built from events alone. Not thread-safe. */
final class TableMirror {
  private final Map<Key, Map<String, Object>> rowsByKey = new HashMap<>();
  private final List<Map<String, Object>> keylessRows = new ArrayList<>();

  /** Returns the values of {@code row} by column name, in a form that compares by value. */
  static Map<String, Object> toValueMap(Row row) {
    Map<String, Object> values = new HashMap<>();
    for (int index = 0; index < row.getSchema().getColumnCount(); index++) {
      Object value = row.getObject(index);
      values.put(
          row.getSchema().getColumn(index).name(),
          value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
    }
    return values;
  }

  void applyRowChange(ChangeEvent event) {
    if (event.key() == null) {
      if (event.before() != null) {
        assertThat(keylessRows.remove(toValueMap(event.before())))
            .as("the mirror holds the old row of %s", event)
            .isTrue();
      }
      if (event.after() != null) {
        keylessRows.add(toValueMap(event.after()));
      }
    } else if (event.after() == null) {
      removeKey(event.key());
    } else {
      rowsByKey.put(event.key(), toValueMap(event.after()));
    }
  }

  void applyCascade(Row before, Row after) {
    Map<String, Object> oldValues = toValueMap(before);
    Predicate<Map<String, Object>> isChild =
        row -> row.entrySet().containsAll(oldValues.entrySet());
    if (after == null) {
      removeRows(isChild);
    } else {
      getRows().stream().filter(isChild).forEach(row -> row.putAll(toValueMap(after)));
    }
  }

  void removeKey(Key key) {
    rowsByKey.remove(key);
  }

  /** Removes the rows that match {@code condition}, and returns those that have a key. */
  Map<Key, Map<String, Object>> removeRows(Predicate<Map<String, Object>> condition) {
    keylessRows.removeIf(condition);
    Map<Key, Map<String, Object>> removedRows = new HashMap<>(rowsByKey);
    removedRows.values().removeIf(condition.negate());
    rowsByKey.keySet().removeAll(removedRows.keySet());
    return removedRows;
  }

  void addRows(Map<Key, Map<String, Object>> rows) {
    rowsByKey.putAll(rows);
  }

  List<Key> getKeys() {
    return List.copyOf(rowsByKey.keySet());
  }

  /** Returns the rows, which the caller may modify in place. */
  List<Map<String, Object>> getRows() {
    List<Map<String, Object>> rows = new ArrayList<>(keylessRows);
    rows.addAll(rowsByKey.values());
    return rows;
  }
}
