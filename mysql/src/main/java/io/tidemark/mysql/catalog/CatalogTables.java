package io.tidemark.mysql.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toUnmodifiableList;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Catalog} that grows with the number of tables, and its indexes. Immutable.
 */
final class CatalogTables {
  /** All that a catalog knows of one table. A foreign key belongs to its child. */
  record Entry(
      List<ForeignKey> foreignKeys,
      List<TableReference> references,
      @Nullable TableDefinition definition,
      boolean hasVirtualColumn) {}

  final List<ForeignKey> foreignKeys;
  final Set<TableName> virtualColumnTables;

  /** Null in format version 1. */
  final @Nullable Map<TableName, TableDefinition> definitions;

  final List<TableReference> references;
  final Map<TableName, List<ForeignKey>> foreignKeysByParent;
  final Map<TableName, List<ForeignKey>> foreignKeysByChild;
  final Map<TableName, Set<List<String>>> cascadeColumnsByChild;
  final Map<TableName, Set<TableName>> neighborsByTable = new HashMap<>();

  CatalogTables(
      List<ForeignKey> foreignKeys,
      Collection<TableName> virtualColumnTables,
      @Nullable Map<TableName, TableDefinition> definitions,
      List<TableReference> references) {
    this.foreignKeys = List.copyOf(foreignKeys);
    this.virtualColumnTables = new TreeSet<>(virtualColumnTables);
    this.definitions = definitions;
    this.references = references;
    for (TableReference reference : references) {
      addNeighbor(reference.childTable(), reference.parentTable());
      addNeighbor(reference.parentTable(), reference.childTable());
    }
    foreignKeysByChild =
        foreignKeys.stream().collect(groupingBy(ForeignKey::getChildTable, toUnmodifiableList()));
    foreignKeysByParent =
        foreignKeys.stream().collect(groupingBy(ForeignKey::parentTable, toUnmodifiableList()));
    cascadeColumnsByChild =
        foreignKeys.stream()
            .collect(
                groupingBy(
                    ForeignKey::getChildTable,
                    mapping(
                        key -> key.childColumns().getColumns().stream().map(Column::name).toList(),
                        toUnmodifiableSet())));
  }

  /** Builds format version 2, with the keys in the order of {@link CatalogReader}. */
  static CatalogTables fromEntries(Map<TableName, Entry> entriesByTable) {
    List<ForeignKey> foreignKeys = new ArrayList<>();
    List<TableReference> references = new ArrayList<>();
    Map<TableName, TableDefinition> definitions = new TreeMap<>();
    List<TableName> virtualColumnTables = new ArrayList<>();
    new TreeMap<>(entriesByTable)
        .forEach(
            (table, entry) -> {
              foreignKeys.addAll(entry.foreignKeys);
              references.addAll(entry.references);
              if (entry.definition != null) {
                definitions.put(table, entry.definition);
              }
              if (entry.hasVirtualColumn) {
                virtualColumnTables.add(table);
              }
            });
    return new CatalogTables(foreignKeys, virtualColumnTables, definitions, references);
  }

  /** Returns a new map without the tables of which nothing is known. */
  Map<TableName, Entry> groupByTable() {
    Map<TableName, List<TableReference>> referencesByChild =
        references.stream().collect(groupingBy(TableReference::childTable));
    Map<TableName, TableDefinition> knownDefinitions = definitions == null ? Map.of() : definitions;
    Map<TableName, Entry> entriesByTable = new HashMap<>();
    for (Set<TableName> tables :
        List.of(
            foreignKeysByChild.keySet(),
            referencesByChild.keySet(),
            knownDefinitions.keySet(),
            virtualColumnTables)) {
      for (TableName table : tables) {
        entriesByTable.computeIfAbsent(
            table,
            name ->
                new Entry(
                    foreignKeysByChild.getOrDefault(name, List.of()),
                    referencesByChild.getOrDefault(name, List.of()),
                    knownDefinitions.get(name),
                    virtualColumnTables.contains(name)));
      }
    }
    return entriesByTable;
  }

  CatalogTables applyChanges(Collection<CatalogChange> changes) {
    Map<TableName, Entry> entriesByTable = groupByTable();
    for (CatalogChange change : changes) {
      change.removedTables().forEach(entriesByTable::remove);
      entriesByTable.putAll(change.entries().getTables().groupByTable());
    }
    return fromEntries(entriesByTable);
  }

  private void addNeighbor(TableName table, TableName neighbor) {
    neighborsByTable.computeIfAbsent(table, key -> new LinkedHashSet<>()).add(neighbor);
  }
}
