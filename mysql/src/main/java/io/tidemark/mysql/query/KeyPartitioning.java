package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Detects tables in which PARTITION BY KEY can store equal keys in several partitions. Stateless.
 */
public final class KeyPartitioning {
  private static final String KEY_PARTITION_COUNT_SQL =
      "SELECT COUNT(*) FROM information_schema.PARTITIONS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?"
          + " AND (PARTITION_METHOD LIKE '%KEY%' OR SUBPARTITION_METHOD LIKE '%KEY%')";

  private KeyPartitioning() {}

  /**
   * Returns whether PARTITION BY KEY can hash equal values differently: 0 and -0, a NO PAD CHAR,
   * whose padding is hashed, and some characters of a few collations.
   */
  public static boolean hasInconsistentHash(ColumnDefinition definition) {
    ColumnType type = definition.column().type();
    return type.isFloatingPoint()
        || (type == ColumnType.CHAR && SqlText.isNoPad(definition))
        || ((type == ColumnType.CHAR || type == ColumnType.VARCHAR)
            && definition.collation().matches(".*_unicode_520_ci|latin2_czech_cs|tis620_thai_ci"));
  }

  /**
   * Returns how many rows can have equal keys. MySQL enforces uniqueness only within each
   * partition.
   */
  public static int readMaxEqualKeyCount(
      Connection connection, TableName table, PrimaryIndex primaryIndex) throws SQLException {
    if (primaryIndex.columns().stream().noneMatch(KeyPartitioning::hasInconsistentHash)) {
      return 1;
    }
    try (PreparedStatement statement = connection.prepareStatement(KEY_PARTITION_COUNT_SQL)) {
      statement.setString(1, table.database());
      statement.setString(2, table.table());
      try (ResultSet result = statement.executeQuery()) {
        return result.next() ? Math.max(1, result.getInt(1)) : 1;
      }
    }
  }
}
