package io.tidemark.it.operator;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.mysql.cj.jdbc.JdbcConnection;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Services' MySQL logins in a cluster whose second shard is added, killed and restored. */
@Timeout(600)
class AccountsIT {
  private static final int ER_ACCESS_DENIED = 1045;
  private static final int ER_ACCOUNT_HAS_BEEN_LOCKED = 3118;

  /** MySQL 8.4 assigns an unknown user a random authentication plugin, which can be disabled. */
  private static final int ER_PLUGIN_IS_NOT_LOADED = 1524;

  @TempDir private static Path outputDirectory;
  private static TestCluster cluster;

  @BeforeAll
  static void createAccountsAndAddShard() throws Exception {
    cluster = AddedShardIT.createClusterWithSparePorts();
    AddedShardIT.startNodes(cluster);
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT KEY)");
    createAccount("reports", "reader");
    createAccount("check-out.v2", "writer");
    createAccount("on-call", "admin");
    cluster.runCommand("cluster", "add-shard").assertSuccess();
    cluster.waitUntilHealthy();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void addedShardCopiesTheAccounts() throws Exception {
    waitForAllNodes("reports", true);
    waitForAllNodes("check-out.v2", true);
    waitForAllNodes("on-call", true);

    assertThat(listAccounts())
        .containsPattern("reports +reader +2/2")
        .containsPattern("check-out.v2 +writer +2/2");
    assertThat(Files.getPosixFilePermissions(outputDirectory.resolve("reports")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void rolesHaveOnlyTheirPrivileges() throws Exception {
    try (Connection reader = openConnection(cluster.waitForPrimary(0), "reports");
        Connection admin = openConnection(cluster.waitForPrimary(0), "on-call");
        Connection writer = openConnection(cluster.waitForPrimary(0), "check-out.v2")) {
      assertDenied(admin, "DELETE FROM shop.orders");
      assertDenied(writer, "CALL mysql.tidemark_set_slow_log(1)");
      executeSql(writer, "INSERT shop.orders SET id = 1");
      executeSql(reader, "SELECT * FROM shop.orders");
      assertDenied(reader, "DELETE FROM shop.orders");
      for (String sql :
          List.of(
              "LOCK TABLES shop.orders READ",
              "DROP TABLE shop.orders",
              "SELECT * FROM mysql.user",
              "DELETE FROM mysql.db",
              "DELETE FROM sys.sys_config",
              "DELETE FROM performance_schema.setup_actors",
              "CREATE USER other",
              "SET sql_log_bin = OFF",
              "SET GLOBAL read_only = OFF",
              "SHOW REPLICAS",
              "FLUSH LOGS")) {
        assertDenied(reader, sql);
        assertDenied(writer, sql);
        assertDenied(admin, sql);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void adminSeesAndKillsOnlyApplicationSessions(boolean usesPrimary) throws Exception {
    NodeStatus node = usesPrimary ? cluster.waitForPrimary(0) : cluster.getReplicas(0).get(0);
    try (Connection service = openConnection(node, "reports");
        Connection admin = openConnection(node, "on-call")) {
      executeSql(service, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
      long serviceId = service.unwrap(JdbcConnection.class).getId();
      assertThat(
              queryColumn(admin, "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX"))
          .contains(Long.toString(serviceId));
      executeSql(admin, "SHOW ENGINE INNODB STATUS");
      executeSql(admin, "SELECT * FROM sys.innodb_lock_waits, sys.schema_table_lock_waits");
      assertThat(queryColumn(admin, "CALL mysql.tidemark_set_slow_log(0.5)")).containsExactly("1");
      assertThat(queryColumn(admin, "CALL mysql.tidemark_set_slow_log(NULL)")).containsExactly("0");
      List<String> nodeIds =
          queryColumn(
              admin,
              "SELECT PROCESSLIST_ID FROM performance_schema.threads WHERE PROCESSLIST_USER NOT IN ('reports', 'on-call', 'tidemark_app', 'check-out.v2')");
      assertThat(nodeIds).isNotEmpty();
      for (String id : nodeIds) {
        assertThatThrownBy(() -> executeSql(admin, "CALL mysql.tidemark_kill_session(" + id + ")"))
            .hasMessageContaining("not the id of an application session");
      }

      executeSql(admin, "CALL mysql.tidemark_kill_query(" + serviceId + ")");
      assertThat(service.isValid(0)).isTrue();
      cluster
          .runCommand(
              "sql",
              "--node-id=" + node.id(),
              "--account",
              outputDirectory.resolve("on-call"),
              "CALL mysql.tidemark_kill_session(" + serviceId + ")")
          .assertSuccess();
      assertThat(service.isValid(0)).isFalse();
    }
  }

  @Test
  void checkNamesTheHoldersOfLockTables() throws Exception {
    assertThat(cluster.runCommand("check", "--shard=0").stdout())
        .contains("account tidemark_app@% may run LOCK TABLES")
        .doesNotContain("check-out.v2", "tidemark_node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER USER USER() IDENTIFIED BY 'other'", "SET PASSWORD TO RANDOM"})
  void sessionCannotChangeItsPassword(String sql) throws Exception {
    try (Connection application = cluster.openPrimaryConnection(0);
        Connection service = openConnection(cluster.waitForPrimary(0), "reports")) {
      for (Connection connection : List.of(application, service)) {
        assertThatThrownBy(() -> executeSql(connection, sql)).hasMessageContaining("REPLACE");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "MySQL lets any login that gives its current password change it",
      withExceptions = AssertionError.class)
  void loginCannotReplaceItsPassword() throws Exception {
    boolean isAccepted =
        runSetup(
            () -> {
              createAccount("changed", "reader");
              String password =
                  Json.MAPPER
                      .readTree(outputDirectory.resolve("changed").toFile())
                      .path("password")
                      .asText();
              NodeStatus primary = cluster.waitForPrimary(0);
              try (Connection connection = openConnection(primary, "changed")) {
                var unused =
                    catchThrowable(
                        () ->
                            executeSql(
                                connection, "SET PASSWORD = 'other' REPLACE '" + password + "'"));
              }
              return canLogIn(primary, "changed");
            });

    assertThat(isAccepted).isTrue();
  }

  @Test
  void dropClosesConnectionsAndEmitsNoEvent() throws Exception {
    try (var stream = HttpEventStream.open(cluster, "s0-a", "shard=0")) {
      createAccount("temporary", "reader");
      try (Connection primary = openConnection(cluster.waitForPrimary(1), "temporary");
          Connection replica = openConnection(cluster.getReplicas(0).get(0), "temporary")) {
        cluster.runCommand("accounts", "drop", "temporary").assertSuccess();

        assertThat(primary.isValid(0)).isFalse();
        assertThat(replica.isValid(0)).isFalse();
      }
      for (NodeStatus node : cluster.getStatuses()) {
        assertThat(canLogIn(node, "temporary")).isFalse();
      }
      assertThat(listAccounts()).doesNotContain("temporary");
      cluster.executeSql(0, "INSERT shop.orders SET id = 2");
      assertThat(stream.readEvent().toString()).contains("\"key\":{\"id\":2}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardCopiesTheChangesThatItMissed(boolean isRestored, @TempDir Path directory)
      throws Exception {
    String name = "replaced-" + isRestored;
    String oldFileName = name + ".old";
    runCreate(name, "writer", oldFileName).assertSuccess();
    Path backup = directory.resolve("backup");
    if (isRestored) {
      backUpShard(1, backup);
    }
    killShard(1);

    assertThat(cluster.runCommand("accounts", "drop", name).assertSuccess().stderr())
        .contains("Shards [1]");
    createAccount(name, "reader");
    assertThat(listAccounts()).containsPattern(name + " +reader +1/2");
    if (isRestored) {
      assertThat(restoreShard(1, backup)).contains("Removing the login " + name);
    }
    cluster.start();

    waitForAllNodes(name, true);
    waitForAllNodes(oldFileName, false);
    waitForAllNodes("reports", true);
  }

  @ParameterizedTest
  @CsvSource({"same-name, first, same-name, second", "same-file-1, file, same-file-2, file"})
  void oneOfTwoConcurrentCommandsSucceeds(
      String firstName, String firstFile, String secondName, String secondFile) throws Exception {
    var first = new FutureTask<>(() -> runCreate(firstName, "reader", firstFile));
    new Thread(first).start();
    int secondStatus = runCreate(secondName, "reader", secondFile).exitStatus();

    assertThat(List.of(first.get().exitStatus(), secondStatus)).containsOnlyOnce(0);
    String expectedFile = secondStatus == 0 ? secondFile : firstFile;
    assertThat(Stream.of(firstFile, secondFile))
        .filteredOn(file -> Files.exists(outputDirectory.resolve(file)))
        .containsOnly(expectedFile);
    assertThat(listAccounts().lines())
        .filteredOn(line -> line.startsWith(firstName) || line.startsWith(secondName))
        .hasSize(1);
    for (NodeStatus node : cluster.getStatuses()) {
      assertThat(canLogIn(node, expectedFile)).isTrue();
    }
  }

  @Test
  void reusesThePasswordOfAnEarlierOutput() throws Exception {
    createAccount("reused", "reader");
    cluster.runCommand("accounts", "drop", "reused").assertSuccess();
    Path oldFile = outputDirectory.resolve("reused");

    cluster
        .runCommand(
            "accounts",
            "create",
            "reused",
            "--role=writer",
            "--password-from=" + oldFile,
            "--output=" + oldFile + ".new")
        .assertSuccess();

    assertThat(canLogIn(cluster.waitForPrimary(1), "reused")).isTrue();
  }

  @Test
  void rejectsInvalidCommands() throws Exception {
    assertThat(runCreate("o'neil", "reader", "invalid").stderr()).contains("account name");
    assertThat(runCreate("other", "owner", "invalid").stderr())
        .contains("[reader, writer, admin, replication]");
    assertThat(runCreate("reports", "writer", "invalid").stderr()).contains("exists on shard 0");
    assertThat(runCreate("other", "reader", "reports").stderr()).contains("already exists");
    assertThat(cluster.runCommand("accounts", "drop", "other").exitStatus()).isEqualTo(1);
    assertThatThrownBy(
            () ->
                new AdminClient(cluster.getClientConfig())
                    .sendAdminRequest("s0-a", "/v1/admin/accounts", Map.of("proof", "wrong")))
        .hasMessageContaining("node_password");

    assertThat(outputDirectory.resolve("invalid")).doesNotExist();
    assertThat(canLogIn(cluster.waitForPrimary(0), "reports")).isTrue();
  }

  private static void backUpShard(int shard, Path backup) throws Exception {
    String nodeId = cluster.waitForPrimary(shard).id();
    Launcher.runCommand("backup", getConfigOption(), "--node-id", nodeId, "--output-dir", backup)
        .assertSuccess();
  }

  private static void killShard(int shard) throws Exception {
    for (NodeSpec node : listNodes(shard)) {
      cluster.killNode(node.id());
    }
  }

  /** Returns the output of {@code restore}. */
  private static String restoreShard(int shard, Path backup) throws Exception {
    for (NodeSpec node : listNodes(shard)) {
      DurableFiles.deleteRecursively(node.dataDirectory());
    }
    CommandResult result =
        Launcher.runCommand("restore", getConfigOption(), "--shard", shard, "--backup-dir", backup);
    return result.assertSuccess().stdout() + result.stderr();
  }

  private static List<NodeSpec> listNodes(int shard) {
    return cluster.getConfig().getNodes().stream().filter(node -> node.shard() == shard).toList();
  }

  private static String getConfigOption() {
    return "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile();
  }

  private static String listAccounts() throws Exception {
    return cluster.runCommand("accounts", "list").assertSuccess().stdout();
  }

  private static void createAccount(String name, String role) throws Exception {
    runCreate(name, role, name).assertSuccess();
  }

  private static CommandResult runCreate(String name, String role, String fileName)
      throws Exception {
    return cluster.runCommand(
        "accounts", "create", name, "--role", role, "--output", outputDirectory.resolve(fileName));
  }

  private static void waitForAllNodes(String fileName, boolean isAccepted) throws Exception {
    for (NodeStatus node : cluster.getStatuses()) {
      cluster.waitUntil(
          node.id() + (isAccepted ? " accepts " : " rejects ") + fileName,
          () -> canLogIn(node, fileName) == isAccepted);
    }
  }

  private static boolean canLogIn(NodeStatus node, String fileName) throws IOException {
    try {
      openConnection(node, fileName).close();
      return true;
    } catch (SQLException e) {
      assertThat(e.getErrorCode())
          .as(e.toString())
          .isIn(ER_ACCESS_DENIED, ER_PLUGIN_IS_NOT_LOADED, ER_ACCOUNT_HAS_BEEN_LOCKED);
      return false;
    }
  }

  private static Connection openConnection(NodeStatus node, String fileName)
      throws IOException, SQLException {
    JsonNode login = Json.MAPPER.readTree(Files.readString(outputDirectory.resolve(fileName)));
    return DriverManager.getConnection(
        "jdbc:mysql://" + node.mysqlAddress(),
        login.path("user").asText(),
        login.path("password").asText());
  }

  private static List<String> queryColumn(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        values.add(result.getString(1));
      }
    }
    return values;
  }

  private static void assertDenied(Connection connection, String sql) {
    assertThatThrownBy(() -> executeSql(connection, sql), sql).hasMessageContaining("denied");
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
