package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writes beside keys in which the primary is the wrong copy, and that await {@code repair}. */
@Timeout(300)
class UndecidedParentIT {
  private static TestCluster cluster;
  private static RepairCluster shard;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("repair.background_percent", 0)
            .setting("repair.table_interval", "1s")
            .start();
    shard = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "USE shop",
        "CREATE TABLE accounts (id INT PRIMARY KEY, number INT UNIQUE)",
        "CREATE TABLE orders (id INT PRIMARY KEY, number INT,"
            + " FOREIGN KEY (number) REFERENCES accounts (number) ON DELETE CASCADE)",
        "CREATE TABLE items (id INT PRIMARY KEY,"
            + " FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
        "CREATE TABLE coupons (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id))",
        "INSERT INTO accounts VALUES (1, 1), (2, 2), (3, 3)",
        "INSERT INTO orders SELECT id, number FROM accounts",
        "INSERT INTO items SELECT id FROM orders",
        "INSERT INTO coupons VALUES (3)");
  }

  @AfterEach
  void dropTables() throws Exception {
    cluster.executeSql(0, "DROP DATABASE shop");
    shard.waitUntilEqual();
    shard.waitUntilUndecided();
  }

  @Test
  void replicasApplyItsChildren() throws Exception {
    shard.damagePrimary("UPDATE shop.accounts SET number = 7 WHERE id = 1");
    findUndecidedTables("shop.accounts");

    cluster.executeSql(0, "INSERT INTO shop.orders VALUES (4, 7)");

    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders WHERE number = 7", "4");
  }

  @Test
  void applierFailureDoesNotDecideForThePrimary() throws Exception {
    shard.damagePrimary("DELETE FROM shop.coupons");
    findUndecidedTables("shop.coupons");
    String replicaId = cluster.getReplicas(0).get(0).id();
    String failureMetric = "tidemark_quarantine_transactions_total{form=\"upsert\"";
    double failureCount = cluster.readMetric(replicaId, failureMetric);

    // The coupon restricts this cascade on the replicas, so their STRICT appliers fail.
    cluster.executeSql(0, "DELETE FROM shop.orders WHERE id = 3");

    waitForQuarantinedTables("shop.coupons");
    assertThat(cluster.readMetric(replicaId, failureMetric)).isGreaterThan(failureCount);
    shard.repairTable("shop.coupons", replicaId);
    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "1", "2");
    cluster.assertAllCopiesReturn("SELECT id FROM shop.coupons", "3");
  }

  @Test
  void cascadeDuringARepairDoesNotDecideForThePrimary() throws Exception {
    shard.damagePrimary("UPDATE shop.orders SET number = 1 WHERE id = 2");
    findUndecidedTables("shop.orders");
    List<NodeStatus> replicas = cluster.getReplicas(0);
    try (Connection writer = cluster.openPrimaryConnection(0)) {
      // The replicas cannot apply the DDL, and so start its repair, before item 2 is locked.
      try (Connection first = shard.openNodeConnection(replicas.get(0).id());
          Connection second = shard.openNodeConnection(replicas.get(1).id())) {
        executeSql(first, "LOCK INSTANCE FOR BACKUP");
        executeSql(second, "LOCK INSTANCE FOR BACKUP");
        executeSql(
            writer,
            "SET div_precision_increment = 20",
            "ALTER TABLE shop.items ADD share DECIMAL(30, 20) DEFAULT (id / 7)",
            "BEGIN",
            "DELETE FROM shop.accounts WHERE id = 1");
      }
      cluster.waitUntil("the repair waits for a row lock", UndecidedParentIT::hasLockWait);

      executeSql(writer, "COMMIT");
    }

    // Only the primary's cascade has reached order 2 and its item.
    waitUntilApplied();
    cluster.waitUntil(
        "the items are undecided or repaired",
        () ->
            shard.getComparisonStatus().undecidedTables().contains("shop.items")
                || !cluster
                    .getStatus(replicas.get(0).id())
                    .quarantinedTables()
                    .contains("shop.items"));
    for (NodeStatus replica : replicas) {
      assertThat(cluster.queryRows(replica, "SELECT id FROM shop.items")).containsExactly("2", "3");
    }
    shard.waitUntilUndecided("shop.items", "shop.orders");
  }

  private static void findUndecidedTables(String... expectedTables) throws Exception {
    assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);
    shard.waitUntilUndecided(expectedTables);
  }

  private static void waitForQuarantinedTables(String... expectedTables) throws Exception {
    waitUntilApplied();
    cluster.waitUntil(
        "the quarantined tables are " + List.of(expectedTables),
        () ->
            cluster.getReplicas(0).stream()
                .allMatch(replica -> replica.quarantinedTables().equals(List.of(expectedTables))));
  }

  private static void waitUntilApplied() throws Exception {
    cluster.assertAllCopiesReturn("SELECT 1", "1");
  }

  private static boolean hasLockWait() throws IOException, InterruptedException {
    try (Connection connection = shard.openNodeConnection(shard.getPrimaryId());
        Statement statement = connection.createStatement()) {
      return statement.executeQuery("SELECT 1 FROM performance_schema.data_lock_waits").next();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static void executeSql(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
