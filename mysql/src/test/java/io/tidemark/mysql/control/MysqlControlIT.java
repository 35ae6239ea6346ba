package io.tidemark.mysql.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.testing.TestMysqlServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MysqlControlIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static TestMysqlServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestMysqlServer.start();
    assertThat(server.getAdmin().readExecutedGtids().toString()).isEmpty();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rpl_semi_sync_source_enabled = OFF",
        "rpl_semi_sync_source_timeout = 1",
        "rpl_semi_sync_source_wait_no_replica = OFF"
      })
  void detectsSettingThatOpensTheCommitGate(String assignment) throws Exception {
    try (Connection connection = server.openConnection()) {
      server.execute("SET GLOBAL rpl_semi_sync_source_enabled = ON");
      SafetySettingsCheck.checkCommitGate(connection);
      server.execute("SET GLOBAL " + assignment);
      assertThatThrownBy(() -> SafetySettingsCheck.checkCommitGate(connection))
          .hasMessageContaining("safety setting");
    } finally {
      server.execute(
          "SET GLOBAL rpl_semi_sync_source_enabled = OFF",
          "SET GLOBAL rpl_semi_sync_source_timeout = 4294967295",
          "SET GLOBAL rpl_semi_sync_source_wait_no_replica = ON");
    }
  }

  @Test
  void refusesAnotherServerThatHasThePortAndThePassword(@TempDir Path directory) throws Exception {
    Path dataDirectory = directory.resolve("mysql");
    MysqlProcess.initialize(server.getConfig(), dataDirectory);
    MysqlProcess process = MysqlProcess.start(server.getConfig(), dataDirectory);
    try {
      assertThatThrownBy(() -> process.awaitReady(server.getEndpoint()))
          .hasMessageContaining("in use");
    } finally {
      process.kill();
    }
  }

  @Test
  void createsNoPasswordlessAccount() throws Exception {
    String sql = "SELECT user FROM mysql.user WHERE authentication_string = ''";
    assertThat(server.getSession().execute(TIMEOUT, sql)).isEmpty();
  }

  @Test
  void reservesReplicationAndGrantPrivilegesForNodeAccount() throws Exception {
    String sql = "SELECT user AS name FROM mysql.user WHERE 'Y' IN (Repl_slave_priv, Grant_priv)";
    assertThat(server.getSession().execute(TIMEOUT, sql))
        .extracting(row -> row.get("name"))
        .containsExactly(MysqlAccounts.NODE_USER);
  }

  @Test
  void letsApplicationAccountCreateForeignKeysAndTriggers() throws Exception {
    try (AdminSession session = new AdminSession(server.getApplicationEndpoint())) {
      session.execute(TIMEOUT, "CREATE DATABASE shop");
      session.execute(TIMEOUT, "CREATE TABLE shop.parent (id INT PRIMARY KEY)");
      session.execute(
          TIMEOUT, "CREATE TABLE shop.child (id INT, FOREIGN KEY (id) REFERENCES parent (id))");
      session.execute(
          TIMEOUT,
          "CREATE TRIGGER shop.copy_id AFTER INSERT ON shop.parent"
              + " FOR EACH ROW INSERT INTO shop.child VALUES (NEW.id)");
      session.execute(TIMEOUT, "INSERT INTO shop.parent VALUES (7)");
      assertThat(session.execute(TIMEOUT, "SELECT id FROM shop.child")).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET GLOBAL sync_binlog = 0",
        "SET sql_log_bin = 0",
        "SET binlog_format = STATEMENT",
        "SET binlog_row_image = MINIMAL",
        "OPTIMIZE LOCAL TABLE shop.parent",
        "OPTIMIZE NO_WRITE_TO_BINLOG TABLE shop.parent",
        "ALTER TABLE shop.parent OPTIMIZE PARTITION LOCAL ALL",
        "SELECT * FROM mysql.user",
        "DELETE FROM mysql.gtid_executed",
        "DELETE FROM sys.sys_config",
        "UPDATE performance_schema.setup_consumers SET enabled = 'NO'",
        "CREATE USER other",
        "GRANT REPLICATION SLAVE ON *.* TO CURRENT_USER"
      })
  void deniesApplicationAccount(String sql) {
    try (AdminSession session = new AdminSession(server.getApplicationEndpoint())) {
      assertThatThrownBy(() -> session.execute(TIMEOUT, sql)).hasMessageContaining("denied");
    }
  }
}
