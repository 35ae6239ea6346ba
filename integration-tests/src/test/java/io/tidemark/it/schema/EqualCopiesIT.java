package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
    try (Connection connection = cluster.openConnection(primary.mysqlAddress());
        Statement statement = connection.createStatement()) {
      statement.execute("FLUSH TABLES shop.archive FOR EXPORT");
      tablespace = Files.readAllBytes(file);
    }

    cluster.executeSql(
        0, "UPDATE shop.archive SET id = 8", "ALTER TABLE shop.archive DISCARD TABLESPACE");
    Files.write(file, tablespace);
    cluster.executeSql(
        0, "ALTER TABLE shop.archive IMPORT TABLESPACE", "INSERT INTO shop.archive VALUES (9)");

    cluster.waitUntil(
        "every copy has the imported rows",
        () -> {
          for (NodeStatus node : cluster.getStatuses()) {
            if (!cluster.queryRows(node, "TABLE shop.archive").equals(List.of("7", "9"))) {
              return false;
            }
          }
          return true;
        });
    cluster.waitUntilHealthy();
    assertThat(cluster.waitForPrimary(0).mysqlPid()).isEqualTo(primary.mysqlPid());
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
