package io.tidemark.mysql.compare;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection of a comparison or repair, with settings under which all copies print and parse
 * values alike. {@link #cancelIfBlocking} and {@link #close} are thread-safe; all else is for one
 * thread at a time.
 */
public final class ComparisonConnection implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ComparisonConnection.class);
  private static final Duration NETWORK_TIMEOUT_MARGIN = Duration.ofSeconds(10);
  private static final String SETTINGS_SQL =
      """
      SET time_zone = '+00:00',
        transaction_isolation = 'REPEATABLE-READ', lock_wait_timeout = 2,
        innodb_lock_wait_timeout = 1, range_optimizer_max_mem_size = 0,
        max_execution_time =
      """;
  private static final Set<String> LOCK_WAIT_STATES =
      Set.of("Waiting for table metadata lock", "Waiting for table flush");

  private final MysqlEndpoint endpoint;
  private final Connection connection;
  private final Statement statement;
  private final long connectionId;

  /** Connects. A query fails after {@code queryTimeout}. */
  public ComparisonConnection(MysqlEndpoint endpoint, Duration queryTimeout) throws SQLException {
    this.endpoint = endpoint;
    long socketTimeoutMs = queryTimeout.plus(NETWORK_TIMEOUT_MARGIN).toMillis();
    connection =
        endpoint.openConnection(
            Map.of(
                "socketTimeout", Long.toString(socketTimeoutMs), "useLocalSessionState", "true"));
    try {
      statement = connection.createStatement();
      statement.setEscapeProcessing(false);
      execute(SETTINGS_SQL + queryTimeout.toMillis());
      useServerModes();
      connectionId = queryRows("SELECT CONNECTION_ID()").get(0).getLong(0);
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  public void execute(String sql) throws SQLException {
    statement.execute(sql);
  }

  /** Sets the initial {@code sql_mode}, which is the only one that may open a user's table. */
  void useServerModes() throws SQLException {
    execute(
        "SET sql_mode = CONCAT('NO_AUTO_VALUE_ON_ZERO,', " + ServerDefaults.TABLE_MODES_SQL + ")");
  }

  /** Sets the {@code sql_mode} under which a column stores every date. */
  public void allowInvalidDates() throws SQLException {
    execute("SET sql_mode = 'ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO'");
  }

  public List<RawRow> queryRows(String sql) throws SQLException {
    return RawRow.decodeRows(queryEncodedRows(sql));
  }

  /** Replaces the connection's snapshot by one of the current state. */
  public void openSnapshot() throws SQLException {
    execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
  }

  /**
   * Runs a query in the snapshot and releases its metadata locks. See {@link RawRow#decodeRows}.
   */
  public byte[] querySnapshot(String sql) throws SQLException {
    execute("SAVEPOINT unlocked");
    try {
      return queryEncodedRows(sql);
    } finally {
      if (!connection.isClosed()) {
        execute("ROLLBACK TO unlocked");
      }
    }
  }

  /** Starts a transaction that holds the metadata lock of {@code table}, and returns its layout. */
  public TableLayout lockLayout(TableName table) throws SQLException {
    execute("START TRANSACTION");
    return TableLayout.readLayout(connection, table);
  }

  /** Returns the current layout of {@code table}, and ends any transaction. */
  public TableLayout readLayout(TableName table) throws SQLException {
    try {
      return lockLayout(table);
    } finally {
      rollBack();
    }
  }

  public void rollBack() throws SQLException {
    if (!connection.isClosed()) {
      execute("ROLLBACK");
    }
  }

  /**
   * Cancels the running query if a user or the applier waits for a table. DDL that waits for a long
   * scan would block all writers of that table.
   */
  public void cancelIfBlocking() {
    try (AdminSession session = new AdminSession(endpoint)) {
      Duration timeout = NETWORK_TIMEOUT_MARGIN;
      Predicate<AdminSession.ResultRow> isWaiting =
          row ->
              LOCK_WAIT_STATES.contains(row.get("State"))
                  && !row.get("User").equals(endpoint.user());
      if (!session.listSessions(timeout, isWaiting).isEmpty()) {
        session.execute(timeout, "KILL QUERY " + connectionId);
      }
    } catch (SQLException e) {
      LOGGER.debug("Cannot check whether connection {} blocks DDL", connectionId, e);
    }
  }

  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      LOGGER.debug("Cannot close a connection to {}", endpoint, e);
    }
  }

  private byte[] queryEncodedRows(String sql) throws SQLException {
    try (ResultSet result = statement.executeQuery(sql)) {
      return RawRow.encodeRows(result);
    }
  }
}
