package io.tidemark.server.snapshot;

import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes rows that were read at an unknown position of a window safe to deliver at the window's
 * start. A row whose key changes in the window is dropped, because that change's event carries the
 * whole row. Not thread-safe.
 *
 * <p>A cascade has no such event, so a row can already show a cascade that the subscriber applies
 * afterwards. That has no effect, unless a later cascade gave the row the values that the earlier
 * one matches. Such a window is a conflict.
 */
final class ChunkReconciler {
  private static final int MAX_CASCADE_COUNT = 1024;

  private final List<Row> rows;
  private final Set<Row> cascadedValues = new HashSet<>();
  private @Nullable Map<Key, Row> unchangedRows;
  private boolean hasCascade;
  private boolean hasConflict;

  ChunkReconciler(List<Row> rows) {
    this.rows = rows;
  }

  /** Applies the table's next change in the window. */
  void applyChange(Change change) {
    if (change.operation() == Operation.CASCADE) {
      hasCascade = true;
      applyCascade(change.before(), change.after());
    } else if (change.key() == null) {
      hasConflict = true;
    } else {
      getUnchangedRows().remove(change.key());
    }
  }

  /** Returns the rows to deliver, or null if the chunk must be read again. */
  @Nullable List<Row> getRows() {
    if (hasConflict) {
      return null;
    }
    return unchangedRows == null ? rows : List.copyOf(unchangedRows.values());
  }

  /** Returns whether a row can be newer than the window's start. */
  boolean hasCascade() {
    return hasCascade;
  }

  private void applyCascade(@Nullable Row before, @Nullable Row after) {
    if (hasConflict || before == null) {
      return;
    }
    boolean setsValues = after != null && after.getValues().stream().anyMatch(Objects::nonNull);
    hasConflict =
        cascadedValues.size() >= MAX_CASCADE_COUNT
            || (after != null
                && setsValues
                && cascadedValues.stream().anyMatch(earlier -> canMatch(earlier, after)));
    cascadedValues.add(before);
  }

  private static boolean canMatch(Row first, Row second) {
    return !first.getSchema().equals(second.getSchema())
        || first.getSchema().getColumns().stream().anyMatch(column -> column.type().isCollated())
        || first.equals(second);
  }

  private Map<Key, Row> getUnchangedRows() {
    if (unchangedRows == null) {
      unchangedRows = new LinkedHashMap<>(2 * rows.size());
      for (Row row : rows) {
        unchangedRows.put(row.getKey(), row);
      }
    }
    return unchangedRows;
  }
}
