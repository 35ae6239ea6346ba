package io.tidemark.it.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.awaitility.Awaitility;

/** A MySQL server with GTIDs and otherwise default options, outside any cluster. */
public final class StockMysql implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final MysqlEndpoint endpoint;
  private final MysqlProcess process;

  /** Starts a server on existing data, which has an account {@code user}. */
  public StockMysql(
      Path dataDirectory, String user, String password, Map<String, String> extraOptions)
      throws IOException, InterruptedException {
    endpoint = new MysqlEndpoint("127.0.0.1", TestPorts.reservePort(), user, password, true);
    Map<String, String> options = new HashMap<>(extraOptions);
    options.put("port", Integer.toString(endpoint.port()));
    options.put("server_id", Integer.toString(endpoint.port()));
    options.put("gtid_mode", "ON");
    options.put("enforce_gtid_consistency", "ON");
    process = startProcess(dataDirectory, options);
    process.awaitReady(endpoint);
  }

  /** Initializes and starts a server that has an account {@code admin} with all privileges. */
  static StockMysql create(Path directory, String password) throws Exception {
    return create(directory, password, Map.of());
  }

  /** Like {@link #create(Path, String)}, with further options for the running server. */
  public static StockMysql create(Path directory, String password, Map<String, String> extraOptions)
      throws Exception {
    Path initFile =
        Files.writeString(
            directory.resolve("init.sql"),
            "CREATE USER admin IDENTIFIED BY '%s';\nGRANT ALL ON *.* TO admin WITH GRANT OPTION;\n"
                .formatted(password));
    Path dataDirectory = directory.resolve("stock");
    MysqlProcess initializer =
        startProcess(
            dataDirectory, Map.of("initialize_insecure", "1", "init_file", initFile.toString()));
    Awaitility.await().atMost(TIMEOUT).until(() -> !initializer.isAlive());
    return new StockMysql(dataDirectory, "admin", password, extraOptions);
  }

  public MysqlEndpoint getEndpoint() {
    return endpoint;
  }

  public void execute(String... statements) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      for (String sql : statements) {
        session.execute(TIMEOUT, sql);
      }
    }
  }

  public String queryValue(String expression) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      return session.execute(TIMEOUT, "SELECT (" + expression + ") AS result").get(0).get("result");
    }
  }

  @Override
  public void close() {
    process.kill();
  }

  private static MysqlProcess startProcess(Path dataDirectory, Map<String, String> extraOptions)
      throws IOException, InterruptedException {
    MysqlInstallation installation = MysqlInstallation.locate();
    Map<String, String> options = new HashMap<>(extraOptions);
    options.put("basedir", installation.getHomeDirectory().toString());
    options.put("datadir", dataDirectory.toString());
    options.put("user", System.getProperty("user.name"));
    options.put("bind_address", "127.0.0.1");
    options.put("socket", "");
    options.put("loose_mysqlx", "OFF");
    options.put("innodb_use_native_aio", "OFF");
    return MysqlProcess.start(installation, dataDirectory, options);
  }
}
