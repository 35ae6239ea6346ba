package io.tidemark.it.differential;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The rows that one table's events add up to. A value is unknown only after an event that permits
 * exactly its change: a cascade without values for a foreign key's columns, and a rebuild for
 * stored columns that it can compute differently. Not thread-safe.
 */
final class EventMirror {
  private static final Set<String> STORED_COLUMNS = Set.of("g1", "g2");

  /** Both are {@code v * 2}. */
  private static final Set<String> VIRTUAL_COLUMNS = Set.of("virtual1", "virtual2");

  /** The known values of one row. */
  private static final class MirroredRow {
    final Map<String, Object> values;
    boolean mayBeDeleted;

    /** Whether an event has reported that MySQL can have omitted a change under LOCK TABLES. */
    boolean mayHaveOmittedChange;

    /** Whether a later event of a keyless table has this row's unique value. */
    boolean isWrittenAgain;

    MirroredRow(Map<String, Object> values) {
      this.values = values;
    }
  }

  private final SchemaLoad load;
  private final String table;

  /** A row without a key is stored under a unique object. */
  private final Map<Object, MirroredRow> rowsByKey = new LinkedHashMap<>();

  private final Set<Key> seenKeys = new HashSet<>();

  /** The old row of the previous event, if it matched no row of a keyless table. */
  private Row unmatchedBefore;

  EventMirror(SchemaLoad load, String table) {
    this.load = load;
    this.table = table;
  }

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
   * Returns whether {@code event} has the known issue of docs/data-types.md: with a BEFORE INSERT
   * trigger, MySQL computes a virtual column before it turns the NULL in {@code v} into 0.
   */
  boolean hasNullVirtualValue(ChangeEvent event) {
    if (event.operation() != Operation.CREATE) {
      return false;
    }
    Map<String, Object> values = toValues(event.after());
    return VIRTUAL_COLUMNS.stream().anyMatch(name -> values.getOrDefault(name, 0) == null)
        && mayHaveAdjustedNull(values);
  }

  /** Removes the stored values that another session can compute differently from {@code values}. */
  void removeRecomputedValues(Map<String, Object> values) {
    values.keySet().removeAll(load.getSchema().getDependentColumns(table));
    if (mayHaveAdjustedNull(values)) {
      values.keySet().removeAll(STORED_COLUMNS);
    }
  }

  void applyEvent(ChangeEvent event) {
    Row previousBefore = unmatchedBefore;
    unmatchedBefore = null;
    switch (event.operation()) {
      case TRUNCATE -> rowsByKey.clear();
      case DDL -> applyDdl(event.ddl());
      case CASCADE -> applyCascade(event.before(), event.after());
      default -> applyRowChange(event);
    }
    // Known issue, journal/bugs/event-before-own-cascade.md: the foreign key values of an event can
    // be outdated if a cascade without values follows it. All other values must match.
    if (previousBefore != null
        && event.operation() == Operation.CASCADE
        && event.before() == null
        && !load.getSchema().getCascadeColumns(table).isEmpty()) {
      removeKeylessRow(previousBefore);
    }
  }

  /** Returns every key that the table has had. */
  Set<Key> getSeenKeys() {
    return Set.copyOf(seenKeys);
  }

  List<Map<String, Object>> getRows() {
    return rowsByKey.values().stream().map(row -> row.values).toList();
  }

  /** Takes only what is unknown from {@code actualRows}, and returns whether anything was. */
  boolean resolveUnknownValues(List<Map<String, Object>> actualRows) {
    Map<Object, MirroredRow> unmatchedRows = new LinkedHashMap<>(rowsByKey);
    boolean hasUnknownValues = rowsByKey.values().stream().anyMatch(row -> row.mayBeDeleted);
    for (Map<String, Object> values : actualRows) {
      MirroredRow row = findRowKey(unmatchedRows, values).map(unmatchedRows::remove).orElse(null);
      if (row != null) {
        hasUnknownValues |= row.values.size() < values.size();
        row.values.putAll(values);
        row.mayBeDeleted = false;
        row.mayHaveOmittedChange = false;
        row.isWrittenAgain = false;
      }
    }
    // Known issue, journal/bugs/omitted-change-without-repair-event.md: the second write replaced
    // the former version on the replicas through the unique index, so the repair has no event.
    hasUnknownValues |=
        rowsByKey.values().removeIf(row -> row.mayHaveOmittedChange && row.isWrittenAgain);
    rowsByKey.values().removeIf(row -> row.mayBeDeleted);
    return hasUnknownValues;
  }

