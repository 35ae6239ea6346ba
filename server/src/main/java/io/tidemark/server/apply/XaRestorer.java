package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.protocol.RejectedEventException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.QuarantineCauseFinder;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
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
 * Keeps an XA transaction that MySQL cannot prepare again from failing every promotion. A failure
 * quarantines its tables, so that a peer becomes primary instead. If an operator promotes this copy
 * nevertheless, its rows become upserts, and after a second failure it is omitted. A transaction
 * whose repetition can change other rows quarantines its tables too. Thread-safe.
 */
public final class XaRestorer {
  private static final Logger LOGGER = LoggerFactory.getLogger(XaRestorer.class);
  private static final int MAX_ATTEMPT_COUNT = 2;

  private final CommittedLog log;
  private final QuarantineSet quarantine;
  private final Map<String, Integer> failureCountsByXid = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable LoggedTransaction> currentTransaction =
      new AtomicReference<>();

  private final AtomicReference<@Nullable LoggedTransaction> failedTransaction =
      new AtomicReference<>();

  public XaRestorer(CommittedLog log, QuarantineSet quarantine) {
    this.log = log;
    this.quarantine = quarantine;
  }

  /** See {@link XaTranslator#restorePreparedTransactions}. */
  public void restoreTransactions(MysqlEndpoint endpoint) throws SQLException, IOException {
    failureCountsByXid
        .keySet()
        .retainAll(
            log.listPreparedTransactions().stream()
                .map(XaRestorer::getXid)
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
      failureCountsByXid.merge(getXid(transaction), 1, Integer::sum);
      failedTransaction.set(transaction);
    }
  }

  /** Quarantines the tables of the last failure. Call it before the next promotion can start. */
  public void markFailedTables() {
    LoggedTransaction transaction = failedTransaction.get();
    if (transaction == null) {
      return;
    }
    Set<TableName> tables = ChangedTables.findTables(transaction);
    if (tables == null || tables.isEmpty()) {
      quarantine.requestClone("MySQL cannot prepare position " + transaction.getPosition());
    } else {
      quarantine.markTables(
          transaction.getCatalog().findConnectedTables(tables),
          QuarantineReason.APPLIER_FAILURE,
          log.getLastPosition());
    }
    failedTransaction.set(null);
  }

  /** Unlike the position, the xid stays the same when a promotion logs the transaction again. */
  private static String getXid(LoggedTransaction transaction) {
    return Objects.requireNonNull(transaction.getInfo().xid());
  }

  private @Nullable Set<TableName> startTransaction(LoggedTransaction transaction) {
    currentTransaction.set(transaction);
    if (!quarantine.getState().mayLackChanges()
        && QuarantineCauseFinder.isInexactWhenRepeated(log, transaction, Long.MAX_VALUE)) {
      endAttempt(/* hasFailed= */ false);
      failedTransaction.set(transaction);
      throw new IllegalArgumentException(
          "the log does not determine the rows of the prepared XA transaction "
              + getXid(transaction));
    }
    int failureCount = failureCountsByXid.getOrDefault(getXid(transaction), 0);
    // Only an operator promotes a copy that may lack changes.
    if (failureCount >= MAX_ATTEMPT_COUNT && quarantine.getState().mayLackChanges()) {
      LOGGER.error(
          "Rolling back the prepared XA transaction {} of position {}, because MySQL cannot prepare it again",
          transaction.getInfo().xid(),
          transaction.getPosition());
      return null;
    }
    return quarantine.getState().marks().keySet();
  }
}
