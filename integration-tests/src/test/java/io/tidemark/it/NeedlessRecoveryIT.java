package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests that ordinary statements make a role change neither restart MySQL nor clone its data. */
class NeedlessRecoveryIT {
  private static TestCluster cluster;
  private NodeStatus primary;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("consensus.retention_age", "8s").start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE DATABASE `empty-café`",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void findPrimary() throws Exception {
    cluster.waitUntilHealthy();
    primary = cluster.waitForPrimary(0);
  }

  @Test
  void switchoverLetsALongStatementRollBack() throws Exception {
    cluster.executeSql(
        0, "CREATE TABLE shop.bulk (id INT PRIMARY KEY, a INT, b INT, KEY (a), KEY (b))");
    try (Connection writer = cluster.openPrimaryConnection(0);
        Statement statement = writer.createStatement()) {
      statement.execute("SET cte_max_recursion_depth = 1000000");
      // The statement holds its locks while it sleeps after the last row, and while it rolls back.
      FutureTask<Boolean> insert =
          new FutureTask<>(
              () ->
                  statement.execute(
                      "INSERT INTO shop.bulk WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL"
                          + " SELECT id + 1 FROM ids WHERE id <= 600000)"
                          + " SELECT id, CRC32(id) >> 1, IF(id > 600000, SLEEP(600), -id) FROM ids"));
      new Thread(insert).start();
      String query = "SELECT id FROM processlist WHERE state = 'User sleep'";
      cluster.waitUntil(
          "the statement has inserted its rows",
          () -> !cluster.queryRows(primary, query).isEmpty());

      cluster.runCommand("switchover", "--shard", 0).assertSuccess();
    }

    assertRolledBackWithoutRestart("shop.bulk");
  }

  @Test
  void switchoverLetsATransactionUnderLockTablesRollBack() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.locked (id INT PRIMARY KEY, a INT, KEY (a))");
    try (Connection writer = cluster.openPrimaryConnection(0);
        Statement statement = writer.createStatement()) {
      statement.execute("SET cte_max_recursion_depth = 1000000, autocommit = 0");
      statement.execute("LOCK TABLES shop.locked WRITE");
      statement.execute(
          "INSERT INTO shop.locked WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL"
              + " SELECT id + 1 FROM ids WHERE id < 1000000) SELECT id, CRC32(id) >> 1 FROM ids");

      cluster.runCommand("switchover", "--shard", 0).assertSuccess();
    }

    assertRolledBackWithoutRestart("shop.locked");
  }

  private void assertRolledBackWithoutRestart(String table) throws Exception {
    cluster.waitUntil(
        "the former primary admits users",
        () -> cluster.getStatus(primary.id()).detail().startsWith("following"));
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM " + table, "0");
    assertThat(cluster.getStatus(primary.id()).mysqlPid()).isEqualTo(primary.mysqlPid());
  }

  @Test
  void killAfterAnExpiredStatementWithoutEffectCausesNoClone() throws Exception {
    // Otherwise MySQL can store the GTID together with those of its first commits.
    executeAndAwaitExpiry("INSERT INTO shop.orders VALUES (1)");
    executeAndAwaitExpiry("CREATE TABLE IF NOT EXISTS shop.orders (id INT PRIMARY KEY)");

    cluster.signalMysql(primary.id(), "KILL");
    cluster.waitUntil(
        "MySQL has restarted",
        () -> {
          Long pid = cluster.getStatus(primary.id()).mysqlPid();
          return pid != null && !pid.equals(primary.mysqlPid());
        });

    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "1");
    assertThat(cluster.getLogFile(primary.id())).content().doesNotContain("cloning");
  }

  @Test
  void killDuringARenameAcrossDatabasesCausesNoClone() throws Exception {
    cluster.executeSql(0, "CREATE DATABASE archive", "CREATE TABLE shop.moved (id INT KEY)");
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      cluster.signalNode(primary.id(), "STOP");
      new Thread(
              new FutureTask<>(() -> statement.execute("RENAME TABLE shop.moved TO archive.moved")))
          .start();
      Awaitility.await("MySQL has moved the file")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> Files.exists(Path.of(primary.dataDirectory(), "mysql/archive/moved.ibd")));
      cluster.killNode(primary.id());
    }

    cluster.start();

    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.moved", "0");
    assertThat(cluster.getLogFile(primary.id())).content().doesNotContain("cloning");
  }

  /** The directory is what a kill during {@code CREATE DATABASE} leaves behind. */
  @Test
  void orphanDirectoryOfAnEncodedSchemaNameCausesNoClone() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    cluster.stopNode(replica.id());
    Files.createDirectory(Path.of(replica.dataDirectory(), "mysql", "new@002dcaf@0p"));
    cluster.start();

    cluster.executeSql(
        0,
        "CREATE DATABASE `new-café`",
        "CREATE TABLE `new-café`.t (id INT PRIMARY KEY)",
        "CREATE TABLE `empty-café`.t (id INT PRIMARY KEY)");

    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM `new-café`.t, `empty-café`.t", "0");
    assertThat(cluster.getLogFile(replica.id())).content().doesNotContain("clon");
  }

  private void executeAndAwaitExpiry(String sql) throws Exception {
    cluster.executeSql(0, sql);
    long position = cluster.getStatus(primary.id()).durablePosition();
    cluster.waitUntil(
        "the statement has expired",
        () -> cluster.readMetric(primary.id(), "tidemark_log_first_position ") > position);
  }
}
