package io.tidemark.client.internal.jdbc;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the JDBC calls that can block on a frozen server, each on a thread of its own. Thread-safe.
 */
public final class JdbcTasks {
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tidemark-jdbc", true));

  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcTasks.class);

  private JdbcTasks() {}

  /**
   * Runs {@code opener}, and closes its connection if the caller has completed the result first.
   */
  static CompletableFuture<Connection> connectAsync(Callable<Connection> opener) {
    CompletableFuture<Connection> result = new CompletableFuture<>();
    EXECUTOR.execute(
        () -> {
          try {
            Connection connection = opener.call();
            if (!result.complete(connection)) {
              connection.close();
            }
          } catch (Exception | Error e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  static void abortConnection(Connection connection) {
    try {
      if (!connection.isClosed()) {
        connection.abort(EXECUTOR);
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot abort a MySQL connection", e);
    }
  }

  static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException e) {
      return true;
    }
  }

  public static void closeResource(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LOGGER.warn("Cannot close {}", resource, e);
    }
  }
}