  private boolean mayHaveAdjustedNull(Map<String, Object> values) {
    return ((Number) values.get("v")).intValue() == 0 && load.hasHadInsertTrigger(table);
  }

  /** Returns the key of the most completely known row that can have {@code values}. */
  private static Optional<Object> findRowKey(
      Map<Object, MirroredRow> rows, Map<String, Object> values) {
    return rows.entrySet().stream()
        .filter(row -> values.entrySet().containsAll(row.getValue().values.entrySet()))
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparing((MirroredRow row) -> !row.mayBeDeleted)
                    .thenComparing(row -> row.values.size())))
        .map(Map.Entry::getKey);
  }

  /** A rebuild computes stored columns under the settings of its own session, without events. */
  private void applyDdl(String sql) {
    if (sql.startsWith("DROP TABLE")) {
      rowsByKey.clear();
    } else if (sql.startsWith("ALTER TABLE")) {
      getRows().forEach(this::removeRecomputedValues);
    }
  }

  private void applyRowChange(ChangeEvent event) {
    if (event.key() != null) {
      seenKeys.add(event.key());
      rowsByKey.remove(event.key());
    } else {
      if (event.before() != null && !removeKeylessRow(event.before())) {
        unmatchedBefore = event.before();
      }
      markWrittenRows(event.before());
      markWrittenRows(event.after());
    }
    if (event.after() != null) {
      Map<String, Object> values = toValues(event.after());
      if (hasNullVirtualValue(event)) {
        VIRTUAL_COLUMNS.forEach(name -> values.replace(name, values.get("v")));
      }
      rowsByKey.put(event.key() == null ? new Object() : event.key(), new MirroredRow(values));
    }
  }

  /** Returns whether a row that is known to exist matches {@code before}. */
  private boolean removeKeylessRow(Row before) {
    Optional<Object> key = findRowKey(rowsByKey, toValues(before));
    if (key.isEmpty() || rowsByKey.get(key.get()).mayBeDeleted) {
      return false;
    }
    MirroredRow row = rowsByKey.get(key.get());
    // A row with unknown foreign key values can be another one than the event's.
    row.mayBeDeleted = !row.values.keySet().containsAll(load.getSchema().getCascadeColumns(table));
    if (!row.mayBeDeleted) {
      rowsByKey.remove(key.get());
    }
    return true;
  }

  /** Marks the keyless rows that have the unique value of {@code image}, which may be null. */
  private void markWrittenRows(Row image) {
    Object id = image == null ? null : image.getObject("id");
    if (id != null && load.getSchema().hasUniqueIndex(table)) {
      rowsByKey.values().forEach(row -> row.isWrittenAgain |= id.equals(row.values.get("id")));
    }
  }

  private void applyCascade(Row before, Row after) {
    if (before == null) {
      rowsByKey.values().forEach(this::applyUndeterminedCascade);
      return;
    }
    Set<Map.Entry<String, Object>> oldValues = toValues(before).entrySet();
    Predicate<MirroredRow> isChild = row -> row.values.entrySet().containsAll(oldValues);
    if (after == null) {
      rowsByKey.values().removeIf(isChild);
    } else {
      rowsByKey.values().stream()
          .filter(isChild)
          .forEach(row -> row.values.putAll(toValues(after)));
    }
  }

  /** OPTIMIZE TABLE has this event too. Rows that the binlog lacks get events from their repair. */
  private void applyUndeterminedCascade(MirroredRow row) {
    Set<String> cascadeColumns = load.getSchema().getCascadeColumns(table);
    removeRecomputedValues(row.values);
    row.values.keySet().removeAll(cascadeColumns);
    row.mayBeDeleted |= load.getSchema().hasCascadingDelete(table);
    row.mayHaveOmittedChange |= load.mayHaveOmittedRows();
  }
}
