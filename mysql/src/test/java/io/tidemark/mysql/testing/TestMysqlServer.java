package io.tidemark.mysql.testing;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.UUID;

/** A real MySQL server with a node's options and accounts, in a temporary directory. */
public final class TestMysqlServer implements AutoCloseable {
  private final Path rootDirectory = Files.createTempDirectory("tidemark-mysql");
  private final Map<String, String> optionOverrides;
  private final MysqlServerConfig config;
  private final AdminSession session;
  private MysqlProcess process;

  private TestMysqlServer(MysqlInstallation installation, Map<String, String> optionOverrides)
      throws IOException {
    this.optionOverrides = optionOverrides;
    int port = TestPorts.reservePort();
    MysqlAccounts accounts =
        new MysqlAccounts(UUID.randomUUID().toString(), "app", UUID.randomUUID().toString());
    config =
        new MysqlServerConfig(
            installation, "127.0.0.1", port, port, port, accounts, null, Map.of());
    session = new AdminSession(getEndpoint());
  }

  /** Starts a writable server without semi-sync. */
  public static TestMysqlServer start() throws Exception {
    return start(Map.of());
  }

  /** Like {@link #start()}; {@code optionOverrides} may also replace options that a node owns. */
  public static TestMysqlServer start(Map<String, String> optionOverrides) throws Exception {
    return start(MysqlInstallation.locate(), optionOverrides);
  }

  /** Like {@link #start(Map)}, for a test that needs one specific {@code installation}. */
  public static TestMysqlServer start(
      MysqlInstallation installation, Map<String, String> optionOverrides) throws Exception {
    TestMysqlServer server = new TestMysqlServer(installation, optionOverrides);
    MysqlProcess.initialize(server.config, server.getDataDirectory());
    server.restartFenced();
    server.getAdmin().allowWrites();
    return server;
  }

  /** Kills the server if it runs, and starts it offline and read-only. */
  public void restartFenced() throws Exception {
    kill();
    Map<String, String> options = config.createServerOptions(getDataDirectory());
    options.putAll(optionOverrides);
    process = MysqlProcess.start(config.installation(), getDataDirectory(), options);
    process.awaitReady(getEndpoint());
  }

  public void kill() {
    if (process != null) {
      process.kill();
    }
    session.close();
  }

  public MysqlServerConfig getConfig() {
    return config;
  }

  /** Returns the endpoint of the account with all privileges, on the ordinary interface. */
  public MysqlEndpoint getEndpoint() {
    return new MysqlEndpoint(
        "127.0.0.1", config.port(), MysqlAccounts.NODE_USER, config.accounts().nodePassword());
  }

  public MysqlEndpoint getApplicationEndpoint() {
    return new MysqlEndpoint(
        "127.0.0.1", config.port(), "app", config.accounts().applicationPassword());
  }

  public AdminSession getSession() {
    return session;
  }

  public MysqlAdmin getAdmin() {
    return new MysqlAdmin(session);
  }

  public long getPid() {
    return process.getPid();
  }

  /** Returns the data directory, which also holds {@code binlog.index} and the binlog files. */
  public Path getDataDirectory() {
    return rootDirectory.resolve("mysql");
  }

  public Connection openConnection() throws SQLException {
    return getEndpoint().openConnection();
  }

  /** Runs {@code statements} in order on one new connection. */
  public void execute(String... statements) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  @Override
  public void close() throws IOException {
    kill();
    DurableFiles.deleteRecursively(rootDirectory);
  }
}
