package io.tidemark.server.snapshot;

import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Collects the cascades that update primary key columns of one table. Such a cascade can move a row
 * from the unscanned keys to the scanned ones, and no event carries that row. Not thread-safe.
 */
final class KeyMoves {
  private static final int MAX_TARGET_COUNT = 1024;

  private final TableSchema schema;
  private final Set<Row> targets = new LinkedHashSet<>();
  private boolean isInUpdateCascade;
  private boolean hasUpdateCascade;
  private boolean hasUnknownTargets;

  KeyMoves(TableSchema schema) {
    this.schema = schema;
  }

  /** Applies the next change of any table. */
  void applyChange(Change change) {
    // A cascade with unknown values is an update only if it follows from a known update.
    isInUpdateCascade =
        change.operation() == Operation.CASCADE && (isInUpdateCascade || change.after() != null);
    if (!change.table().equals(schema.getTable())) {
      return;
    }
    // After DDL, an earlier cascade's column names no longer identify the columns.
    hasUpdateCascade |= isInUpdateCascade;
    hasUnknownTargets |= hasUpdateCascade && change.operation() == Operation.DDL;
    if (isInUpdateCascade && hasKeyColumn(change.schema())) {
      if (change.before() == null
          || hasLabelColumn(change.schema())
          || targets.size() == MAX_TARGET_COUNT) {
        hasUnknownTargets = true;
      } else if (change.after() != null) {
        targets.add(change.after());
      }
    }
  }

  /** Returns the new foreign key values of the moved rows. */
  Set<Row> getTargets() {
    return targets;
  }

  /** Returns whether rows can have moved to other values than {@link #getTargets}. */
  boolean hasUnknownTargets() {
    return hasUnknownTargets;
  }

  boolean isEmpty() {
    return targets.isEmpty() && !hasUnknownTargets;
  }

  /** InnoDB cascades the number of an ENUM or SET, whose labels can differ in the child. */
  private static boolean hasLabelColumn(TableSchema foreignKey) {
    return foreignKey.getColumns().stream()
        .anyMatch(column -> column.type() == ColumnType.ENUM || column.type() == ColumnType.SET);
  }

  private boolean hasKeyColumn(TableSchema foreignKey) {
    return schema.getPrimaryKeyColumns().stream()
        .anyMatch(column -> foreignKey.findColumnIndex(column.name()) >= 0);
  }
}
