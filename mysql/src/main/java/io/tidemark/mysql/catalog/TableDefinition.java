package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The facts about one table that its row metadata lacks. Immutable.
 *
 * @param hasUniqueIndex whether it has a unique index although it declares no primary key
 * @param uniqueColumns the columns of those unique indexes, or none if any column can affect them
 * @param unindexedStoredColumns the stored generated columns that are in no index
 * @param sessionDependentColumns the stored and virtual generated columns whose value can depend on
 *     the variables of the session that computes it
 * @param needsTimeZone whether an applier evaluates an expression that can depend on the time zone
 * @param hasExpressions whether it has a generated column, an index expression or a constraint
 * @param unloggedVariables the variables that the log lacks, and that can affect a stored column
 *     which the applier computes again
 */
public record TableDefinition(
    boolean hasUniqueIndex,
    List<String> uniqueColumns,
    List<String> unindexedStoredColumns,
    List<String> sessionDependentColumns,
    boolean needsTimeZone,
    boolean hasExpressions,
    List<String> unloggedVariables) {

  /** The definition of an ordinary table, which a catalog does not store. */
  public static final TableDefinition DEFAULT =
      new TableDefinition(false, List.of(), List.of(), List.of(), false, false, List.of());

  /** What is assumed of each table under a catalog of format version 1. */
  static final TableDefinition UNKNOWN =
      new TableDefinition(true, List.of(), List.of(), List.of(), false, false, List.of());

  public TableDefinition {
    uniqueColumns = List.copyOf(uniqueColumns);
    unindexedStoredColumns = List.copyOf(unindexedStoredColumns);
    sessionDependentColumns = List.copyOf(sessionDependentColumns);
    unloggedVariables = List.copyOf(unloggedVariables);
  }

  /** Returns whether a rebuild, which computes generated columns again, can change its rows. */
  public boolean canChangeInRebuild() {
    return !unindexedStoredColumns.isEmpty() || !sessionDependentColumns.isEmpty();
  }

  /** A later release may append fields, which {@link #fromByteArray} ignores. */
  byte[] toByteArray() {
    RowWriter writer = new RowWriter();
    writer.writeBoolean(hasUniqueIndex);
    writeNames(writer, uniqueColumns);
    writeNames(writer, unindexedStoredColumns);
    writeNames(writer, sessionDependentColumns);
    writer.writeBoolean(needsTimeZone);
    writer.writeBoolean(hasExpressions);
    if (!unloggedVariables.isEmpty()) {
      writeNames(writer, unloggedVariables);
    }
    return writer.toByteArray();
  }

  static TableDefinition fromByteArray(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes);
    return new TableDefinition(
        reader.readBoolean(),
        readNames(reader),
        readNames(reader),
        readNames(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.hasNext() ? readNames(reader) : List.of());
  }

  private static void writeNames(RowWriter writer, List<String> names) {
    writer.writeLong(names.size());
    names.forEach(writer::writeString);
  }

  private static List<String> readNames(ValueReader reader) {
    List<String> names = new ArrayList<>();
    for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
      names.add(reader.readString());
    }
    return names;
  }
}
