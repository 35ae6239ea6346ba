package io.tidemark.server.binlog;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import io.tidemark.mysql.binlog.rewrite.RewriteOptions;
import io.tidemark.mysql.binlog.rewrite.StreamTarget;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.server.apply.XaTranslator;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.MarkerGtids;
import io.tidemark.server.quarantine.AcceptedLoss;
import io.tidemark.server.quarantine.DifferenceRecords;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends transactions in the form for readers outside the cluster. That depends only on the log, the
 * kind of reader and the cluster's default time zone, so every node sends the same events. Not
 * thread-safe.
 */
final class TransactionExporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionExporter.class);

  private final SourceSession source;
  private final String defaultTimeZone;
  private final TransactionRewriter rewriter;

  TransactionExporter(SourceSession source, StreamTarget target, String defaultTimeZone) {
    rewriter = TransactionRewriter.createFor(target);
    this.source = source;
    this.defaultTimeZone = defaultTimeZone;
  }

  /**
   * Sends {@code transaction}, which has passed the event gate and so has its correction.
   *
   * @throws SQLException if the reader must stop before it
   */
  void sendTransaction(LoggedTransaction transaction) throws IOException, SQLException {
    checkReproducible(transaction);
    long position = transaction.getPosition();
    LoggedTransaction content = XaTranslator.selectContent(transaction);
    if (content == null || !DifferenceRecords.findNamedTables(transaction).isEmpty()) {
      source.sendEmptyTransaction(position, transaction.readGtidEvent());
      return;
    }
    TransactionAnalysis analysis = analyzeTransaction(transaction, content);
    // The primary computed no dependencies for prepared rows, or for the target of a repair.
    boolean isBarrier =
        transaction.getKind() == TransactionKind.XA_COMMIT || !analysis.repairedTables().isEmpty();
    BinlogEventSink sink =
        source.beginTransaction(
            position, transaction.readGtidEvent(), SourceSession.SERVER_ID, isBarrier);
    RewriteOptions options =
        new RewriteOptions(
            Objects.requireNonNullElse(content.getInfo().attributes().timeZone(), defaultTimeZone),
            /* quarantinedTables= */ Set.of(),
            /* omittedTables= */ Set.of(),
            // No comparison would repair the reader's stored columns, so every table's are forced.
            /* smallTables= */ analysis.keylessInsertCounts().keySet(),
            /* hasHashScanBug= */ true);
    try {
      rewriter.rewriteTransaction(
          content::openCorrectedEvents, content.getCatalog(), analysis, options, sink);
    } catch (RuntimeException e) {
      // An error packet cannot follow a part of an event.
      LOGGER.warn("Cannot send position {} to a binlog reader: {}", position, e.toString());
      throw new IOException(e);
    }
  }

  private TransactionAnalysis analyzeTransaction(
      LoggedTransaction transaction, LoggedTransaction content) throws SQLException {
    try {
      return rewriter.analyzeTransaction(content.openEvents(), content.getCatalog());
    } catch (BinlogFormatException e) {
      throw createStopError(transaction, "cannot be decoded");
    }
  }

  private static void checkReproducible(LoggedTransaction transaction) throws SQLException {
    if (MarkerGtids.isUnreproducedMarker(transaction.getGtid())) {
      throw createStopError(transaction, "follows a quarantine during which a copy was cloned");
    }
    if (transaction.getInfo().attributes().divergenceRisk() == DivergenceRisk.TABLESPACE_IMPORT) {
      throw createStopError(transaction, "imports a tablespace");
    }
    if (!AcceptedLoss.findTables(transaction).isEmpty()) {
      throw createStopError(transaction, "follows the forced promotion of a copy that differed");
    }
  }

  private static SQLException createStopError(LoggedTransaction transaction, String reason) {
    return BinlogErrors.createFatalError(
        ("The log may not reproduce the primary's rows: transaction %s %s. Start the reader again"
                + " from a later backup or snapshot.")
            .formatted(transaction.getGtid(), reason));
  }
}
