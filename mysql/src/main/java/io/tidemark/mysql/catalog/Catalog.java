package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema facts that binlog row metadata lacks. The leader logs a catalog after each DDL
 * statement, so that events are a function of the log alone. Immutable.
 */
public final class Catalog {
  /** The catalog of a server without cascading foreign keys and virtual columns. */
  public static final Catalog EMPTY = new Catalog(List.of(), List.of(), false);

  /** The characters that MySQL's names map to lower case as Java does. It keeps all others. */
  private static final Pattern CASED_CHARACTER =
      Pattern.compile(
          "[A-Z\\u00C0-\\u021E\\u0222-\\u0232\\u0386-\\u03AB\\u03DA-\\u03EE\\u0400-\\u0480"
              + "\\u048C-\\u04BE\\u04C1-\\u04C3\\u04C7\\u04CB\\u04D0-\\u04F4\\u04F8\\u0531-\\u0556"
              + "\\u1E00-\\u1E94\\u1EA0-\\u1EF8\\u1F08-\\u212B\\u2160-\\u216F\\u24B6-\\u24CF"
              + "\\uFF21-\\uFF3A]");

  private final boolean hasLowerCaseNames;
  private final Set<TableName> inexactParents;

  /** Null until their first use, so that a replay of many changes builds no indexes for each. */
  private volatile @Nullable CatalogTables tables;

  /** What {@link #tables} derive from, or null once they are set. */
  private volatile @Nullable Derivation derivation;

  private record Derivation(Catalog base, CatalogChange change) {}

  /**
   * Creates a catalog of format version 1.
   *
   * @param foreignKeys the cascading foreign keys, whose order is the order of cascade events
   * @param virtualColumnTables the tables that have a virtual generated column
   * @param hasLowerCaseNames whether the server runs with {@code lower_case_table_names=1}
   */
  public Catalog(
      List<ForeignKey> foreignKeys,
      Collection<TableName> virtualColumnTables,
      boolean hasLowerCaseNames) {
    this(
        foreignKeys,
        virtualColumnTables,
        hasLowerCaseNames,
        null,
        foreignKeys.stream()
            .map(key -> new TableReference(key.getChildTable(), key.parentTable()))
            .toList(),
        Set.of());
  }

  Catalog(
      List<ForeignKey> foreignKeys,
      Collection<TableName> virtualColumnTables,
      boolean hasLowerCaseNames,
      @Nullable Map<TableName, TableDefinition> definitions,
      List<TableReference> references,
      Set<TableName> inexactParents) {
    this(
        new CatalogTables(foreignKeys, virtualColumnTables, definitions, references),
        hasLowerCaseNames,
        inexactParents);
  }

  Catalog(
      @Nullable CatalogTables tables, boolean hasLowerCaseNames, Set<TableName> inexactParents) {
    this.tables = tables;
    this.hasLowerCaseNames = hasLowerCaseNames;
    this.inexactParents = Collections.unmodifiableSet(new TreeSet<>(inexactParents));
  }

  /** Returns this catalog after {@code change}, in a time that is independent of its size. */
  public Catalog withChange(CatalogChange change) {
    Catalog entries = change.entries();
    Catalog result = new Catalog(null, entries.hasLowerCaseNames, entries.inexactParents);
    result.derivation = new Derivation(this, change);
    return result;
  }

  /**
   * Returns this catalog in format version 2.
   *
   * @param newDefinitions the definitions other than {@link TableDefinition#DEFAULT}
   * @param newReferences the tables of all foreign keys, cascading or not
   */
  public Catalog withTableDefinitions(
      Map<TableName, TableDefinition> newDefinitions, Collection<TableReference> newReferences) {
    return new Catalog(
        getTables().foreignKeys,
        getTables().virtualColumnTables,
        hasLowerCaseNames,
        new TreeMap<>(newDefinitions),
        List.copyOf(newReferences),
        inexactParents);
  }

