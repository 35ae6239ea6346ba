package io.tidemark.server.apply;

import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the keyless tables that are small enough for a scan after each written row. It counts a
 * table's rows on the replica, and then follows its inserts in the log. Not thread-safe.
 */
final class KeylessTableSizes {
  /**
   * A scan of this many rows takes about a millisecond. See journal/decisions/differential-test.md.
   */
  private static final int MAX_ROW_COUNT = 1000;

  private final ApplierControl applier;
  private final Map<TableName, Long> rowCountBounds = new HashMap<>();

  KeylessTableSizes(ApplierControl applier) {
    this.applier = applier;
  }

  /**
   * Forgets all counts, because DDL can empty or exchange tables. {@code createdTables} are empty.
   */
  void resetCounts(Set<TableName> createdTables) {
    rowCountBounds.clear();
    createdTables.forEach(table -> rowCountBounds.put(table, 0L));
  }

  /** Returns the tables that are small after the next transaction's {@code insertCounts}. */
  Set<TableName> selectSmallTables(Map<TableName, Long> insertCounts)
      throws IOException, SQLException {
    if (insertCounts.isEmpty()) {
      return Set.of();
    }
    Set<TableName> smallTables = new HashSet<>();
    for (Map.Entry<TableName, Long> inserts : insertCounts.entrySet()) {
      TableName table = inserts.getKey();
      Long bound = rowCountBounds.get(table);
      // The bound ignores deletes, so a table is counted again before it is taken to be large.
      if (bound == null || (bound <= MAX_ROW_COUNT && bound + inserts.getValue() > MAX_ROW_COUNT)) {
        bound = applier.countRows(table, MAX_ROW_COUNT + 1);
      }
      long newBound = bound + inserts.getValue();
      rowCountBounds.put(table, newBound);
      if (newBound <= MAX_ROW_COUNT) {
        smallTables.add(table);
      }
    }
    return smallTables;
  }
}
