package io.tidemark.server.apply;

import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Synchronizes one feed session with the applier, and owns {@code replica_exec_mode}. That setting
 * is server-wide, so it changes only when the applier has finished all that it has received. Not
 * thread-safe.
 */
final class ApplierControl {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  /** The applier has at most two windows of unapplied transactions in its relay log. */
  private static final long WINDOW_BYTES = 16 << 20;

  /** Counted for each transaction besides its logged size, for the events that the feed adds. */
  private static final int TRANSACTION_OVERHEAD_BYTES = 128;

  /** MySQL would wake a waiting query at every commit, so polling costs the applier less. */
  private static final Duration WINDOW_POLL_INTERVAL = Duration.ofMillis(25);

  private final SourceSession session;
  private final Connection connection;
  private final ExecutedGtidReader gtidReader;
  private GtidSet receivedGtids;
  private GtidSet previousWindowGtids;
  private long windowBytes;
  private boolean isIdempotent;

  ApplierControl(SourceSession session, Connection connection) throws SQLException {
    this.session = session;
    this.connection = connection;
    gtidReader = new ExecutedGtidReader(connection);
    receivedGtids = session.getReplicaGtidSet();
    previousWindowGtids = receivedGtids;
    // The relay log can hold transactions that an earlier session sent for this mode.
    isIdempotent = readGlobalVariable("replica_exec_mode").equals("IDEMPOTENT");
  }

  String readGlobalVariable(String name) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT @@global." + name)) {
      result.next();
      return result.getString(1);
    }
  }

  /** Returns the row count after all received transactions, or {@code limit} if that is less. */
  long countRows(TableName table, int limit) throws IOException, SQLException {
    awaitApplied();
    String sql = "SELECT COUNT(*) FROM (SELECT 1 FROM " + table.toSql() + " LIMIT " + limit + ") t";
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery(sql);
      result.next();
      return result.getLong(1);
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      return limit; // The applier reports a table that is missing or unreadable.
    }
  }

  void recordSent(Gtid gtid, long sizeBytes) {
    receivedGtids = receivedGtids.with(gtid);
    windowBytes += sizeBytes + TRANSACTION_OVERHEAD_BYTES;
  }

  /** Returns when the relay log may take another transaction. */
  void awaitWindow() throws IOException, SQLException {
    if (windowBytes < WINDOW_BYTES) {
      return;
    }
    while (!gtidReader.readExecuted().containsAll(previousWindowGtids)) {
      session.sendHeartbeat(); // Flushes, and throws once the session is closed.
      LockSupport.parkNanos(WINDOW_POLL_INTERVAL.toNanos());
    }
    previousWindowGtids = receivedGtids;
    windowBytes = 0;
  }

  /** Returns when the replica has applied all that it has received. */
  void awaitApplied() throws IOException, SQLException {
    session.flush();
    while (!gtidReader
        .awaitExecuted(receivedGtids, HEARTBEAT_INTERVAL)
        .containsAll(receivedGtids)) {
      session.sendHeartbeat(); // Throws once the session is closed.
    }
  }

  /** Sets the mode of the transactions that are sent next. */
  void setIdempotent(boolean needsIdempotent) throws IOException, SQLException {
    if (needsIdempotent != isIdempotent) {
      awaitApplied();
      writeMode(needsIdempotent);
    }
  }

  /** Returns an idle applier to STRICT, and undoes a change of the mode by another session. */
  void refreshMode() throws SQLException {
    writeMode(isIdempotent && !gtidReader.readExecuted().containsAll(receivedGtids));
  }

  private void writeMode(boolean needsIdempotent) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET GLOBAL replica_exec_mode = " + (needsIdempotent ? "IDEMPOTENT" : "STRICT"));
    }
    isIdempotent = needsIdempotent;
  }
}