  /** Returns this catalog with {@code parents} as its {@link #getInexactParents}. */
  public Catalog withInexactParents(Set<TableName> parents) {
    return parents.equals(inexactParents)
        ? this
        : new Catalog(getTables(), hasLowerCaseNames, parents);
  }

  /**
   * Returns the tables that one statement may have both rebuilt and renamed. Each server ignores
   * the foreign keys that reference them until it restarts or alters their children. Format version
   * 1 has none.
   */
  public Set<TableName> getInexactParents() {
    return inexactParents;
  }

  /** Returns this catalog in format version 1, which every release reads. */
  public Catalog withoutTableDefinitions() {
    return new Catalog(getTables().foreignKeys, getTables().virtualColumnTables, hasLowerCaseNames);
  }

  /** Returns whether this catalog has format version 2. */
  public boolean hasTableDefinitions() {
    return derivation != null || getTables().definitions != null;
  }

  /** Returns the definition of {@code table}, which is the default if there is no such table. */
  public TableDefinition getTableDefinition(TableName table) {
    Map<TableName, TableDefinition> definitions = getTables().definitions;
    return definitions == null
        ? TableDefinition.UNKNOWN
        : definitions.getOrDefault(table, TableDefinition.DEFAULT);
  }

  /**
   * Returns {@code tables} and all that foreign keys connect to them, in either direction. Format
   * version 1 has only the cascading keys.
   */
  public Set<TableName> findConnectedTables(Collection<TableName> tables) {
    return computeClosure(
        tables,
        table -> getTables().neighborsByTable.getOrDefault(table, Set.of()),
        table -> table);
  }

  /** Returns whether {@code table} is the parent or the child of a foreign key. */
  public boolean hasForeignKey(TableName table) {
    return getTables().neighborsByTable.containsKey(table);
  }

  /** Returns {@code tables} and all into which their changes can cascade. */
  public Set<TableName> findCascadeTargets(Collection<TableName> tables) {
    return computeClosure(tables, this::getReferencingKeys, ForeignKey::getChildTable);
  }

  /** Returns whether a child column of {@code foreignKey} is in another cascading key too. */
  public boolean hasSharedColumn(ForeignKey foreignKey) {
    List<Column> columns = foreignKey.childColumns().getColumns();
    return getKeysOfChild(foreignKey.getChildTable()).stream()
            .filter(key -> !Collections.disjoint(columns, key.childColumns().getColumns()))
            .count()
        > 1;
  }

  /** Returns the cascading foreign keys that reference {@code parentTable}. */
  public List<ForeignKey> getReferencingKeys(TableName parentTable) {
    return getTables().foreignKeysByParent.getOrDefault(parentTable, List.of());
  }

  /** Returns the cascading foreign keys that {@code childTable} declares. */
  public List<ForeignKey> getKeysOfChild(TableName childTable) {
    return getTables().foreignKeysByChild.getOrDefault(childTable, List.of());
  }

