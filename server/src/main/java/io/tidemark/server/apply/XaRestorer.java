package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.protocol.RejectedEventException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.watermark.QuarantineReason;
import io.tidemark.server.watermark.QuarantineSet;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an XA transaction that MySQL cannot prepare again from failing every promotion. Its first
 * failure quarantines its tables, and after the second this node becomes primary without it. Each
 * failure ends that promotion, so that a peer can try. Thread-safe.
 */
public final class XaRestorer {
  private static final Logger LOGGER = LoggerFactory.getLogger(XaRestorer.class);
  private static final int MAX_ATTEMPT_COUNT = 2;

  private final CommittedLog log;
  private final QuarantineSet quarantine;
  private final Map<Long, Integer> failureCountsByPosition = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable LoggedTransaction> currentTransaction =
      new AtomicReference<>();

  public XaRestorer(CommittedLog log, QuarantineSet quarantine) {
    this.log = log;
    this.quarantine = quarantine;
  }

  /** See {@link XaTranslator#restorePreparedTransactions}. */
  public void restoreTransactions(MysqlEndpoint endpoint) throws SQLException, IOException {
    failureCountsByPosition
        .keySet()
        .retainAll(
            log.listPreparedTransactions().stream()
                .map(LoggedTransaction::getPosition)
                .collect(Collectors.toSet()));
    try {
      XaTranslator.restorePreparedTransactions(endpoint, log, this::startTransaction);
      endAttempt(/* hasFailed= */ false);
    } catch (RejectedEventException | IllegalArgumentException | BinlogFormatException e) {
      endAttempt(/* hasFailed= */ true);
      throw e;
    }
  }

  /** Ends the attempt in progress, if any. After a lost connection, only a crash is a failure. */
  public void endAttempt(boolean hasFailed) {
    LoggedTransaction transaction = currentTransaction.getAndSet(null);
    if (transaction != null && hasFailed) {
      failureCountsByPosition.merge(transaction.getPosition(), 1, Integer::sum);
    }
  }

  private @Nullable Set<TableName> startTransaction(LoggedTransaction transaction) {
    currentTransaction.set(transaction);
    int failureCount = failureCountsByPosition.getOrDefault(transaction.getPosition(), 0);
    if (failureCount > 0) {
      Set<TableName> tables =
          Objects.requireNonNullElse(ChangedTables.findTables(transaction), Set.of());
      quarantine.markTables(
          transaction.getCatalog().findConnectedTables(tables),
          QuarantineReason.APPLIER_FAILURE,
          log.getLastPosition());
    }
    if (failureCount >= MAX_ATTEMPT_COUNT) {
      LOGGER.error(
          "This primary lacks the prepared XA transaction {} of position {}, because MySQL cannot prepare it again",
          transaction.getInfo().xid(),
          transaction.getPosition());
      return null;
    }
    return quarantine.getState().marks().keySet();
  }
}
