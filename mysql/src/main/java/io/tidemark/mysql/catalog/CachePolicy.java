package io.tidemark.mysql.catalog;

import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What may be concluded about a table's rows without MySQL. The log and the data dictionary give
 * equal policies for one definition. Immutable.
 *
 * <p>A {@link Key} argument holds normalized values of the columns that it names, or of the primary
 * key if it has no names.
 *
 * @param collations how each column compares; empty if the rows cannot be cached
 * @param hasExactImages whether a logged row equals what SELECT returns. Otherwise only query
 *     results may be cached, until their row changes
 * @param cascadeColumns the columns of each foreign key whose actions change rows without images
 */
public record CachePolicy(
    List<Collation> collations, boolean hasExactImages, Set<List<String>> cascadeColumns) {
  /**
   * Every read goes to MySQL. A primary key with an index prefix needs this: a rollback can change
   * such a key without a row event, and nothing would remove the former key's row.
   */
  public static final CachePolicy NONE = new CachePolicy(List.of(), false, Set.of());

  public CachePolicy {
    collations = List.copyOf(collations);
    cascadeColumns = Set.copyOf(cascadeColumns);
  }

  /**
   * Returns the policy of a table without virtual columns and cascades.
   *
   * @param collations gives the declared collation for the index of a column
   */
  public static CachePolicy of(TableSchema schema, IntFunction<Collation> collations) {
    if (!schema.hasPrimaryKey()) {
      return NONE;
    }
    return new CachePolicy(
        IntStream.range(0, schema.getColumnCount())
            .mapToObj(index -> collations.apply(index).applyToType(schema.getColumn(index).type()))
            .toList(),
        true,
        Set.of());
  }

  /** Returns this policy for a table with virtual columns, which a writer's session can affect. */
  public CachePolicy withVirtualColumns(TableSchema schema, TableDefinition definition) {
    List<String> names = new ArrayList<>(definition.sessionDependentColumns());
    names.removeAll(definition.unindexedStoredColumns());
    if (names.isEmpty() || !isCacheable()) {
      return this;
    }
    return new CachePolicy(
        IntStream.range(0, collations.size())
            .mapToObj(
                index ->
                    names.contains(schema.getColumn(index).name())
                        ? Collation.UNKNOWN
                        : collations.get(index))
            .toList(),
        false,
        cascadeColumns);
  }

  /** Returns this policy with {@code columns} as its {@link #cascadeColumns}. */
  public CachePolicy withCascadeColumns(Set<List<String>> columns) {
    return columns.isEmpty() || !isCacheable()
        ? this
        : new CachePolicy(collations, hasExactImages, columns);
  }

  public CachePolicy withoutExactImages() {
    return new CachePolicy(collations, false, cascadeColumns);
  }

  public boolean isCacheable() {
    return !collations.isEmpty();
  }

  /** Returns whether equal values of the columns always have equal bytes. */
  public boolean comparesByBytes(TableSchema schema, List<String> columnNames) {
    for (String name : resolveNames(schema, columnNames)) {
      if (getCollation(schema, name) != Collation.BYTES) {
        return false;
      }
    }
    return isCacheable();
  }

  /**
   * Returns a key that equals another collation key exactly if MySQL finds their values equal, or
   * null if {@code key} may equal any other. NULL values are kept.
   */
  public @Nullable Key toCollationKey(TableSchema schema, Key key) {
    if (comparesByBytes(schema, key.getColumnNames())) {
      return key;
    }
    RowWriter writer = new RowWriter(key.getLength());
    ValueReader reader = key.openReader();
    for (String name : resolveNames(schema, key.getColumnNames())) {
      reader.next();
      Collation collation = getCollation(schema, name);
      boolean isValueKnown = hasExactImages || collation != Collation.UNKNOWN;
      if (!isValueKnown || !collation.tryWriteKey(reader, writer)) {
        return null;
      }
    }
    return Key.wrap(writer.toByteArray(), key.getColumnNames());
  }

  /** Compares keys of the same columns in MySQL's ascending order; null if that is unknown. */
  public @Nullable Integer compareKeys(TableSchema schema, Key first, Key second) {
    ValueReader firstReader = first.openReader();
    ValueReader secondReader = second.openReader();
    for (String name : resolveNames(schema, first.getColumnNames())) {
      firstReader.next();
      secondReader.next();
      ColumnType type = schema.getColumn(schema.getColumnIndex(name)).type();
      Integer order = getCollation(schema, name).compareValues(type, firstReader, secondReader);
      if (order == null || order != 0) {
        return order;
      }
    }
    return 0;
  }

  private Collation getCollation(TableSchema schema, String columnName) {
    int index = schema.findColumnIndex(columnName);
    return isCacheable() && index >= 0 ? collations.get(index) : Collation.UNKNOWN;
  }

  private static List<String> resolveNames(TableSchema schema, List<String> columnNames) {
    return columnNames.isEmpty() ? schema.getPrimaryKeyNames() : columnNames;
  }
}
