package io.tidemark.it.fault;

import io.tidemark.it.fault.FeatureHistory.Change;
import io.tidemark.protocol.json.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of the orders that a consumer receives. It implements docs/selections.md without the
 * product's code. An empty field does not restrict. Immutable.
 *
 * @param hasColumnList whether the consumer's API key has the column list {@link #KEY_COLUMNS}
 */
record FeatureView(
    String name,
    Map<String, List<String>> where,
    List<String> changed,
    List<String> columns,
    boolean hasColumnList) {
  static final String HIDDEN_PREFIX = "secret";
  static final List<String> KEY_COLUMNS = List.of("id", "write_id", "warehouse", "status");

  static final FeatureView FULL = new FeatureView("full", Map.of(), List.of(), List.of(), false);
  static final FeatureView FILTERED =
      new FeatureView(
          "filtered",
          Map.of("warehouse", List.of("1"), "status", List.of("PAID", "SHIPPED")),
          List.of(),
          List.of(),
          false);
  static final FeatureView PROJECTED =
      new FeatureView(
          "projected",
          Map.of("warehouse", List.of("0", "1")),
          List.of("status"),
          List.of("warehouse", "note"),
          false);
  static final FeatureView COLUMN_LIST =
      new FeatureView("column_list", Map.of(), List.of(), List.of(), true);
  static final FeatureView FILTERED_COLUMN_LIST =
      new FeatureView(
          "filtered_column_list", Map.of("status", List.of("NEW")), List.of(), List.of(), true);

  /** Returns the value of {@code select}. */
  String formatSelection() {
    Map<String, Object> element = new HashMap<>(Map.of("table", FeatureWriters.ORDERS));
    if (!where.isEmpty()) {
      element.put("where", where);
    }
    if (!changed.isEmpty()) {
      element.put("changed", changed);
    }
    if (!columns.isEmpty()) {
      element.put("columns", columns);
    }
    return Json.MAPPER.valueToTree(List.of(element)).toString();
  }

  /** Returns the columns of a read, or none for all. */
  List<String> getReadableColumns() {
    return hasColumnList ? KEY_COLUMNS : List.of();
  }

  /** Returns the columns of an event, or none for all. */
  List<String> getEventColumns() {
    return columns.isEmpty() ? getReadableColumns() : columns;
  }

  boolean matchesRow(Map<String, String> row) {
    return row != null
        && where.entrySet().stream()
            .allMatch(entry -> entry.getValue().contains(row.get(entry.getKey())));
  }

  /** Returns {@code change} as this view receives it, or null if it is omitted. */
  Change applyTo(Change change) {
    if (change.operation().equals(Change.DDL)) {
      return hasColumnList ? Change.forDdl("") : change;
    }
    boolean matchedBefore = matchesRow(change.before());
    boolean matchesAfter = matchesRow(change.after());
    boolean isOmitted =
        matchedBefore && matchesAfter
            ? !changed.isEmpty()
                && projectRow(change.before(), changed).equals(projectRow(change.after(), changed))
            : !matchedBefore && !matchesAfter;
    return isOmitted
        ? null
        : new Change(
            change.operation(),
            change.id(),
            projectRow(change.before(), getEventColumns()),
            projectRow(change.after(), getEventColumns()));
  }

  static Map<String, String> projectRow(Map<String, String> row, List<String> columnNames) {
    if (row == null || columnNames.isEmpty()) {
      return row;
    }
    Map<String, String> projected = new HashMap<>(row);
    projected.keySet().retainAll(columnNames);
    return projected;
  }
}
