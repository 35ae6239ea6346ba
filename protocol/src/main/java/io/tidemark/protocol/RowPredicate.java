package io.tidemark.protocol;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@code where} and {@code changed} of a selection, for the rows of one schema. Equal instances
 * accept the same events. Immutable and thread-safe.
 */
public final class RowPredicate {
  /**
   * Requires a column to have one of {@code values}, each in the encoding of a row. Immutable.
   *
   * @param valueMask {@link #computeValueMask} of {@code values}
   */
  public record Condition(int columnIndex, Set<Key> values, long valueMask) {
    /** Returns a 64-bit Bloom filter: sets with disjoint masks have no common value. */
    public static long computeValueMask(Set<Key> values) {
      long mask = 0;
      for (Key value : values) {
        mask |= 1L << (value.hashCode() ^ (value.hashCode() >>> 16));
      }
      return mask;
    }
  }

  private final List<Condition> conditions;
  private final List<Integer> changedIndexes;
  private final int hash;

  private RowPredicate(List<Condition> conditions, List<Integer> changedIndexes) {
    this.conditions = List.copyOf(conditions);
    this.changedIndexes = changedIndexes;
    this.hash = 31 * conditions.hashCode() + changedIndexes.hashCode();
  }

  static RowPredicate create(
      TableSchema schema, Map<String, List<FilterValue>> valuesByColumn, List<String> changed) {
    List<Condition> conditions = new ArrayList<>();
    valuesByColumn.forEach(
        (name, values) -> {
          int index = schema.getColumnIndex(name);
          Set<Key> encodedValues =
              values.stream()
                  .flatMap(
                      value ->
                          value.encodeFor(schema.getColumn(index), schema.getLabels()).stream())
                  .collect(Collectors.toUnmodifiableSet());
          conditions.add(
              new Condition(index, encodedValues, Condition.computeValueMask(encodedValues)));
        });
    return new RowPredicate(conditions, changed.stream().map(schema::getColumnIndex).toList());
  }

  /** Returns the conditions that a matching row meets. */
  public List<Condition> getConditions() {
    return conditions;
  }

  /** Returns whether every event passes. */
  public boolean acceptsAll() {
    return conditions.isEmpty() && changedIndexes.isEmpty();
  }

  /** Returns the predicate that applies during a snapshot, which relies on every update. */
  public RowPredicate withoutChanged() {
    return changedIndexes.isEmpty() ? this : new RowPredicate(conditions, List.of());
  }

  /** Returns whether the row event {@code event}, which has all its columns, passes. */
  public boolean acceptsEvent(ChangeEvent event) {
    Row before = event.before();
    Row after = event.after();
    boolean matchesBefore = before != null && matchesRow(before);
    boolean matchesAfter = after != null && matchesRow(after);
    if (before == null || after == null || !matchesBefore || !matchesAfter) {
      return matchesBefore || matchesAfter;
    }
    for (int index : changedIndexes) {
      if (!before.sliceValue(index).equals(after.sliceValue(index))) {
        return true;
      }
    }
    return changedIndexes.isEmpty();
  }

  private boolean matchesRow(Row row) {
    for (Condition condition : conditions) {
      if (!condition.values().contains(row.sliceValue(condition.columnIndex()))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowPredicate predicate
        && hash == predicate.hash
        && conditions.equals(predicate.conditions)
        && changedIndexes.equals(predicate.changedIndexes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
