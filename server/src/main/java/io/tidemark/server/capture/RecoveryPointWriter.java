package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.BinlogOffset;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.server.capture.inspection.BackgroundSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Writes a {@link RecoveryPoint} for the transactions that need one. Not thread-safe. */
final class RecoveryPointWriter {
  private final RecoveryPoint recoveryPoint;
  private final Connection connection;
  private final ExecutedGtidReader gtidReader;
  private final TransactionRewriter rewriter = new TransactionRewriter();

  RecoveryPointWriter(RecoveryPoint recoveryPoint, Connection connection) throws SQLException {
    this.recoveryPoint = recoveryPoint;
    this.connection = connection;
    gtidReader = new ExecutedGtidReader(connection);
  }

  /** Writes a recovery point if a transaction of {@code batch} can quarantine a table. */
  void recordBatch(List<BinlogTransaction> batch, BinlogOffset end, Catalog catalog)
      throws IOException, SQLException {
    if (batch.stream().anyMatch(transaction -> canQuarantine(transaction, catalog))) {
      recordTransaction(batch.get(batch.size() - 1).info(), end);
    }
  }

  /** Makes all transactions durable up to {@code last}, which ends at {@code end}. */
  void recordTransaction(TransactionMetadata last, BinlogOffset end)
      throws IOException, SQLException {
    GtidSet committed = gtidReader.readExecuted();
    BackgroundSession.executeSql(connection, "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS");
    recoveryPoint.writeRecoveryPoint(end.fileName(), committed, last.gtid());
  }

  /** The causes of DDL and XA transactions also depend on later log entries. */
  private boolean canQuarantine(BinlogTransaction transaction, Catalog catalog) {
    TransactionMetadata info = transaction.info();
    if (info.kind() != TransactionKind.ROWS || info.attributes().divergenceRisk() != null) {
      return true;
    }
    try {
      TransactionAnalysis analysis =
          rewriter.analyzeTransaction(BinlogEventReader.of(transaction.bytes()), catalog);
      return !analysis.quarantineCauses().isEmpty();
    } catch (RuntimeException e) {
      return true; // Each feed fails in the same way, and quarantines the tables.
    }
  }
}
