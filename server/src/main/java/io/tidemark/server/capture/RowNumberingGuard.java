package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.ddl.AutoIncrementChange;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.ddl.PhysicalRowOrder;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an ALTER TABLE that would give a row different AUTO_INCREMENT values on different copies.
 *
 * <p>MySQL numbers existing rows in physical order. Without a primary key, that is insert order on
 * the primary and commit order on a replica. The orders are equal if no two inserting transactions
 * overlapped, which the recent log can show for a recently created table. Not thread-safe.
 */
final class RowNumberingGuard {
  /** Commits wait while the log is inspected, so both limits are small. */
  private static final long MAX_INSPECTED_TRANSACTIONS = 100_000;

  private static final long MAX_INSPECTED_BYTES = 128 << 20;

  private enum RowOrder {
    EQUAL,
    UNKNOWN
  }

  private record Insert(int connectionId, long commitTimeMicros) {}

  private final CommittedLog log;
  private final TableName table;
  private final TransactionDecoder decoder = new TransactionDecoder();
  private RowOrder order = RowOrder.UNKNOWN;
  private @Nullable Insert lastInsert;

  private RowNumberingGuard(CommittedLog log, TableName table) {
    this.log = log;
    this.table = table;
  }

  /**
   * Checks a DDL transaction that has not been acknowledged. It holds the table's metadata lock, so
   * {@code log} has all earlier changes and the dictionary still has the old definition.
   *
   * @throws UnsupportedTransactionException if the copies could diverge
   */
  static void checkDdl(DdlStatement statement, CatalogTracker catalogTracker, CommittedLog log)
      throws SQLException {
    AutoIncrementChange alteration =
        AutoIncrementChange.fromStatement(statement.sql(), statement.sqlMode());
    if (alteration == null) {
      return;
    }
    TableName table = statement.tables().get(0);
    List<ColumnDefinition> columns =
        ColumnDefinition.readColumns(catalogTracker.getUnlockedConnection(), table);
    Optional<String> previousName =
        columns.stream()
            .filter(ColumnDefinition::isAutoIncrement)
            .map(definition -> definition.column().name())
            .findAny();
    if (previousName.filter(alteration::redefinesColumn).isPresent()) {
      return; // MySQL keeps the values of a column that was already AUTO_INCREMENT.
    }
    SessionVariableGuard.ROW_NUMBERS.checkDdl(statement, catalogTracker);
    if (PhysicalRowOrder.isSortedBy(statement.sql(), statement.sqlMode())) {
      throw new UnsupportedTransactionException(
          statement.gtid(),
          "it numbers the rows of "
              + table
              + " with ORDER BY, whose result depends on the session's"
              + " max_sort_length and sort_buffer_size; remove that clause");
    }
    // A table's counter differs between copies, because a rollback advances it on only one.
    if (previousName.filter(alteration::inheritsCounterOf).isPresent()) {
      throw new UnsupportedTransactionException(
          statement.gtid(),
          "it moves AUTO_INCREMENT to another column of "
              + table
              + ", so each copy would number the rows from its own counter;"
              + " add the clause ', AUTO_INCREMENT = n' to the statement");
    }
    if (columns.stream().noneMatch(ColumnDefinition::isInPrimaryKey)
        && !hasEqualOrder(log, table)) {
      throw new UnsupportedTransactionException(
          statement.gtid(),
          "it adds an AUTO_INCREMENT column to "
              + table
              + ", which has no primary key, so each copy could number the rows differently;"
              + " create a new table with the column, fill it with INSERT ... SELECT, and swap the"
              + " tables with RENAME TABLE");
    }
  }

  private static boolean hasEqualOrder(CommittedLog log, TableName table) {
    for (long count = 10; count <= MAX_INSPECTED_TRANSACTIONS; count *= 100) {
      if (new RowNumberingGuard(log, table).inspectLog(count) == RowOrder.EQUAL) {
        return true;
      }
    }
    return false;
  }

  private RowOrder inspectLog(long transactionCount) {
    LogCursor cursor =
        log.openCursor(
            Math.max(log.getFirstPosition() - 1, log.getLastPosition() - transactionCount));
    long inspectedBytes = 0;
    for (LoggedTransaction next = cursor.poll(); next != null; next = cursor.poll()) {
      inspectedBytes += next.getSizeBytes();
      if (inspectedBytes > MAX_INSPECTED_BYTES) {
        return RowOrder.UNKNOWN;
      }
      inspectTransaction(next);
    }
    return order;
  }

  private void inspectTransaction(LoggedTransaction transaction) {
    Change tableDdl = null;
    int ddlTableCount = 0;
    boolean hasInsert = false;
    try (ChangeReader changes =
        decoder.openChanges(transaction.openEvents(), transaction.getCatalog())) {
      for (Change change = changes.next(); change != null && !hasInsert; change = changes.next()) {
        boolean isDdl =
            change.operation() == Operation.DDL || change.operation() == Operation.TRUNCATE;
        ddlTableCount += isDdl ? 1 : 0;
        if (change.table().equals(table)
            || change.table().equals(new TableName(table.database(), ""))) {
          tableDdl = isDdl ? change : tableDdl;
          hasInsert = change.operation() == Operation.CREATE;
        }
      }
    }
    if (tableDdl != null && resetsOrder(tableDdl, transaction)) {
      order = RowOrder.EQUAL;
      lastInsert = null;
    } else if (tableDdl != null && ddlTableCount > 1) {
      order = RowOrder.UNKNOWN; // RENAME or EXCHANGE PARTITION brought in another table's rows.
    } else if (tableDdl != null && sortsRows(tableDdl, transaction)) {
      order = RowOrder.UNKNOWN;
    } else if (hasInsert) {
      inspectInsert(transaction);
    }
  }

  private void inspectInsert(LoggedTransaction transaction) {
    BinlogEvent begin = readFirstQuery(transaction.openEvents());
    int connectionId = begin.getBody().getInt(0);
    if (lastInsert != null
        && lastInsert.connectionId() != connectionId
        && begin.getStatementStartSeconds() * 1_000_000 < lastInsert.commitTimeMicros()) {
      order = RowOrder.UNKNOWN;
    }
    lastInsert = new Insert(connectionId, transaction.getCommitTimeMicros());
  }

  private static boolean resetsOrder(Change change, LoggedTransaction transaction) {
    return change.ddl() == null
        || PhysicalRowOrder.isResetBy(change.ddl(), readSqlMode(transaction.openEvents()));
  }

  private static boolean sortsRows(Change change, LoggedTransaction transaction) {
    return change.ddl() != null
        && PhysicalRowOrder.isSortedBy(change.ddl(), readSqlMode(transaction.openEvents()));
  }

  private static long readSqlMode(BinlogEventReader events) {
    return QueryEvent.parse(readFirstQuery(events)).getSqlMode();
  }

  private static BinlogEvent readFirstQuery(BinlogEventReader events) {
    try (events) {
      return events.readNextQuery();
    }
  }
}
