package io.tidemark.protocol;

import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows and columns of one table that a consumer receives. Column names are case-insensitive.
 * Invalid arguments throw {@link TidemarkException}. Immutable and thread-safe.
 *
 * <pre>{@code
 * TableSelection.of("shop.orders")
 *     .where("warehouse_id", 7)
 *     .where("status", "PAID", "SHIPPED")
 *     .changed("status")
 *     .columns("id", "status")
 * }</pre>
 */
public final class TableSelection {
  private final TableName table;
  private final SortedMap<String, List<FilterValue>> valuesByColumn;
  private final List<String> changedColumns;
  private final List<String> columns;

  private TableSelection(
      TableName table,
      SortedMap<String, List<FilterValue>> valuesByColumn,
      List<String> changedColumns,
      List<String> columns) {
    this.table = table;
    this.valuesByColumn = valuesByColumn;
    this.changedColumns = changedColumns;
    this.columns = columns;
    if (isRestricted() && table.equals(table.toWildcard())) {
      throw createError("'where', 'changed' and 'columns' need one table, not a whole database");
    }
  }

  /** Selects all of {@code database.table}. */
  public static TableSelection of(String table) {
    try {
      return of(TableName.parse(table));
    } catch (IllegalArgumentException e) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "'select': " + e.getMessage(), e);
    }
  }

  /** Selects all of {@code table}. */
  public static TableSelection of(TableName table) {
    return new TableSelection(
        table, new TreeMap<>(String.CASE_INSENSITIVE_ORDER), List.of(), List.of());
  }

  /**
   * Also requires {@code column} to equal one of {@code values} exactly, without a collation. An
   * event passes if its {@code before} or its {@code after} meets all requirements.
   *
   * @param values numbers, booleans, strings, {@code java.time} values, byte arrays for a binary
   *     column, or null for SQL NULL
   */
  public TableSelection where(String column, @Nullable Object @Nullable ... values) {
    return where(column, values == null ? Collections.singleton(null) : Arrays.asList(values));
  }

  /** Like {@link #where(String, Object...)}, for a collection of values. */
  public TableSelection where(String column, @Nullable Collection<?> values) {
    if (values == null) {
      return where(column, Collections.singleton(null));
    }
    if (values.isEmpty() || valuesByColumn.containsKey(column)) {
      throw createError("'where' needs one list of one or more values for column '" + column + "'");
    }
    SortedSet<FilterValue> sortedValues = new TreeSet<>();
    try {
      values.forEach(value -> sortedValues.add(FilterValue.of(value)));
    } catch (IllegalArgumentException e) {
      throw createError("'where' of column '" + column + "': " + e.getMessage());
    }
    SortedMap<String, List<FilterValue>> extended = new TreeMap<>(valuesByColumn);
    extended.put(column, List.copyOf(sortedValues));
    normalizeNames("where", extended.keySet());
    return new TableSelection(table, extended, changedColumns, columns);
  }

  /**
   * Omits the updates that change none of {@code names}, unless they enter or leave the {@code
   * where} or a snapshot is running.
   */
  public TableSelection changed(String... names) {
    return new TableSelection(
        table, valuesByColumn, normalizeNames("changed", List.of(names)), columns);
  }

  /** Limits {@code before} and {@code after} to {@code names}. The key stays whole. */
  public TableSelection columns(String... names) {
    return new TableSelection(
        table, valuesByColumn, changedColumns, normalizeNames("columns", List.of(names)));
  }

  /** Returns the table, or {@code database.*}. */
  public TableName getTable() {
    return table;
  }

  /** Returns the columns of {@code before} and {@code after}; empty for all. */
  public List<String> getColumns() {
    return columns;
  }

  /** Returns the columns that {@code where}, {@code changed} and {@code columns} name. */
  public List<String> listNamedColumns() {
    return Stream.of(valuesByColumn.keySet(), changedColumns, columns)
        .flatMap(Collection::stream)
        .toList();
  }

  /** Returns whether any event or column of the table can be omitted. */
  public boolean isRestricted() {
    return !valuesByColumn.isEmpty() || !changedColumns.isEmpty() || !columns.isEmpty();
  }

  /**
   * Resolves the names and values for one definition of the table.
   *
   * @throws TidemarkException with {@code INVALID_REQUEST} if {@code schema} lacks a named column,
   *     or a value does not fit its column's type
   */
  public BoundSelection bindTo(TableSchema schema) {
    try {
      return new BoundSelection(
          RowPredicate.create(schema, valuesByColumn, changedColumns),
          Projection.of(schema, columns));
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  SortedMap<String, List<FilterValue>> getValuesByColumn() {
    return valuesByColumn;
  }

  List<String> getChangedColumns() {
    return changedColumns;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableSelection selection
        && table.equals(selection.table)
        && List.copyOf(valuesByColumn.entrySet())
            .equals(List.copyOf(selection.valuesByColumn.entrySet()))
        && changedColumns.equals(selection.changedColumns)
        && columns.equals(selection.columns);
  }

  @Override
  public int hashCode() {
    return Objects.hash(table, valuesByColumn, changedColumns, columns);
  }

  /** Returns the JSON object that stands for this table in {@code select}. */
  @Override
  public String toString() {
    return SelectionJson.formatTable(this);
  }

  private List<String> normalizeNames(String field, Collection<String> names) {
    if (names.isEmpty()) {
      throw createError("'" + field + "' needs one or more column names");
    }
    try {
      Projection.checkNames(field, new ArrayList<>(names));
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
    SortedSet<String> sortedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    sortedNames.addAll(names);
    return List.copyOf(sortedNames);
  }

  private TidemarkException createError(String problem) {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, "'select' of " + table + ": " + problem);
  }
}
