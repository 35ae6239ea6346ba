package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs statements that replicas or a new primary cannot simply repeat, with a heap of 256 MiB. */
@Timeout(600)
class EqualCopiesIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().nodeJavaOptions("-Xmx256m").start();
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void importsATablespaceIntoEveryCopy() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.archive (id INT PRIMARY KEY) SELECT 7 id");
    cluster.waitUntilHealthy();
    NodeStatus primary = cluster.waitForPrimary(0);
    Path file =
        Path.of(cluster.queryRows(primary, "SELECT @@datadir").get(0), "shop", "archive.ibd");
    byte[] tablespace;
    NodeConfig config =
        NodeConfig.load(cluster.getLocalCluster().getDirectory().getConfigFile(), primary.id());
    try (Connection connection = MysqlConfigs.createNodeEndpoint(config).openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("FLUSH TABLES shop.archive FOR EXPORT");
      tablespace = Files.readAllBytes(file);
    }

    cluster.executeSql(
        0, "UPDATE shop.archive SET id = 8", "ALTER TABLE shop.archive DISCARD TABLESPACE");
    Files.write(file, tablespace);
    cluster.executeSql(
        0, "ALTER TABLE shop.archive IMPORT TABLESPACE", "INSERT INTO shop.archive VALUES (9)");

    for (NodeStatus node : cluster.getStatuses()) {
      cluster.waitUntil(node.id() + " has the imported rows", () -> hasImportedRows(node));
    }
    cluster.waitUntilHealthy();
    assertThat(cluster.waitForPrimary(0).mysqlPid()).isEqualTo(primary.mysqlPid());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET BINARY LOGS AND GTIDS",
        "CREATE TEMPORARY TABLE shop.staging (id INT) ENGINE = MEMORY"
      })
  void returnsAnSqlErrorOnAnOpenConnection(String sql) throws Exception {
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET sql_mode = NO_ENGINE_SUBSTITUTION");

      assertThatThrownBy(() -> statement.execute(sql)).hasMessageMatching(".*(RELOAD|disabled).*");
      assertThat(connection.isValid(10)).isTrue();
    }
  }

  @Test
  void installsAWorkflowVisibilitySchemaThroughFlyway() throws Exception {
    cluster.waitUntilHealthy();
    List<String> nodes = cluster.describeNodes();
    Credentials credentials = Credentials.load(cluster.getConfig().credentialsDirectory());
    Flyway flyway =
        Flyway.configure()
            .dataSource(
                "jdbc:mysql://" + cluster.waitForPrimary(0).mysqlAddress() + "/",
                credentials.applicationUser(),
                credentials.applicationPassword())
            .schemas("visibility")
            .locations("visibility-migrations")
            .load();

    assertThat(flyway.migrate().migrationsExecuted).isEqualTo(2);
    cluster.executeSql(
        0,
        "SET time_zone = '+09:00'",
        """
        INSERT INTO visibility.runs (tenant_id, run_id, started_at, attributes) VALUES ('t', 'b', NOW(),
          '{"Tags": ["urgent"], "DueAt": "2027-03-04T10:00:00+02:00", "Summary": "late parcel"}')
        """);

    for (String condition :
        List.of(
            "FORCE INDEX (by_due_at) WHERE tenant_id = 't' AND due_at = '2027-03-04 08:00:00'",
            "WHERE tenant_id = 't' AND 'urgent' MEMBER OF (tags)",
            "WHERE MATCH (summary) AGAINST ('parcel' IN BOOLEAN MODE)")) {
      cluster.assertAllCopiesReturn(
          "SELECT run_id FROM visibility.runs " + condition + " ORDER BY 1", "a", "b");
    }
    cluster.assertAllCopiesReturn("CHECK TABLE visibility.runs", "visibility.runs check status OK");
    assertThat(cluster.describeNodes()).as("no failover, restart or clone").isEqualTo(nodes);
  }

  @Test
  void replicatesCopiedAndPreparedRowsThatExceedTheHeapLimit() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.files (id INT PRIMARY KEY, data LONGBLOB) SELECT 1 id, REPEAT('a', 48e6) data");
    commitAfterFailover("UPDATE shop.files SET data = REPEAT('b', 48e6)");
    cluster.assertAllCopiesReturn("SELECT data = REPEAT('b', 48e6) FROM shop.files", "1");
  }

  @Test
  @Tag("long")
  void promotesWithAPreparedTransactionOfOneGibibyte() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.bulk (id INT PRIMARY KEY, data BLOB)");
    commitAfterFailover(
        """
        INSERT INTO shop.bulk WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1 << 20)
        SELECT /*+ SET_VAR(cte_max_recursion_depth = 2M) */ n, REPEAT(MD5(n), 32) FROM s
        """);
    cluster.assertAllCopiesReturn(
        "SELECT SUM(data = REPEAT(MD5(id), 32)) FROM shop.bulk", "1048576");
  }

  private static boolean hasImportedRows(NodeStatus node) {
    try {
      return cluster.queryRows(node, "TABLE shop.archive").equals(List.of("7", "9"));
    } catch (IOException e) {
      return false; // The replica lacks the tablespace, or is being cloned.
    }
  }

  private static void commitAfterFailover(String statement) throws Exception {
    cluster.executeSql(0, "XA START 'x'", statement, "XA END 'x'", "XA PREPARE 'x'");
    String formerId = cluster.waitForPrimary(0).id();
    List<NodeStatus> replicas = cluster.getReplicas(0);
    cluster.killNode(formerId);
    assertThat(cluster.queryRows(cluster.waitForPrimary(0), "XA RECOVER")).hasSize(1);
    cluster.executeSql(0, "XA COMMIT 'x'");
    cluster.startNode(formerId);
    assertThat(replicas)
        .hasSize(2)
        .allMatch(node -> node.mysqlPid().equals(cluster.getStatus(node.id()).mysqlPid()));
  }
}
