package io.tidemark.mysql.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a node's server, also on data from before a {@link PasswordRotation}. The node must log in
 * before the server can apply the rotation from the log. Stateless.
 */
public final class MysqlStartup {
  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlStartup.class);
  private static final int ER_ACCESS_DENIED = 1045;

  private MysqlStartup() {}

  /**
   * Returns a fenced server to which the node can log in, and whose foreign keys are loaded.
   *
   * @param processListener receives each process as it starts, and owns it from then on
   */
  public static MysqlProcess startServer(
      MysqlServerConfig config, Path dataDirectory, Consumer<MysqlProcess> processListener)
      throws IOException, InterruptedException {
    MysqlProcess server = startWithNodePassword(config, dataDirectory, processListener);
    try {
      ForeignKeyLoader.loadForeignKeys(config.getNodeEndpoint());
    } catch (SQLException e) {
      throw new IOException("cannot load the foreign keys: " + e.getMessage(), e);
    }
    return server;
  }

  private static MysqlProcess startWithNodePassword(
      MysqlServerConfig config, Path dataDirectory, Consumer<MysqlProcess> processListener)
      throws IOException, InterruptedException {
    MysqlProcess server = MysqlProcess.start(config, dataDirectory);
    processListener.accept(server);
    try {
      server.awaitReady(config.getNodeEndpoint());
      return server;
    } catch (IOException e) {
      if (!(e.getCause() instanceof SQLException cause)
          || cause.getErrorCode() != ER_ACCESS_DENIED) {
        throw e;
      }
    }
    LOGGER.warn("MySQL refuses the node_password of secrets.yaml; setting it on this copy");
    server.kill();
    return startWithPasswordReset(config, dataDirectory, processListener);
  }

  private static MysqlProcess startWithPasswordReset(
      MysqlServerConfig config, Path dataDirectory, Consumer<MysqlProcess> processListener)
      throws IOException, InterruptedException {
    Path initFile =
        Files.createTempFile(
            dataDirectory.toAbsolutePath().resolveSibling(""), "password-", ".sql");
    try {
      // The server accepts no connection before the end of this file.
      Files.write(
          initFile,
          List.of(
              "SET sql_log_bin = OFF;",
              "SET GLOBAL super_read_only = OFF;",
              config.accounts().getNodePasswordStatement() + ";",
              "SET GLOBAL super_read_only = ON;"));
      Map<String, String> options = config.createServerOptions(dataDirectory);
      options.put("init_file", initFile.toString());
      MysqlProcess server = MysqlProcess.start(config.installation(), dataDirectory, options);
      BinlogWriteback.startThread(dataDirectory, server::isAlive);
      processListener.accept(server);
      server.awaitReady(config.getNodeEndpoint());
      return server;
    } finally {
      Files.delete(initFile);
    }
  }
}
