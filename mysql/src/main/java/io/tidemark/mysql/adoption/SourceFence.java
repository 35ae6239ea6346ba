package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.XaFence;
import io.tidemark.protocol.task.TaskGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stops the writes of an adoption's source. Closing it, or a signal that ends the JVM, allows them
 * again unless the copy has been installed. Thread-safe.
 */
final class SourceFence implements AutoCloseable {
  /** A killed session first rolls back its transaction. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final MysqlEndpoint endpoint;
  private final SqlRunner source;
  private final Path dataDirectory;
  private final Consumer<String> progress;
  private final List<String> revertStatements;
  private boolean isClosed;

  SourceFence(
      MysqlEndpoint endpoint, SqlRunner source, Path dataDirectory, Consumer<String> progress)
      throws SQLException {
    this.endpoint = endpoint;
    this.source = source;
    this.dataDirectory = dataDirectory;
    this.progress = progress;
    List<ResultRow> persisted =
        source.execute(
            "SELECT VARIABLE_VALUE IN ('ON', '1') AS value FROM performance_schema.persisted_variables"
                + " WHERE VARIABLE_NAME = 'super_read_only'");
    revertStatements =
        List.of(
            persisted.isEmpty()
                ? "RESET PERSIST IF EXISTS super_read_only"
                : "SET PERSIST super_read_only = " + persisted.get(0).get("value"),
            "SET GLOBAL super_read_only = %s, GLOBAL read_only = %s"
                .formatted(
                    source.readVariable("super_read_only"), source.readVariable("read_only")));
  }

  private String formatRevertSql() {
    return String.join("; ", revertStatements);
  }

  /** Returns once no transaction of the source can commit a change. */
  void stopWrites() throws SQLException {
    synchronized (this) {
      Runtime.getRuntime()
          .addShutdownHook(TaskGuard.createThread("source-fence", this::closeAtExit));
      progress.accept(
          "Making the source read-only; to undo that after a kill: " + formatRevertSql());
      source.execute("SET PERSIST super_read_only = ON");
    }
    XaFence xaFence = new XaFence(source.session(), TIMEOUT);
    if (xaFence.hasXaWriters()) {
      progress.accept("Disconnecting the source's users, which may have open XA transactions ...");
      xaFence.endUserSessions();
    }
    if (!source.execute("XA RECOVER").isEmpty()) {
      // Their rows would not be in the log, so their commits could give no events.
      throw new SQLException(
          "the source has prepared XA transactions; resolve them, pause XA writers and try again");
    }
  }

  /** Makes the stopped server's copy the seed's data, unless the source accepts writes again. */
  synchronized void installCopy(StagingServer staging) throws IOException {
    if (isClosed) {
      throw new IOException("the adoption was interrupted");
    }
    staging.installCopy(dataDirectory);
  }

  @Override
  public synchronized void close() throws SQLException {
    if (isClosed || Files.exists(dataDirectory)) {
      return;
    }
    isClosed = true;
    progress.accept("Reverting the source's read-only setting ...");
    // At a signal, another thread may be using the first connection.
    try (AdminSession session = new AdminSession(endpoint)) {
      for (String sql : revertStatements) {
        session.execute(TIMEOUT, sql);
      }
    }
  }

  private void closeAtExit() {
    try {
      close();
    } catch (SQLException e) {
      progress.accept("Cannot run " + formatRevertSql() + " on the source: " + e.getMessage());
    }
  }
}
