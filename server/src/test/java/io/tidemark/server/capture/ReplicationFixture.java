package io.tidemark.server.capture;

import static io.tidemark.server.capture.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A primary and a replica connected through one log, shared by the tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ReplicationFixture {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private Path directory;
  SingleNodeLog log;
  ReplicatedServer primary;
  ReplicatedServer replica;

  @BeforeAll
  void startServers(@TempDir Path logDirectory) throws Exception {
    directory = logDirectory;
    log = new SingleNodeLog(logDirectory);

    log.appendGenesis(new Genesis(1, GtidSet.EMPTY, false, Catalog.EMPTY)).join();
    Future<ReplicatedServer> startingReplica = executor.submit(() -> new ReplicatedServer(log));
    primary = new ReplicatedServer(log);
    replica = startingReplica.get();
    replica.startReplica();
    primary.promote();
    write("CREATE DATABASE shop");
  }

  @AfterAll
  void stopServers() throws Exception {
    closeServers();
    executor.shutdownNow();
  }

  /** Starts again with new servers, after a test that leaves one in need of a clone. */
  void replaceServers() throws Exception {
    closeServers();
    startServers(Files.createTempDirectory(directory, "log"));
  }

  private void closeServers() throws Exception {
    primary.close();
    replica.close();
    log.close();
  }

  void write(String... statements) throws SQLException {
    primary.mysql.execute(statements);
  }

  /** Connects to the primary, and runs {@code statements} on another thread. */
  Future<?> startWrite(String... statements) throws SQLException {
    Connection connection = primary.mysql.openConnection();
    return executor.submit(
        () -> {
          try (connection;
              Statement statement = connection.createStatement()) {
            for (String sql : statements) {
              statement.execute(sql);
            }
          }
          return statements.length;
        });
  }

  /** Starts one transaction while the log is paused, and returns once it has been proposed. */
  Future<?> proposeWrite(String... statements) throws SQLException {
    int expectedCount = log.countProposedTransactions() + 1;
    Future<?> result = startWrite(statements);
    waitUntil(
        () -> {
          if (result.isDone()) {
            throw new AssertionError(result.get() + " statements ended without an acknowledgment");
          }
          return log.countProposedTransactions() == expectedCount;
        });
    return result;
  }

  /** Asserts that the capture stops at {@code script}, and that a failover rolls it back. */
  void assertRefused(String script, String expectedCause) throws Exception {
    Future<?> result = startWrite(script.split(";"));
    waitUntil(() -> result.isDone() || primary.getCapture().getFailure() != null);
    Throwable failure = primary.getCapture().getFailure();
    failOver();

    assertThat(failure).hasMessageContaining(expectedCause);
    assertThatThrownBy(result::get).hasCauseInstanceOf(SQLException.class);
    assertCopiesEqual();
  }

  void switchOver() throws Exception {
    primary.demote();
    promoteReplica();
  }

  /** Kills the primary, loses its uncommitted proposals, and lets it rejoin as the replica. */
  void failOver() throws Exception {
    primary.kill();
    log.discardProposals();
    promoteReplica();
    replica.rewindAndRestart();
    replica.startReplica();
  }

  void promoteReplica() throws Exception {
    ReplicatedServer formerPrimary = primary;
    primary = replica;
    replica = formerPrimary;
    primary.promote();
  }

  long getLastPosition() {
    return log.getCommitted().getLastPosition();
  }

  List<LoggedTransaction> readLogAfter(long position) {
    LogCursor cursor = log.getCommitted().openCursor(position);
    return Stream.generate(cursor::poll).takeWhile(Objects::nonNull).toList();
  }

  void assertCopiesEqual() throws SQLException {
    assertThat(describeCopy(replica)).isEqualTo(describeCopy(primary));
  }

  private List<ResultRow> describeCopy(ReplicatedServer server) throws SQLException {
    server.awaitCaughtUp();
    assertThat(server.mysql.getAdmin().readExecutedGtids())
        .isEqualTo(log.getCommitted().getEnd().gtidSet());
    List<ResultRow> rows = new ArrayList<>(server.query("XA RECOVER"));
    rows.addAll(server.query("SELECT user FROM mysql.user ORDER BY 1"));
    for (ResultRow table : server.query("SHOW TABLES FROM shop")) {
      rows.addAll(server.query("SHOW COLUMNS FROM shop." + table.get("Tables_in_shop")));
      rows.addAll(server.query("CHECKSUM TABLE shop." + table.get("Tables_in_shop")));
    }
    return rows;
  }
}
