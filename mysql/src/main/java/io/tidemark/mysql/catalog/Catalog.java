package io.tidemark.mysql.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toUnmodifiableList;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The schema facts that binlog row metadata lacks. The leader logs a catalog after each DDL
 * statement, so that events are a function of the log alone. Immutable.
 */
public final class Catalog {
  /** The catalog of a server without cascading foreign keys and virtual columns. */
  public static final Catalog EMPTY = new Catalog(List.of(), List.of(), false);

  private static final int FORMAT_VERSION = 1;

  private final List<ForeignKey> foreignKeys;
  private final Set<TableName> virtualColumnTables;
  private final boolean hasLowerCaseNames;
  private final Map<TableName, List<ForeignKey>> foreignKeysByParent;
  private final Set<TableName> uncacheableTables;

  /**
   * Creates a catalog.
   *
   * @param foreignKeys the cascading foreign keys, whose order is the order of cascade events
   * @param virtualColumnTables the tables that have a virtual generated column
   * @param hasLowerCaseNames whether the server runs with {@code lower_case_table_names=1}
   */
  public Catalog(
      List<ForeignKey> foreignKeys,
      Collection<TableName> virtualColumnTables,
      boolean hasLowerCaseNames) {
    this.foreignKeys = List.copyOf(foreignKeys);
    this.virtualColumnTables = new TreeSet<>(virtualColumnTables);
    this.hasLowerCaseNames = hasLowerCaseNames;
    this.foreignKeysByParent =
        foreignKeys.stream().collect(groupingBy(ForeignKey::parentTable, toUnmodifiableList()));
    this.uncacheableTables = new HashSet<>(virtualColumnTables);
    for (ForeignKey foreignKey : foreignKeys) {
      uncacheableTables.add(foreignKey.getChildTable());
    }
  }

  /** Returns the cascading foreign keys that reference {@code parentTable}. */
  public List<ForeignKey> getReferencingKeys(TableName parentTable) {
    return foreignKeysByParent.getOrDefault(parentTable, List.of());
  }

  /**
   * Returns whether row events alone determine what SELECT returns for {@code table}: it has no
   * virtual column, and no foreign key cascade can change it.
   */
  public boolean isCacheable(TableName table) {
    return !uncacheableTables.contains(table);
  }

  /**
   * Returns a column of a cascading foreign key of {@code childTable}, if it has one of that name.
   */
  @Nullable Column findChildColumn(TableName parentTable, TableName childTable, String name) {
    for (ForeignKey foreignKey : getReferencingKeys(parentTable)) {
      int index =
          foreignKey.getChildTable().equals(childTable)
              ? foreignKey.childColumns().findColumnIndex(name)
              : -1;
      if (index >= 0) {
        return foreignKey.childColumns().getColumn(index);
      }
    }
    return null;
  }

  Set<TableName> getVirtualColumnTables() {
    return Set.copyOf(virtualColumnTables);
  }

  /** Returns the name under which the server stores a table that SQL text calls {@code table}. */
  public TableName normalizeName(TableName table) {
    return hasLowerCaseNames
        ? new TableName(
            table.database().toLowerCase(Locale.ROOT), table.table().toLowerCase(Locale.ROOT))
        : table;
  }

  /** Returns the versioned binary form of this catalog. */
  public byte[] toByteArray() {
    RowWriter writer = new RowWriter();
    writer.writeLong(FORMAT_VERSION);
    writer.writeBoolean(hasLowerCaseNames);
    writer.writeLong(foreignKeys.size());
    for (ForeignKey foreignKey : foreignKeys) {
      writer.writeBytes(foreignKey.childColumns().toByteArray());
      writeTableName(writer, foreignKey.parentTable());
      foreignKey.parentColumnNames().forEach(writer::writeString);
      writer.writeString(foreignKey.deleteAction().name());
      writer.writeString(foreignKey.updateAction().name());
    }
    virtualColumnTables.forEach(table -> writeTableName(writer, table));
    return writer.toByteArray();
  }

  /**
   * Decodes the result of {@link #toByteArray}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed or has an unknown version
   */
  public static Catalog fromByteArray(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes);
    reader.checkFormatVersion("catalog", FORMAT_VERSION);
    boolean hasLowerCaseNames = reader.readBoolean();
    List<ForeignKey> foreignKeys = new ArrayList<>();
    for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
      foreignKeys.add(readForeignKey(reader));
    }
    List<TableName> virtualColumnTables = new ArrayList<>();
    while (reader.hasNext()) {
      virtualColumnTables.add(readTableName(reader));
    }
    return new Catalog(foreignKeys, virtualColumnTables, hasLowerCaseNames);
  }

  private static ForeignKey readForeignKey(ValueReader reader) {
    TableSchema childColumns = TableSchema.fromByteArray(reader.readBytes());
    TableName parentTable = readTableName(reader);
    List<String> parentColumnNames = new ArrayList<>();
    while (parentColumnNames.size() < childColumns.getColumnCount()) {
      parentColumnNames.add(reader.readString());
    }
    return new ForeignKey(
        childColumns,
        parentTable,
        parentColumnNames,
        ReferentialAction.valueOf(reader.readString()),
        ReferentialAction.valueOf(reader.readString()));
  }

  private static void writeTableName(RowWriter writer, TableName table) {
    writer.writeString(table.database());
    writer.writeString(table.table());
  }

  private static TableName readTableName(ValueReader reader) {
    return new TableName(reader.readString(), reader.readString());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Catalog catalog
        && hasLowerCaseNames == catalog.hasLowerCaseNames
        && foreignKeys.equals(catalog.foreignKeys)
        && virtualColumnTables.equals(catalog.virtualColumnTables);
  }

  @Override
  public int hashCode() {
    return Objects.hash(foreignKeys, virtualColumnTables, hasLowerCaseNames);
  }

  @Override
  public String toString() {
    return "Catalog[foreignKeys=%s, virtualColumnTables=%s]"
        .formatted(foreignKeys, virtualColumnTables);
  }
}
