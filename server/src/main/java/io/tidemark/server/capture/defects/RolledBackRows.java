package io.tidemark.server.capture.defects;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.TransactionScanner;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.WriterInspector;
import java.sql.SQLException;

/**
 * MySQL logs the rows of a failed statement whose trigger or function creates or drops a temporary
 * table. If the transaction has no other write, its missing XID event shows that InnoDB commits
 * none of them. Stateless.
 */
public final class RolledBackRows {
  private RolledBackRows() {}

  /**
   * Returns {@code scanned}, which lacks an XID event, as an empty transaction. Only its leading
   * bytes are needed. In the log, the result invalidates the chunks that precede it.
   *
   * @throws UnsupportedTransactionException if a table may have another engine
   */
  public static BinlogTransaction removeRows(
      CapturedTransaction captured, BinlogTransaction scanned, WriterInspector inspector)
      throws SQLException {
    TransactionMetadata info = scanned.info();
    if (captured.hasUnknownTables() || !inspector.usesOnlyInnodb(captured.getTables())) {
      throw new UnsupportedTransactionException(info.gtid(), TransactionScanner.NON_TRANSACTIONAL);
    }
    return RepeatedPrepares.removeChanges(info, scanned.bytes());
  }
}
