package io.tidemark.mysql.control;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Closes a gap in {@code super_read_only}, which rejects neither {@code XA PREPARE} nor the {@code
 * XA COMMIT} of a prepared transaction. Without semi-sync, a former primary would confirm them
 * although the log never gets them. Not thread-safe.
 */
record XaFence(AdminSession session, Duration timeout) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** Returns whether any session has run {@code XA START} since the server started. */
  boolean hasXaWriters() throws SQLException {
    String sql = "SHOW GLOBAL STATUS LIKE 'Com_xa_start'";
    return !session.execute(timeout, sql).get(0).get("Value").equals("0");
  }

  /** Waits for the sessions that offline mode has killed, which may still finish a statement. */
  void awaitKilledSessions() throws SQLException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!session.listSessions(timeout, row -> row.get("Command").equals("Killed")).isEmpty()) {
      sleepBeforeRetry(deadlineNs, "killed sessions");
    }
  }

  /**
   * Rolls back the prepared transactions of an offline server without logging that. They stay
   * prepared in the shard's log, from which each new primary restores them.
   */
  void discardPreparedTransactions() throws SQLException {
    Set<String> xids = readPreparedXids();
    if (xids.isEmpty()) {
      return;
    }
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try {
      session.execute(timeout, "SET sql_log_bin = OFF");
      while (!xids.isEmpty()) {
        sleepBeforeRetry(deadlineNs, "prepared XA transactions " + xids);
        for (String xid : xids) {
          // The xid is unknown until its closing session has detached it. A rollback has no
          // timeout, because its duration grows with the transaction's size.
          session.executeIgnoringError(
              Duration.ZERO, MysqlErrorNumbers.ER_XAER_NOTA, "XA ROLLBACK " + xid);
        }
        xids = readPreparedXids();
      }
    } finally {
      session.close(); // Resets sql_log_bin.
    }
  }

  private Set<String> readPreparedXids() throws SQLException {
    return PreparedXids.readXids(session.connect(timeout));
  }

  private void sleepBeforeRetry(long deadlineNs, String description) throws SQLTimeoutException {
    if (System.nanoTime() - deadlineNs > 0) {
      throw new SQLTimeoutException(description + " remain after " + timeout.toMillis() + " ms");
    }
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
  }
}
