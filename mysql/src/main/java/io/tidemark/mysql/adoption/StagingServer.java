package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary MySQL server with a node's options, on loopback and in a private directory. It
 * prepares data that then becomes the node's in one rename. Not thread-safe.
 */
final class StagingServer implements AutoCloseable {
  /** A replica must not have its source's id, and no source is likely to have this one. */
  static final long SERVER_ID = 4_294_967_293L;

  /**
   * The copy can load a password policy, as a component or a plugin, that the cluster's passwords
   * do not meet.
   */
  static final Map<String, String> RELAXED_VARIABLES =
      Map.of(
          "validate_password.policy",
          "LOW",
          "validate_password.length",
          "0",
          "validate_password_policy",
          "LOW",
          "validate_password_length",
          "0");

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final PortReservation port;
  private final MysqlServerConfig config;
  private final SqlRunner sql;
  private @Nullable MysqlProcess process;

  StagingServer(MysqlServerConfig nodeConfig, Path parentDirectory) throws IOException {
    port = PortReservation.reserve(1);
    directory = StagingDirectories.createDirectory(parentDirectory);
    config =
        new MysqlServerConfig(
            nodeConfig.installation(),
            MysqlAccounts.LOOPBACK_HOST,
            port.getFirstPort(),
            port.getFirstPort(),
            SERVER_ID,
            nodeConfig.accounts(),
            nodeConfig.tlsFiles(),
            nodeConfig.userOptions());
    sql = new SqlRunner(new AdminSession(config.getNodeEndpoint()));
  }

  SqlRunner getSql() {
    return sql;
  }

  MysqlEndpoint getEndpoint() {
    return config.getNodeEndpoint();
  }

  /** Returns the directory, not yet created, for the data that {@link #startOnCopy} opens. */
  Path getCopyDirectory() {
    return directory.resolve("copy");
  }

  /** Discards any earlier data, and starts on empty data. */
  void startEmpty() throws IOException, InterruptedException {
    killProcess();
    Path dataDirectory = directory.resolve("empty");
    DurableFiles.deleteRecursively(dataDirectory);
    DurableFiles.deleteRecursively(getCopyDirectory());
    MysqlProcess.initialize(config, dataDirectory);
    startProcess(dataDirectory, config.createServerOptions(dataDirectory), getEndpoint());
  }

  /** Starts on the copy and gives it the cluster's accounts, without adding a GTID. */
  void startOnCopy() throws IOException, InterruptedException {
    List<String> statements = new ArrayList<>(List.of(StagingReplica.REMOVAL_STATEMENT));
    statements.add(config.accounts().getRemovalStatement());
    statements.addAll(config.accounts().getCreationStatements());
    // Native replication of XA transactions is crash-safe only with this option.
    startOnCopy(statements, Map.of("log_replica_updates", "1"), getEndpoint());
  }

  /**
   * Starts on the copy, and runs {@code statements}, which add no GTID and create {@code login}.
   */
  void startOnCopy(List<String> statements, Map<String, String> extraOptions, MysqlEndpoint login)
      throws IOException, InterruptedException {
    Path initFile =
        Files.writeString(
            directory.resolve("accounts.sql"),
            "SET sql_log_bin = OFF;\n" + String.join(";\n", statements) + ";\n");
    Map<String, String> options = config.createServerOptions(getCopyDirectory());
    options.put("init_file", initFile.toString());
    options.put("super_read_only", "0");
    RELAXED_VARIABLES.forEach((name, value) -> options.put("loose_" + name, value));
    options.putAll(extraOptions);
    startProcess(getCopyDirectory(), options, login);
  }

  MysqlProcess getProcess() {
    return Objects.requireNonNull(process);
  }

  void shutDown() throws InterruptedException, SQLException {
    shutDown(sql);
  }

  void shutDown(SqlRunner administrator) throws InterruptedException, SQLException {
    administrator.execute("FLUSH NO_WRITE_TO_BINLOG BINARY LOGS, ENGINE LOGS");
    getProcess().shutDown(SHUTDOWN_TIMEOUT);
  }

  /** Moves the stopped server's copy to {@code dataDirectory}, which must not exist. */
  void installCopy(Path dataDirectory) throws IOException {
    DurableFiles.rename(getCopyDirectory(), dataDirectory);
  }

  @Override
  public void close() throws IOException {
    killProcess();
    port.close();
    DurableFiles.deleteRecursively(directory);
  }

  private void startProcess(Path dataDirectory, Map<String, String> options, MysqlEndpoint login)
      throws IOException, InterruptedException {
    killProcess();
    process = MysqlProcess.start(config.installation(), dataDirectory, options);
    process.awaitReady(login);
  }

  private void killProcess() {
    sql.session().close();
    if (process != null) {
      process.kill();
    }
  }
}
