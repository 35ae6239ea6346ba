package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.StreamEventReader;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.protocol.PreparedXaTransactions;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.server.capture.BinlogCapture;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps prepared XA transactions away from a replica's applier.
 *
 * <p>Without {@code log_replica_updates}, MySQL forgets an applied {@code XA PREPARE} and its GTID
 * at a restart, and after a promotion it confirms that transaction's {@code XA COMMIT} without
 * logging it. So a replica gets an empty transaction for a prepare or a rollback, and the rows as
 * an ordinary transaction at the commit. A new primary prepares the unresolved transactions again.
 * Not thread-safe.
 */
public final class XaTranslator {
  private final SourceSession session;
  private final ScheduledEventMarker eventMarker;

  /** What the server prepared while it was the primary. Only an XA statement can resolve these. */
  private final Set<String> localXids;

  XaTranslator(MysqlEndpoint endpoint, SourceSession session) throws SQLException {
    this.session = session;
    eventMarker = new ScheduledEventMarker(endpoint, session);
    try (Connection connection = ReplicationTask.openTimedConnection(endpoint);
        Statement statement = connection.createStatement();
        ResultSet timeZone = statement.executeQuery("SELECT @@global.time_zone")) {
      timeZone.next();
      session.setDefaultTimeZone(timeZone.getString(1));
      localXids = PreparedXaTransactions.readXids(connection);
    }
  }

  /**
   * Prepares each unresolved transaction of {@code log} that the server lacks, which logs it a
   * second time. Call this after {@link BinlogCapture#start} and before admitting users. It may
   * turn {@code super_read_only} off, and has no timeout.
   */
  public static void restorePreparedTransactions(MysqlEndpoint endpoint, CommittedLog log)
      throws SQLException, IOException {
    List<LoggedTransaction> unresolved = log.listPreparedTransactions();
    if (unresolved.isEmpty()) {
      return;
    }
    try (Connection connection = PreparedXaTransactions.openConnection(endpoint);
        Statement statement = connection.createStatement()) {
      statement.execute("SET GLOBAL super_read_only = OFF, SESSION xa_detach_on_prepare = ON");
      Set<String> existingXids = PreparedXaTransactions.readXids(connection);
      for (LoggedTransaction transaction : unresolved) {
        String xid = Objects.requireNonNull(transaction.getInfo().xid());
        if (!existingXids.contains(xid)) {
          try (StreamEventReader events = new StreamEventReader(transaction.openStream())) {
            PreparedXaTransactions.prepareTransaction(connection, xid, events);
          }
        }
      }
    }
  }

  /** Sends the next transaction of the log, of any kind, unless the replica has it. */
  void sendTransaction(LoggedTransaction transaction) throws IOException, SQLException {
    String xid = transaction.getInfo().xid();
    boolean isUnchanged =
        xid == null
            || (transaction.getKind() != TransactionKind.XA_PREPARE && localXids.remove(xid));
    if (session.getReplicaGtidSet().contains(transaction.getGtid())) {
      return;
    }
    try (InputStream events = transaction.openStream()) {
      if (transaction.getKind() == TransactionKind.DDL) {
        session.sendTransactionFrom(
            eventMarker.chooseServerId(transaction), transaction.getPosition(), events);
      } else if (isUnchanged) {
        session.sendTransaction(transaction.getPosition(), events);
      } else if (transaction.getKind() == TransactionKind.XA_COMMIT) {
        LoggedTransaction prepared =
            Objects.requireNonNull(
                transaction.getPreparedTransaction(), "The log lacks the XA PREPARE of " + xid);
        try (StreamEventReader rows = new StreamEventReader(prepared.openStream())) {
          session.sendRowsInstead(transaction.getPosition(), events, rows);
        }
      } else {
        session.sendEmptyInstead(transaction.getPosition(), events);
      }
    }
  }
}
