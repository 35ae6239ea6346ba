package io.tidemark.server.capture.inspection;

import com.mysql.cj.jdbc.JdbcConnection;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.server.apply.ReplicationTask;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries on a connection and a thread of its own. A commit that waits for its acknowledgment
 * can hold a lock that blocks them, so the capture must never wait for one without a bound.
 * Thread-safe, except that only the owner of the monitor connection may wait.
 */
public final class BackgroundSession implements AutoCloseable {

  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** Work on the session's connection. */
  public interface Query<T> {
    T execute(Connection connection) throws SQLException;
  }

  private final MysqlEndpoint endpoint;
  private final Connection monitorConnection;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("capture-query", true));
  private volatile @Nullable Connection connection;
  private volatile long connectionId;

  /** Starts to connect at once, because a waiting account statement blocks logins. */
  public BackgroundSession(MysqlEndpoint endpoint, Connection monitorConnection) {
    this.endpoint = endpoint;
    this.monitorConnection = monitorConnection;
    var unused = submitQuery(opened -> true);
  }

  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs {@code query} after all earlier ones, unless its future is cancelled first. */
  public <T> CompletableFuture<T> submitQuery(Query<T> query) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return query.execute(ensureConnected());
          } catch (SQLException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  /**
   * Waits until {@code result} is done, or a check after each {@code checkInterval} finds that the
   * session waits for a lock. Returns false if neither happens within 2 s.
   */
  public boolean awaitDoneOrBlocked(CompletableFuture<?> result, Duration checkInterval)
      throws SQLException {
    long deadlineNs = System.nanoTime() + MAX_WAIT.toNanos();
    while (!awaitDone(result, checkInterval) && !isBlocked()) {
      if (System.nanoTime() - deadlineNs >= 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code result} succeeds or fails within {@code timeout}. */
  public static boolean awaitDone(CompletableFuture<?> result, Duration timeout) {
    return result
        .handle((value, error) -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  @Override
  public void close() {
    executor.shutdown();
    Connection current = connection;
    if (current != null) {
      ReplicationTask.closeQuietly(() -> current.abort(Runnable::run));
    }
  }

  /** A query of information_schema.PROCESSLIST fails while any statement has an emoji. */
  private boolean isBlocked() throws SQLException {
    try (Statement statement = monitorConnection.createStatement();
        ResultSet result = statement.executeQuery("SHOW PROCESSLIST")) {
      while (result.next()) {
        if (result.getLong("Id") == connectionId) {
          return String.valueOf(result.getString("State")).startsWith("Waiting for ");
        }
      }
      return false;
    }
  }

  private Connection ensureConnected() throws SQLException {
    Connection current = connection;
    if (current == null || current.isClosed()) {
      current = endpoint.openConnection();
      connection = current;
      if (executor.isShutdown()) {
        current.close();
      }
      connectionId = current.unwrap(JdbcConnection.class).getId();
    }
    return current;
  }
}
