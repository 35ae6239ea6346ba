package io.tidemark.mysql.decode;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.catalog.ReferentialAction;
import io.tidemark.mysql.charset.KeyText;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives cascade changes from the change of a parent row, because InnoDB runs referential actions
 * without logging the child rows. It follows foreign keys transitively. When a foreign key
 * references child columns whose values the log does not determine, its change has no values.
 */
final class CascadeResolver {
  /**
   * A deletion or update of the rows whose {@code columns} equal {@code before}, or of unknown rows
   * if {@code before} is null. An update modifies only {@code columns}.
   */
  private record Effect(
      TableSchema columns,
      boolean isDelete,
      @Nullable Row before,
      @Nullable Row after,
      boolean isLoggedRow) {
    Effect(TableSchema columns, boolean isDelete, @Nullable Row before, @Nullable Row after) {
      this(columns, isDelete, before, after, false);
    }
  }

  private CascadeResolver() {}

  /**
   * Returns the cascades of updating {@code before} to {@code after}, or of deleting it, and adds
   * those that update rows to {@code recentCascades}.
   */
  static Collection<Change> resolveCascades(
      Catalog catalog, Row before, @Nullable Row after, RecentCascades recentCascades) {
    Map<Change, Change> changes = new LinkedHashMap<>();
    Set<Effect> visitedEffects = new HashSet<>();
    Queue<Effect> pendingEffects = new ArrayDeque<>(2);
    pendingEffects.add(new Effect(before.getSchema(), after == null, before, after, true));
    while (!pendingEffects.isEmpty()) {
      Effect parent = pendingEffects.remove();
      for (ForeignKey foreignKey : catalog.getReferencingKeys(parent.columns.getTable())) {
        Effect child = propagateEffect(parent, foreignKey);
        if (child != null && visitedEffects.add(child)) {
          pendingEffects.add(child);
          if (!child.isDelete) {
            boolean isCertain = parent.isLoggedRow && reachesAllMatches(catalog, foreignKey);
            recentCascades.addUpdate(
                new RecentCascades.Update(child.columns, child.before, child.after, isCertain));
          }
          boolean isComparable =
              parent.isLoggedRow
                  && child.before != null
                  && hasParentTypes(foreignKey, parent.columns);
          boolean isExact = isComparable && isExact(catalog, foreignKey, child);
          changes.putIfAbsent(
              createChange(child, null, false),
              createChange(child, isExact ? foreignKey.parentTable() : null, isComparable));
        }
      }
    }
    return changes.values();
  }

  private static Change createChange(
      Effect effect, @Nullable TableName exactParent, boolean hasParentTypes) {
    return new Change(
        Operation.CASCADE,
        effect.columns,
        null,
        effect.before,
        effect.after,
        null,
        CachePolicy.NONE,
        exactParent,
        hasParentTypes);
  }

  /**
   * Returns whether the values name the matching rows, and the action reaches all of them. Only the
   * first level can be exact, because a later one skips orphans.
   */
  private static boolean isExact(Catalog catalog, ForeignKey foreignKey, Effect effect) {
    return hasChildValues(effect.before)
        && hasChildValues(effect.after)
        && reachesAllMatches(catalog, foreignKey);
  }

  /**
   * Returns whether the child's rows show the parent's {@code values} alike. InnoDB matches the
   * number of an ENUM or SET, whose labels can differ.
   */
  private static boolean hasChildValues(@Nullable Row values) {
    for (int index = 0; values != null && index < values.getSchema().getColumnCount(); index++) {
      boolean isAlike =
          switch (values.getSchema().getColumn(index).type()) {
            case ENUM, SET, FLOAT, DOUBLE -> false;
            case CHAR, VARCHAR ->
                values.isNull(index)
                    || KeyText.isAlikeOutsideKeys(Objects.requireNonNull(values.getString(index)));
            default -> true;
          };
      if (!isAlike) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether no other cascade can change the columns first, and every server runs this. */
  private static boolean reachesAllMatches(Catalog catalog, ForeignKey foreignKey) {
    return !catalog.hasSharedColumn(foreignKey)
        && !catalog.getInexactParents().contains(foreignKey.parentTable());
  }

  private static boolean hasParentTypes(ForeignKey foreignKey, TableSchema parentSchema) {
    for (int index = 0; index < foreignKey.parentColumnNames().size(); index++) {
      Column child = foreignKey.childColumns().getColumn(index);
      Column parent =
          parentSchema.getColumn(
              parentSchema.getColumnIndex(foreignKey.parentColumnNames().get(index)));
      if (child.type() != parent.type()
          || child.unsigned() != parent.unsigned()
          || child.precision() != parent.precision()
          || child.scale() != parent.scale()) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Effect propagateEffect(Effect parent, ForeignKey foreignKey) {
    ReferentialAction action =
        parent.isDelete ? foreignKey.deleteAction() : foreignKey.updateAction();
    if (action == ReferentialAction.NONE || !affectsReferencedColumns(parent, foreignKey)) {
      return null;
    }
    TableSchema columns = foreignKey.childColumns();
    boolean isDelete = parent.isDelete && action == ReferentialAction.CASCADE;
    if (parent.before == null || !determinesChildRows(parent, foreignKey)) {
      return new Effect(columns, isDelete, null, null);
    }
    Row before = projectRow(parent.before, foreignKey);
    if (before.getValues().contains(null)) {
      return null; // No child row references a key that contains NULL.
    }
    if (action == ReferentialAction.SET_NULL) {
      return new Effect(
          columns, false, before, Row.of(columns, new Object[columns.getColumnCount()]));
    }
    return new Effect(
        columns,
        isDelete,
        before,
        parent.after == null ? null : projectRow(parent.after, foreignKey));
  }

  private static boolean affectsReferencedColumns(Effect parent, ForeignKey foreignKey) {
    if (parent.isDelete) {
      return true;
    }
    for (String name : foreignKey.parentColumnNames()) {
      int index = parent.columns.findColumnIndex(name);
      if (index >= 0
          && (parent.before == null
              || parent.after == null
              || !Objects.deepEquals(
                  parent.before.getObject(index), parent.after.getObject(index)))) {
        return true;
      }
    }
    return false;
  }

  /**
   * The referenced values must all be known. An effect that is itself a cascade must also not
   * depend on further columns, since it might then have matched none of the referenced rows.
   */
  private static boolean determinesChildRows(Effect parent, ForeignKey foreignKey) {
    return foreignKey.parentColumnNames().stream()
            .allMatch(name -> parent.columns.findColumnIndex(name) >= 0)
        && (parent.isLoggedRow
            || parent.columns.getColumnCount() == foreignKey.parentColumnNames().size());
  }

  private static Row projectRow(Row parentRow, ForeignKey foreignKey) {
    RowWriter writer = new RowWriter();
    for (String name : foreignKey.parentColumnNames()) {
      parentRow.seekColumn(parentRow.getSchema().getColumnIndex(name)).copyValue(writer);
    }
    return writer.toRow(foreignKey.childColumns());
  }
}
