package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.catalog.ReferentialAction;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the suspect rows of a statement: those that it updates or deletes after an earlier row can
 * have cascaded into their table. MySQL may have read such a row before the cascade, so its images
 * can be stale and the row can be gone. Not thread-safe.
 */
public final class SuspectTracker {
  /** A referential action that deletes or updates child rows. */
  private record Cascade(ForeignKey foreignKey, boolean isDelete) {}

  private final Catalog catalog;
  private final Set<Cascade> cascades = new HashSet<>();
  private final Map<TableName, ForeignKey> foreignKeysByChild = new HashMap<>();
  private final Set<TableName> updatedTables = new HashSet<>();

  SuspectTracker(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns whether {@link #addRow} can have an effect for any row of {@code rows}. */
  public boolean mayCascade(RowCursor rows) {
    // InnoDB runs no referential action while foreign_key_checks is off.
    return rows.getBeforeImage() != null
        && rows.isChecked()
        && !catalog.getReferencingKeys(rows.getTable()).isEmpty();
  }

  /**
   * Returns the foreign key that makes the current row suspect, if any. Precedes {@link #addRow}.
   */
  public @Nullable ForeignKey findSuspectKey(RowCursor rows) {
    return rows.getBeforeImage() == null || foreignKeysByChild.isEmpty()
        ? null
        : foreignKeysByChild.get(rows.getTable());
  }

  /** Records the cascades of the current row, and returns whether it can have any. */
  public boolean addRow(RowCursor rows) {
    if (!mayCascade(rows)) {
      return false;
    }
    boolean isDelete = rows.getAfterImage() == null;
    boolean canCascade = false;
    for (ForeignKey foreignKey : catalog.getReferencingKeys(rows.getTable())) {
      Cascade cascade = findCascade(foreignKey, isDelete, name -> isChanged(rows, name));
      if (cascade != null) {
        canCascade = true;
        addTransitively(cascade);
      }
    }
    return canCascade;
  }

  /** Starts the next statement. */
  void endStatement() {
    cascades.clear();
    foreignKeysByChild.clear();
    updatedTables.clear();
  }

  /** Returns the tables that the statement's cascades so far can change. */
  Set<TableName> getCascadeTables() {
    return foreignKeysByChild.keySet();
  }

  /** Returns whether the statement's cascades so far can update rows of {@code table}. */
  boolean canUpdate(TableName table) {
    return updatedTables.contains(table);
  }

  private void addTransitively(Cascade first) {
    if (!cascades.add(first)) {
      return;
    }
    Queue<Cascade> pending = new ArrayDeque<>(List.of(first));
    while (!pending.isEmpty()) {
      Cascade parent = pending.remove();
      TableSchema columns = parent.foreignKey.childColumns();
      foreignKeysByChild.putIfAbsent(columns.getTable(), parent.foreignKey);
      if (!parent.isDelete) {
        updatedTables.add(columns.getTable());
      }
      for (ForeignKey foreignKey : catalog.getReferencingKeys(columns.getTable())) {
        Cascade child =
            findCascade(foreignKey, parent.isDelete, name -> columns.findColumnIndex(name) >= 0);
        if (child != null && cascades.add(child)) {
          pending.add(child);
        }
      }
    }
  }

  private static @Nullable Cascade findCascade(
      ForeignKey foreignKey, boolean isParentDeleted, Predicate<String> isColumnChanged) {
    ReferentialAction action =
        isParentDeleted ? foreignKey.deleteAction() : foreignKey.updateAction();
    boolean isTriggered =
        action != ReferentialAction.NONE
            && (isParentDeleted
                || foreignKey.parentColumnNames().stream().anyMatch(isColumnChanged));
    return isTriggered
        ? new Cascade(foreignKey, isParentDeleted && action == ReferentialAction.CASCADE)
        : null;
  }

  private static boolean isChanged(RowCursor rows, String columnName) {
    int index = rows.getTableMap().schema().findColumnIndex(columnName);
    return index >= 0
        && !Objects.requireNonNull(rows.getBeforeImage())
            .hasEqualValue(index, Objects.requireNonNull(rows.getAfterImage()));
  }
}
