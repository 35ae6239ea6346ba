package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.rewrite.RewriteOptions;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.PreparedXids;
import io.tidemark.mysql.protocol.PreparedXaTransactions;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.BinlogCapture;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps prepared XA transactions away from a replica's applier.
 *
 * <p>Without {@code log_replica_updates}, MySQL forgets an applied {@code XA PREPARE} and its GTID
 * at a restart, and after a promotion it confirms that transaction's {@code XA COMMIT} without
 * logging it. So a replica gets an empty transaction for a prepare or a rollback, and the rows as
 * an ordinary transaction at the commit. A new primary prepares the unresolved transactions again.
 * Stateless.
 */
public final class XaTranslator {

  private XaTranslator() {}

  /**
   * Prepares each unresolved transaction of {@code log} that the server lacks, which logs an empty
   * transaction. Call this after {@link BinlogCapture#start} and before admitting users. It may
   * turn {@code super_read_only} off, and has no timeout.
   *
   * @param quarantineSelector called before each prepare; returns the tables in which this copy can
   *     differ from the previous primary, or null to roll the transaction back
   */
  public static void restorePreparedTransactions(
      MysqlEndpoint endpoint,
      CommittedLog log,
      Function<LoggedTransaction, @Nullable Set<TableName>> quarantineSelector)
      throws SQLException, IOException {
    List<LoggedTransaction> unresolved = log.listPreparedTransactions();
    if (unresolved.isEmpty()) {
      return;
    }
    try (Connection connection = PreparedXaTransactions.openConnection(endpoint);
        Statement statement = connection.createStatement()) {
      statement.execute("SET GLOBAL super_read_only = OFF, SESSION xa_detach_on_prepare = ON");
      // Only another prepared transaction can hold a lock, and it keeps that.
      statement.execute("SET SESSION innodb_lock_wait_timeout = 1");
      Set<String> existingXids = PreparedXids.readXids(connection);
      for (LoggedTransaction transaction : unresolved) {
        String xid = Objects.requireNonNull(transaction.getInfo().xid());
        if (existingXids.contains(xid)) {
          continue;
        }
        Set<TableName> quarantinedTables = quarantineSelector.apply(transaction);
        if (quarantinedTables == null) {
          PreparedXaTransactions.logRollback(statement, xid);
        } else {
          RewriteOptions options =
              new RewriteOptions(
                  transaction.getInfo().attributes().timeZone(),
                  quarantinedTables,
                  Set.of(),
                  Set.of(),
                  true);
          PreparedXaTransactions.prepareTransaction(
              connection, xid, transaction::openEvents, transaction.getCatalog(), options);
        }
      }
    }
  }

  /**
   * Returns the transaction whose events the replica applies at the position of {@code
   * transaction}, or null if it applies none.
   */
  public static @Nullable LoggedTransaction selectContent(LoggedTransaction transaction) {
    String xid = transaction.getInfo().xid();
    if (xid == null) {
      return transaction;
    }
    return transaction.getKind() == TransactionKind.XA_COMMIT
        ? Objects.requireNonNull(
            transaction.getPreparedTransaction(), "The log lacks the XA PREPARE of " + xid)
        : null;
  }
}
