package io.tidemark.mysql.catalog;

import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableSchema;
import java.util.function.IntFunction;

/** What a cache that compares keys by their bytes may answer for a table. Immutable. */
public enum CachePolicy {
  /** Nothing: every read goes to MySQL. */
  NONE,
  /**
   * A row, under the row's own key. Different key bytes can be equal to MySQL, so only MySQL can
   * report that a row is absent.
   */
  ROWS,
  /** A row or its absence. */
  ROWS_AND_ABSENCE;

  /**
   * Returns the policy that the primary key of {@code schema} permits.
   *
   * @param characterSets gives the character set for the index of a column with a collation
   */
  public static CachePolicy fromPrimaryKey(
      TableSchema schema, IntFunction<CharacterSet> characterSets) {
    CachePolicy policy = schema.hasPrimaryKey() ? ROWS_AND_ABSENCE : NONE;
    for (int index : schema.getPrimaryKeyIndexes()) {
      ColumnType type = schema.getColumn(index).type();
      if (type.isCollated() && !characterSets.apply(index).isReversible()) {
        return NONE;
      }
      // Floating-point zero and negative zero are equal.
      if (type.isCollated() || type.isFloatingPoint()) {
        policy = ROWS;
      }
    }
    return policy;
  }
}