  /** Returns whether a cascading key uses a column of {@code table} that a rebuild can change. */
  public boolean hasKeyOnRecomputedColumn(TableName table) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(getTableDefinition(table).sessionDependentColumns());
    return Stream.concat(
            getReferencingKeys(table).stream().flatMap(key -> key.parentColumnNames().stream()),
            getKeysOfChild(table).stream()
                .flatMap(key -> key.childColumns().getColumns().stream().map(Column::name)))
        .anyMatch(names::contains);
  }

  /** Returns whether a foreign key cascade can change the rows of {@code table}. */
  public boolean isCascadeTarget(TableName table) {
    return getTables().foreignKeysByChild.containsKey(table);
  }

  /** Returns the children of all cascading foreign keys. */
  public Set<TableName> getCascadeTargets() {
    return Collections.unmodifiableSet(getTables().foreignKeysByChild.keySet());
  }

  /** Returns the policy of logged rows of {@code schema}, whose table map gives {@code base}. */
  public CachePolicy restrictPolicy(TableSchema schema, CachePolicy base) {
    CachePolicy policy =
        base.withCascadeColumns(
            getTables().cascadeColumnsByChild.getOrDefault(schema.getTable(), Set.of()));
    if (!getTables().virtualColumnTables.contains(schema.getTable())) {
      return policy;
    }
    return hasTableDefinitions()
        ? policy.withVirtualColumns(schema, getTableDefinition(schema.getTable()))
        : CachePolicy.NONE;
  }

  public Set<TableName> getVirtualColumnTables() {
    return Collections.unmodifiableSet(getTables().virtualColumnTables);
  }

  List<ForeignKey> getForeignKeys() {
    return getTables().foreignKeys;
  }

  List<TableReference> getReferences() {
    return getTables().references;
  }

  Map<TableName, TableDefinition> getTableDefinitions() {
    Map<TableName, TableDefinition> definitions = getTables().definitions;
    return definitions == null ? Map.of() : Collections.unmodifiableMap(definitions);
  }

  boolean hasLowerCaseNames() {
    return hasLowerCaseNames;
  }

  /** Returns the name under which the server stores a table that SQL text calls {@code table}. */
  public TableName normalizeName(TableName table) {
    return hasLowerCaseNames
        ? new TableName(toLowerCase(table.database()), toLowerCase(table.table()))
        : table;
  }

  /** Returns the versioned binary form of this catalog. */
  public byte[] toByteArray() {
    return CatalogCodec.encodeCatalog(this);
  }

  /**
   * Decodes the result of {@link #toByteArray}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed or has an unknown version
   */
  public static Catalog fromByteArray(byte[] bytes) {
    return CatalogCodec.decodeCatalog(bytes);
  }

  private static String toLowerCase(String name) {
    return CASED_CHARACTER
        .matcher(name)
        .replaceAll(match -> String.valueOf(Character.toLowerCase(match.group().charAt(0))));
  }

  CatalogTables getTables() {
    CatalogTables result = tables;
    return result == null ? deriveTables() : result;
  }

  private synchronized CatalogTables deriveTables() {
    Deque<CatalogChange> changes = new ArrayDeque<>();
    Catalog base = this;
    for (Derivation step = derivation; step != null; step = base.derivation) {
      changes.addFirst(step.change);
      base = step.base;
    }
    CatalogTables baseTables = Objects.requireNonNull(base.tables);
    CatalogTables result = changes.isEmpty() ? baseTables : baseTables.applyChanges(changes);
    tables = result;
    derivation = null;
    return result;
  }

  private static <E> Set<TableName> computeClosure(
      Collection<TableName> tables,
      Function<TableName, Collection<E>> edgeFinder,
      Function<E, TableName> targetFinder) {
    Set<TableName> closure = new LinkedHashSet<>(tables);
    for (Queue<TableName> pending = new ArrayDeque<>(closure); !pending.isEmpty(); ) {
      for (E edge : edgeFinder.apply(pending.remove())) {
        TableName target = targetFinder.apply(edge);
        if (closure.add(target)) {
          pending.add(target);
        }
      }
    }
    return closure;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Catalog catalog
            && hasLowerCaseNames == catalog.hasLowerCaseNames
            && Objects.equals(getTables().definitions, catalog.getTables().definitions)
            && getTables().references.equals(catalog.getTables().references)
            && inexactParents.equals(catalog.inexactParents)
            && getTables().foreignKeys.equals(catalog.getTables().foreignKeys)
            && getTables().virtualColumnTables.equals(catalog.getTables().virtualColumnTables));
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        getTables().foreignKeys,
        getTables().virtualColumnTables,
        hasLowerCaseNames,
        getTables().definitions,
        getTables().references);
  }

  @Override
  public String toString() {
    return "Catalog[foreignKeys=%s, virtualColumnTables=%s, definitions=%s, references=%s]"
        .formatted(
            getTables().foreignKeys,
            getTables().virtualColumnTables,
            getTables().definitions,
            getTables().references);
  }
}
