package io.tidemark.server.apply;

import io.tidemark.mysql.control.MysqlEndpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops InnoDB's purge until it is closed. An in-place rebuild loses a row only if another one is
 * removed from the index during its scan, which on a replica only the purge does. Not thread-safe.
 */
final class PurgePause implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PurgePause.class);

  private final Connection connection;

  PurgePause(MysqlEndpoint endpoint) throws SQLException {
    connection = ReplicationTask.openTimedConnection(endpoint);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET lock_wait_timeout = 10");
      // The export of any table with a tablespace of its own stops the purge of all tables.
      statement.execute("FLUSH LOCAL TABLES sys.sys_config FOR EXPORT");
    } catch (SQLException e) {
      LOGGER.warn(
          "Cannot stop the purge, so this copy can lose rows in a rebuild: {}", e.getMessage());
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
