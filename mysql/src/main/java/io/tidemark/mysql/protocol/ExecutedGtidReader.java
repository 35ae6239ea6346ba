package io.tidemark.mysql.protocol;

import io.tidemark.mysql.gtid.GtidSet;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/**
 * Reads {@code gtid_executed}, which never runs ahead of what queries see. The caller owns the
 * connection. Not thread-safe.
 */
public final class ExecutedGtidReader {
  private final Statement statement;

  /** Creates a reader whose statement lives as long as {@code connection}. */
  public ExecutedGtidReader(Connection connection) throws SQLException {
    statement = connection.createStatement();
    statement.setEscapeProcessing(false);
  }

  /** Returns the current set. */
  public GtidSet readExecuted() throws SQLException {
    return queryGtidSet("SELECT @@global.gtid_executed", 1);
  }

  /** Returns the set once it contains {@code expected} or {@code timeout} has passed. */
  public GtidSet awaitExecuted(GtidSet expected, Duration timeout) throws SQLException {
    double timeoutSeconds = Math.max(1, timeout.toMillis()) / 1000.0;
    return queryGtidSet(
        "SELECT WAIT_FOR_EXECUTED_GTID_SET('"
            + expected
            + "',"
            + timeoutSeconds
            + ") w,@@global.gtid_executed e",
        2);
  }

  private GtidSet queryGtidSet(String sql, int columnIndex) throws SQLException {
    try (ResultSet result = statement.executeQuery(sql)) {
      if (!result.next()) {
        throw new SQLException("MySQL returned no row for: " + sql);
      }
      return GtidSet.parse(result.getString(columnIndex));
    }
  }
}
