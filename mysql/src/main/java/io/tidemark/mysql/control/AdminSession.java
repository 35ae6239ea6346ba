package io.tidemark.mysql.control;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection on which every statement has a timeout, and which reconnects after an error. Not
 * thread-safe.
 */
public final class AdminSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminSession.class);
  private static final int ER_NO_SUCH_THREAD = 1094;

  private final MysqlEndpoint endpoint;
  private @Nullable Connection connection;

  /** One result row. SQL NULL reads as the empty string. */
  public record ResultRow(Map<String, String> valuesByLabel) {
    public String get(String label) {
      return Objects.requireNonNull(valuesByLabel.get(label), label);
    }
  }

  public AdminSession(MysqlEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Runs one statement and returns its rows, if any. A zero {@code timeout} means no limit. */
  public List<ResultRow> execute(Duration timeout, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connect(timeout).prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return statement.execute() ? readRows(statement.getResultSet()) : List.of();
    } catch (SQLException e) {
      if (connection != null && connection.isClosed()) {
        connection = null;
      }
      throw e;
    }
  }

  /**
   * Returns the rows of {@code SHOW PROCESSLIST} that match {@code filter}. A query of {@code
   * information_schema.PROCESSLIST} fails while any statement has a character outside utf8mb3.
   */
  public List<ResultRow> listSessions(Duration timeout, Predicate<ResultRow> filter)
      throws SQLException {
    return execute(timeout, "SHOW PROCESSLIST").stream().filter(filter).toList();
  }

  /** Kills another connection, unless it has already ended. */
  void killConnection(Duration timeout, long connectionId) throws SQLException {
    executeIgnoringError(timeout, ER_NO_SUCH_THREAD, "KILL CONNECTION " + connectionId);
  }

  void executeIgnoringError(Duration timeout, int ignoredErrorCode, String sql)
      throws SQLException {
    try {
      execute(timeout, sql);
    } catch (SQLException e) {
      if (e.getErrorCode() != ignoredErrorCode) {
        throw e;
      }
    }
  }

  /** Returns the session's connection with {@code timeout}. The caller must not close it. */
  public Connection connect(Duration timeout) throws SQLException {
    if (connection == null) {
      Properties properties = endpoint.createProperties();
      properties.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
      properties.setProperty("connectTimeout", Long.toString(timeout.toMillis()));
      properties.setProperty("useLocalSessionState", "true");
      connection = DriverManager.getConnection(endpoint.getJdbcUrl(), properties);
    }
    connection.setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
    return connection;
  }

  private static List<ResultRow> readRows(ResultSet result) throws SQLException {
    List<ResultRow> rows = new ArrayList<>();
    while (result.next()) {
      Map<String, String> values = new LinkedHashMap<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        values.put(
            result.getMetaData().getColumnLabel(column),
            Objects.requireNonNullElse(result.getString(column), ""));
      }
      rows.add(new ResultRow(values));
    }
    return rows;
  }

  /** Closes the connection. The next statement opens a new one. */
  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException e) {
      LOGGER.debug("Closing the connection to {} failed", endpoint, e);
    }
    connection = null;
  }
}
