package io.tidemark.protocol.row;

import java.util.Collection;
import java.util.List;

/** Decides which index serves the columns of a {@code where}. Stateless and thread-safe. */
public final class IndexPrefix {
  private IndexPrefix() {}

  /**
   * Returns the first of {@code indexes} that starts with {@code columnNames} in any order.
   *
   * @param indexes the columns of each B-tree index, in the spelling of {@code columnNames}
   * @throws IllegalArgumentException if there is none
   */
  public static List<String> selectIndex(
      TableName table, Collection<List<String>> indexes, List<String> columnNames) {
    for (List<String> index : indexes) {
      if (index.size() >= columnNames.size()
          && index.subList(0, columnNames.size()).containsAll(columnNames)) {
        return index;
      }
    }
    throw new IllegalArgumentException(
        "the 'where' columns %s are not the leading columns of a B-tree index of %s, which has the indexes %s"
            .formatted(columnNames, table, indexes));
  }
}
