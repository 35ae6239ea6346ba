package io.tidemark.server.apply;

import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.mysql.protocol.SourceSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/**
 * Synchronizes one feed session with the applier, and owns {@code replica_exec_mode}. That setting
 * is server-wide, so it changes only when the applier has finished all that it has received. Not
 * thread-safe.
 */
final class ApplierControl {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  private final SourceSession session;
  private final Connection connection;
  private final ExecutedGtidReader gtidReader;
  private GtidSet receivedGtids;
  private boolean isIdempotent;

  ApplierControl(SourceSession session, Connection connection) throws SQLException {
    this.session = session;
    this.connection = connection;
    gtidReader = new ExecutedGtidReader(connection);
    receivedGtids = session.getReplicaGtidSet();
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

  void recordSent(Gtid gtid) {
    receivedGtids = receivedGtids.with(gtid);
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

  /**
   * Returns an idle applier to STRICT, and undoes a change of the mode by another session. Regular
   * calls also keep the connection within {@code wait_timeout}.
   */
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
