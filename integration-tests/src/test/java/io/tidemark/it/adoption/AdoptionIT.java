package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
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
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Follows one database from native MySQL into a cluster, through a restore, and out again. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AdoptionIT {
  private static final String PASSWORD = "source-password";
  private static final String INSERT = "INSERT INTO shop.orders VALUES ()";
  private static final String COUNT = "SELECT COUNT(*) FROM shop.orders";

  private Path directory;
  private StockMysql source;
  private TestCluster cluster;
  private int orderCount;

  @BeforeAll
  void startSource(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    Files.writeString(directory.resolve("password"), "\ufeff" + PASSWORD + "\r\n");
    cluster =
        TestCluster.builder()
            .mysqlOption("require_secure_transport", "ON")
            .mysqlOption("loose_validate_password.length", "12")
            .create();
    // Passwords of one character class, which the source's policy refuses.
    Credentials generated = Credentials.load(cluster.getConfig().credentialsDirectory());
    new Credentials(
            Credentials.generateSecret(),
            generated.feedPassword(),
            generated.applicationUser(),
            Credentials.generateSecret(),
            generated.apiKey(),
            generated.adminKey())
        .save(cluster.getConfig().credentialsDirectory());
    source = StockMysql.create(directory, PASSWORD);
    source.execute(
        "SET GLOBAL character_set_server = utf8mb4, GLOBAL time_zone = '+02:00'",
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT AUTO_INCREMENT PRIMARY KEY) ENGINE = MyISAM",
        "CREATE FUNCTION shop.undo() RETURNS INT NO SQL BEGIN ROLLBACK TO s; RETURN 1; END",
        "CREATE TABLE shop.visits (created TIMESTAMP, day DATE AS (DATE(created)) STORED)",
        "CREATE USER replicator, clerk IDENTIFIED BY 'clerk-password'",
        "GRANT REPLICATION SLAVE ON *.* TO replicator",
        "CREATE ROLE maintenance",
        "GRANT OPTIMIZE_LOCAL_TABLE, REPLICATION_APPLIER ON *.* TO maintenance",
        // An upgrade from MySQL 8.0 adds these grants.
        "GRANT OPTIMIZE_LOCAL_TABLE ON *.* TO 'mysql.sys'@localhost, 'mysql.infoschema'@localhost",
        "GRANT ALL ON `sh%`.* TO clerk",
        "GRANT SELECT ON `sho_`.* TO clerk",
        "CREATE USER reports@'app.example', cron@localhost, office@'10.0.0.0/8'",
        "CREATE USER partner REQUIRE X509",
        "INSTALL COMPONENT 'file://component_validate_password'",
        "INSTALL PLUGIN rpl_semi_sync_master SONAME 'semisync_master.so'",
        "INSTALL PLUGIN mysql_no_login SONAME 'mysql_no_login.so'",
        "CREATE USER owner IDENTIFIED WITH mysql_no_login",
        "SET GLOBAL event_scheduler = OFF, GLOBAL group_concat_max_len = 99999",
        "SET GLOBAL validate_password.length = 13, GLOBAL sql_safe_updates = ON",
        "SET GLOBAL max_allowed_packet = 1048576, GLOBAL require_secure_transport = ON");
  }

  @AfterAll
  void stopServers() throws Exception {
    source.close();
    cluster.close();
  }

  @Test
  @Order(0)
  void namesEmptyPasswordFile() throws Exception {
    Path file = directory.resolve("password");
    byte[] content = Files.readAllBytes(file);
    Files.writeString(file, "");
    try {
      assertThat(runAdopt("--check").stderr()).contains(file + ": the first line is empty");
    } finally {
      Files.write(file, content);
    }
  }

  @Test
  @Order(1)
  void preflightNamesEachBlockerAndChangesNothing() throws Exception {
    String executed = source.queryValue("@@gtid_executed");
    CommandResult result = runAdopt("--check");

    assertThat(result.stdout())
        .as(result.stderr())
        .contains(
            "ALTER TABLE `shop`.`orders` ENGINE = InnoDB",
            "REVOKE REPLICATION SLAVE ON *.* FROM `replicator`@`%`",
            "REVOKE OPTIMIZE_LOCAL_TABLE, REPLICATION_APPLIER ON *.* FROM `maintenance`@`%`",
            "Warning: function shop.undo runs ROLLBACK TO",
            "Warning: account root@localhost may run LOCK TABLES",
            "INSTALL PLUGIN clone",
            "default_time_zone: '+02:00'",
            "pattern `sh%`",
            "pattern `sho_`",
            "add event_scheduler: 'OFF'",
            "Change: group_concat_max_len is '99999'",
            "add loose_validate_password.length: '13'",
            "--accept 'sql_safe_updates'",
            "max_allowed_packet of at least 2 MiB",
            "Change: Account `reports`@`app.example` could not log in",
            "--accept 'cron@localhost'",
            "--accept 'partner@%'",
            "Change: Account `root`@`localhost`",
            "Change: sync_binlog is '1'")
        .doesNotContain(
            "add sql_safe_updates", "`office`", "`owner`", "mysql.sys", "mysql.infoschema");
    assertThat(result.exitStatus()).isOne();
    assertThat(source.queryValue("@@gtid_executed")).isEqualTo(executed);
    assertThat(getNode("s0-a").dataDirectory()).doesNotExist();

    source.execute(
        "SET GLOBAL character_set_server = utf8mb3, GLOBAL character_set_filesystem = latin1");
    assertThat(
            runAdopt(
                    "--check",
                    "--accept=character_set_server",
                    "--accept=collation_server",
                    "--accept=character_set_filesystem")
                .stdout())
        .contains(
            "add character_set_server: 'utf8mb3'",
            "add collation_server: 'utf8mb3_general_ci'",
            "add character_set_filesystem: 'latin1'");
    source.execute(
        "SET GLOBAL character_set_server = utf8mb4, GLOBAL character_set_filesystem = DEFAULT");

    source.execute("REVOKE BACKUP_ADMIN ON *.* FROM admin");
    assertThat(runAdopt("--check").stdout()).contains("lacks BACKUP_ADMIN");
    source.execute(
        "INSERT INTO mysql.global_grants VALUES ('admin', '%', 'BACKUP_ADMIN', 'Y')",
        "FLUSH PRIVILEGES");
  }

  @Test
  @Order(2)
  void failedAdoptionLeavesTheSourceWritable() throws Exception {
    source.execute(
        "ALTER TABLE shop.orders ENGINE = InnoDB",
        "INSTALL PLUGIN clone SONAME 'mysql_clone.so'",
        "SET GLOBAL time_zone = '+00:00'",
        "REVOKE ALL ON `sh%`.* FROM clerk",
        "REVOKE ALL ON `sho_`.* FROM clerk",
        "DROP USER cron@localhost, partner",
        "SET GLOBAL event_scheduler = ON, GLOBAL max_allowed_packet = DEFAULT",
        "SET GLOBAL validate_password.length = 12, GLOBAL sql_safe_updates = OFF",
        "GRANT ALL ON shop.* TO clerk");
    source.execute("XA START 'x'", INSERT, "XA END 'x'", "XA PREPARE 'x'");

    assertThat(runAdopt("--check").stdout()).contains("The XA transaction");
    source.execute("XA ROLLBACK 'x'");

    FutureTask<CommandResult> adoption = new FutureTask<>(() -> runAdopt("--revoke-privileges"));
    new Thread(adoption).start();
    cluster.waitUntil("the clone has started", () -> adoption.isDone() || hasStagedCopy());
    source.execute("XA START 'x'", INSERT, "XA END 'x'", "XA PREPARE 'x'");
    CommandResult result = adoption.get();

    assertThat(result.stderr()).as(result.stdout()).contains("prepared XA transactions");
    assertThat(getNode("s0-a").dataDirectory().toFile().list()).containsExactly("awaiting-import");
    assertThat(runCommand("node", "--node-id=s0-a").stderr()).contains("would start empty");
    assertThat(source.queryValue("@@read_only")).isEqualTo("0");
    source.execute("XA ROLLBACK 'x'");
  }

  @Test
  @Order(3)
  void adoptsDataAccountsAndGtidsUnderLoad() throws Exception {
    source.execute("CREATE DEFINER = clerk EVENT shop.report ON SCHEDULE EVERY 1 DAY DO DO 0");
    FutureTask<Integer> writer = new FutureTask<>(this::insertUntilReadOnly);
    new Thread(writer).start();
    runAdopt("--revoke-privileges").assertSuccess();
    orderCount = writer.get();
    cluster.start();

    assertThat(
            cluster.queryRows(
                cluster.waitForPrimary(0), "SELECT STATUS, DEFINER FROM information_schema.EVENTS"))
        .containsExactly("ENABLED clerk@%");
    cluster.assertAllCopiesReturn(COUNT, Integer.toString(orderCount));
    cluster.assertAllCopiesReturn("SELECT @@gtid_executed", source.queryValue("@@gtid_executed"));
    assertThatThrownBy(() -> executeOnPrimary("admin", PASSWORD, "SET sql_log_bin = OFF"))
        .hasMessageContaining("Access denied");
    assertThatThrownBy(
            () -> executeOnPrimary("admin", PASSWORD, "OPTIMIZE LOCAL TABLE shop.orders"))
        .hasMessageContaining("OPTIMIZE_LOCAL_TABLE");
    executeOnPrimary("clerk", "clerk-password", INSERT);
    executeOnPrimary("clerk", "clerk-password", "OPTIMIZE TABLE shop.orders");
    orderCount++;
    assertThat(readFirstEvent().at("/source/table").asText()).isEqualTo("orders");
    assertThat(runAdopt("--revoke-privileges").stderr()).contains("is not empty");
    assertThat(runAdopt("--check").stdout()).contains("is not empty");
    cluster.runCommand("passwords", "rotate", "--application-only").assertSuccess();
  }

  @Test
  @Order(4)
  @Tag("long")
  void restoresABackupAsANewHistory() throws Exception {
    Path backup = directory.resolve("backup");
    Token oldToken = Token.parse(readFirstEvent().get("token").asText());
    cluster.executeSql(0, "XA START 'y'", INSERT, "XA END 'y'", "XA PREPARE 'y'");
    runCommand("backup", "--node-id", cluster.waitForPrimary(0).id(), "--output-dir", backup)
        .assertSuccess();
    cluster.executeSql(0, "XA COMMIT 'y'", "DROP TABLE shop.orders");
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      cluster.killNode(node.id());
      DurableFiles.deleteRecursively(node.dataDirectory());
    }

    assertThat(runCommand("restore", "--shard", 0, "--backup-dir", directory).stderr())
        .contains("not a complete backup");
    runCommand("restore", "--shard", 0, "--backup-dir", backup).assertSuccess();
    cluster.start();

    cluster.assertAllCopiesReturn(COUNT + " FOR SHARE NOWAIT", Integer.toString(orderCount));
    try (var client = cluster.connectClient()) {
      assertThatThrownBy(() -> client.waitForToken(oldToken))
          .isInstanceOfSatisfying(
              TidemarkException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_TOKEN));
    }
  }

  @Test
  @Order(5)
  @Tag("long")
  void returnsToNativeReplication() throws Exception {
    cluster.executeSql(0, INSERT);
    cluster.waitUntil(
        "all copies have the insert",
        () ->
            cluster.getStatuses().stream()
                .allMatch(node -> Long.valueOf(1).equals(node.visiblePosition())));
    cluster.getLocalCluster().stop();

    try (StockMysql primary = startWithoutNode("s0-b");
        StockMysql replica = startWithoutNode("s0-a")) {
      primary.execute("ALTER USER replicator IDENTIFIED BY 'Replica-secret-1'", INSERT);
      restorePrivileges(primary);
      String adminPrivileges =
          "SELECT CONCAT(Super_priv, Reload_priv, WITH_GRANT_OPTION) FROM mysql.user JOIN mysql.global_grants USING (User, Host) WHERE User = 'admin' AND PRIV = 'BINLOG_ADMIN'";
      assertThat(primary.queryValue(adminPrivileges)).isEqualTo("YYY");
      replica.execute(
          "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_SSL = 1,"
              + " SOURCE_AUTO_POSITION = 1, SOURCE_PORT = "
              + primary.getEndpoint().port(),
          "START REPLICA USER = 'replicator' PASSWORD = 'Replica-secret-1'",
          "DO WAIT_FOR_EXECUTED_GTID_SET('" + primary.queryValue("@@gtid_executed") + "', 30)");
      assertThat(replica.queryValue(COUNT)).isEqualTo(Integer.toString(orderCount + 2));
    }
  }

  /** Runs the statements that the manual's query prints. */
  private static void restorePrivileges(StockMysql server) throws Exception {
    String manual = Files.readString(Launcher.PROJECT_DIRECTORY.resolve("docs/adoption.md"));
    int start = manual.indexOf("SELECT CONCAT('GRANT '");
    try (Connection connection = server.getEndpoint().openConnection();
        Statement query = connection.createStatement();
        ResultSet grants =
            query.executeQuery(manual.substring(start, manual.indexOf(";\n", start)))) {
      while (grants.next()) {
        server.execute(grants.getString(1));
      }
    }
  }

  private boolean hasStagedCopy() throws IOException {
    if (Files.notExists(getNode("s0-a").dataDirectory())) {
      return false;
    }
    try (Stream<Path> children = Files.list(getNode("s0-a").dataDirectory())) {
      return children.anyMatch(child -> Files.exists(child.resolve("copy")));
    }
  }

  private StockMysql startWithoutNode(String nodeId) throws Exception {
    StockMysql server =
        new StockMysql(
            getNode(nodeId).dataDirectory().resolve("mysql"),
            MysqlAccounts.NODE_USER,
            Credentials.load(cluster.getConfig().credentialsDirectory()).nodePassword(),
            Map.of(
                "skip_replica_start",
                "ON",
                "skip_name_resolve",
                "ON",
                "relay_log",
                "relay",
                "event_scheduler",
                "OFF"));
    server.execute("RESET REPLICA ALL");
    return server;
  }

  private int insertUntilReadOnly() throws Exception {
    int count = 0;
    try (Connection connection = source.getEndpoint().openConnection();
        Statement statement = connection.createStatement()) {
      while (true) {
        count += statement.executeUpdate(INSERT);
        if (count % 25 == 0) {
          statement.execute("ALTER DEFINER = clerk EVENT shop.report ENABLE");
        }
        Thread.sleep(2);
      }
    } catch (SQLException e) {
      assertThat(e.getMessage()).contains("read-only");
      return count;
    }
  }

  private void executeOnPrimary(String user, String password, String sql) throws Exception {
    int port = getNode(cluster.waitForPrimary(0).id()).ports().mysql();
    try (Connection connection =
            new MysqlEndpoint("127.0.0.1", port, user, password, true).openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private JsonNode readFirstEvent() throws Exception {
    try (HttpEventStream events = HttpEventStream.open(cluster, "s0-b", "shard=0&from=earliest")) {
      return events.readEvent();
    }
  }

  private NodeSpec getNode(String nodeId) {
    return cluster.getConfig().getNode(nodeId);
  }

  private CommandResult runAdopt(String... flags) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "adopt",
                "--shard=0",
                "--source-port=" + source.getEndpoint().port(),
                "--user=admin",
                "--accept=group_concat_max_len",
                "--accept=reports@app.example",
                "--password-file=" + directory.resolve("password")));
    arguments.addAll(List.of(flags));
    return runCommand(arguments.toArray());
  }

  private CommandResult runCommand(Object... arguments) throws Exception {
    List<Object> command = new ArrayList<>(List.of(arguments));
    command.add("--config=" + cluster.getLocalCluster().getDirectory().getConfigFile());
    return Launcher.runCommand(command.toArray());
  }
}
