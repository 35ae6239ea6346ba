package io.tidemark.server.change;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.server.log.LoggedTransaction;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the changes that become visible at a log position. The rows of an XA transaction are
 * logged by {@code XA PREPARE} but belong to the position of {@code XA COMMIT}. Stateless and
 * thread-safe.
 */
public final class CommittedChanges {
  private CommittedChanges() {}

  /** Opens a reader of the changes that {@code transaction} commits. */
  public static ChangeReader openChanges(
      LoggedTransaction transaction, TransactionDecoder decoder) {
    LoggedTransaction source = findSource(transaction);
    return source == null
        ? decoder.openChanges(BinlogEventReader.of(new byte[0]), transaction.getCatalog())
        : decoder
            .openChanges(source.openCorrectedEvents(), source.getCatalog())
            .setUndeterminedTables(source.getInfo().attributes().undeterminedTables())
            .omitCascadeValues(transaction.getInfo().attributes().undeterminedTables())
            .enableFallback(transaction.getTables(), transaction.getGtid());
  }

  public static long countChanges(LoggedTransaction transaction, TransactionDecoder decoder) {
    try (ChangeReader reader = openChanges(transaction, decoder)) {
      return reader.countChanges();
    }
  }

  public static long getSizeBytes(LoggedTransaction transaction) {
    LoggedTransaction source = findSource(transaction);
    return source == null ? 0 : source.getSizeBytes();
  }

  private static @Nullable LoggedTransaction findSource(LoggedTransaction transaction) {
    return switch (transaction.getKind()) {
      case ROWS, DDL -> transaction;
      case XA_PREPARE, XA_ROLLBACK -> null;
      case XA_COMMIT -> {
        LoggedTransaction prepared = transaction.getPreparedTransaction();
        if (prepared == null) {
          throw new IllegalStateException(
              "the log has no XA PREPARE for XA COMMIT " + transaction.getGtid());
        }
        yield prepared;
      }
    };
  }
}
