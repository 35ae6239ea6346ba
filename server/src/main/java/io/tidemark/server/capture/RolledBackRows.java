package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionInfo;
import io.tidemark.mysql.binlog.TransactionScanner;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import java.sql.SQLException;

/**
 * MySQL logs the rows of a failed statement whose trigger or function creates or drops a temporary
 * table. If the transaction has no other write, its missing XID event shows that InnoDB commits
 * none of them. Stateless.
 */
final class RolledBackRows {
  private RolledBackRows() {}

  /**
   * Returns {@code scanned}, which lacks an XID event, as an empty transaction.
   *
   * @throws UnsupportedTransactionException if a table may have another engine, or if the log
   *     already has chunks of the rows
   */
  static BinlogTransaction removeRows(
      CapturedTransaction captured, BinlogTransaction scanned, WriterInspector inspector)
      throws SQLException {
    TransactionInfo info = scanned.info();
    if (captured.hasUnknownTables() || !inspector.usesOnlyInnodb(captured.getTables())) {
      throw new UnsupportedTransactionException(info.gtid(), TransactionScanner.NON_TRANSACTIONAL);
    }
    if (scanned.bytes().length < info.sizeBytes()) {
      throw new UnsupportedTransactionException(
          info.gtid(), "MySQL logged %d bytes of rolled-back rows".formatted(info.sizeBytes()));
    }
    return RepeatedPrepares.removeChanges(info, scanned.bytes());
  }
}
