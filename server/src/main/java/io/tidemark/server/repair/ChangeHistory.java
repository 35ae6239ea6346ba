package io.tidemark.server.repair;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the log to learn when each table last changed. Thread-safe. */
final class ChangeHistory {
  /** Beyond this many names, as with tables that are created and dropped, all count as changed. */
  private static final int MAX_TABLE_COUNT = 100_000;

  private static final TableName ANY_TABLE = new TableName("", "");

  private final CommittedLog log;
  private final Map<TableName, Long> changePositions = new HashMap<>();
  private final Map<TableName, Long> ddlPositions = new HashMap<>();
  private final Map<TableName, Long> repairPositions = new HashMap<>();
  private @Nullable LogCursor cursor;

  ChangeHistory(CommittedLog log) {
    this.log = log;
  }

  /** Returns an upper bound of the position of the last DDL statement on {@code table}. */
  synchronized long findDdlPosition(TableName table) {
    readLog();
    return Math.max(ddlPositions.getOrDefault(table, 0L), ddlPositions.getOrDefault(ANY_TABLE, 0L));
  }

  /**
   * Returns whether {@code table} is known to have changed between {@code position} and {@link
   * #readLog}.
   */
  synchronized boolean hasChangeAfter(TableName table, long position) {
    return changePositions.getOrDefault(table, position) > position
        || ddlPositions.getOrDefault(table, position) > position;
  }

  /** Records that a repair has made a copy of {@code table} equal at {@code position}. */
  synchronized void recordRepair(TableName table, long position) {
    repairPositions.merge(table, position, Math::max);
  }

  synchronized boolean hasRepairAfter(TableName table, long position) {
    return repairPositions.getOrDefault(table, position) > position;
  }

  /** Reads the transactions since the last call. The first call starts at the log's end. */
  synchronized void readLog() {
    if (cursor == null
        || cursor.getPosition() + 1 < log.getFirstPosition()
        || changePositions.size() + ddlPositions.size() > MAX_TABLE_COUNT) {
      reset();
      cursor = log.openCursor(log.getLastPosition());
      ddlPositions.put(ANY_TABLE, cursor.getPosition());
    }
    for (LoggedTransaction next = cursor.poll(); next != null; next = cursor.poll()) {
      Map<TableName, Long> positions =
          next.getKind() == TransactionKind.DDL ? ddlPositions : changePositions;
      Collection<TableName> tables = next.getTables();
      for (TableName table : tables == null ? List.of(ANY_TABLE) : tables) {
        positions.put(table, next.getPosition());
      }
    }
  }

  synchronized void reset() {
    cursor = null;
    changePositions.clear();
    ddlPositions.clear();
    repairPositions.clear();
  }
}
