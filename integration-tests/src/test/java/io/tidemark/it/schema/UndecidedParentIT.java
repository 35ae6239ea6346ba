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

/** Writes beside a parent's value that only the primary has, and that awaits {@code repair}. */
@Timeout(300)
class UndecidedParentIT {
  private static final String SWAP_NUMBERS_SQL =
      "UPDATE shop.accounts SET number = 0 WHERE id = 1;"
          + " UPDATE shop.accounts SET number = 1 WHERE id = 2;"
          + " UPDATE shop.accounts SET number = 2 WHERE id = 1";

  private static TestCluster cluster;
  private static RepairCluster shard;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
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
        "INSERT INTO items VALUES (3)",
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
    shard.damagePrimary(SWAP_NUMBERS_SQL, "DELETE FROM shop.coupons");
    findUndecidedTables("shop.accounts", "shop.coupons");

    // The coupon restricts this cascade on the replicas, so their STRICT appliers fail.
    cluster.executeSql(0, "DELETE FROM shop.orders WHERE id = 3");

    waitForQuarantinedTables("shop.accounts", "shop.coupons");
    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "1", "2");
    assertReplicasHaveRow("coupons", 3);

    // On the primary, this cascades to the order of account 2.
    cluster.executeSql(0, "DELETE FROM shop.accounts WHERE id = 1");

    waitUntilRepaired("orders", 1);
    assertReplicasHaveRow("orders", 2);
    shard.waitUntilUndecided("shop.accounts", "shop.coupons", "shop.orders");
  }

  @Test
  void cascadeDuringARepairDoesNotDecideForThePrimary() throws Exception {
    shard.damagePrimary(SWAP_NUMBERS_SQL);
    findUndecidedTables("shop.accounts");
    List<NodeStatus> replicas = cluster.getReplicas(0);
    try (Connection writer = cluster.openPrimaryConnection(0)) {
      // The replicas cannot apply the DDL, and so start its repair, before order 2 is locked.
      try (Connection first = shard.openNodeConnection(replicas.get(0).id());
          Connection second = shard.openNodeConnection(replicas.get(1).id())) {
        executeSql(first, "LOCK INSTANCE FOR BACKUP");
        executeSql(second, "LOCK INSTANCE FOR BACKUP");
        executeSql(
            writer,
            "SET div_precision_increment = 20",
            "ALTER TABLE shop.orders ADD share DECIMAL(30, 20) DEFAULT (id / 7)",
            "BEGIN",
            "DELETE FROM shop.accounts WHERE id = 1");
      }
      cluster.waitUntil("the repair waits for a row lock", UndecidedParentIT::hasLockWait);

      executeSql(writer, "COMMIT");
    }

    waitUntilRepaired("orders", 1);
    assertReplicasHaveRow("orders", 2);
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

  /** Waits until a repair has copied the primary's row {@code id} of {@code table}. */
  private static void waitUntilRepaired(String table, int id) throws Exception {
    waitUntilApplied();
    for (NodeStatus replica : cluster.getReplicas(0)) {
      cluster.waitUntil(replica.id() + " has row " + id, () -> hasRow(replica, table, id));
    }
  }

  private static void waitUntilApplied() throws Exception {
    cluster.assertAllCopiesReturn("SELECT 1", "1");
  }

  private static void assertReplicasHaveRow(String table, int id) throws Exception {
    waitUntilApplied();
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(hasRow(replica, table, id)).as("%s %d on %s", table, id, replica.id()).isTrue();
    }
  }

  private static boolean hasRow(NodeStatus node, String table, int id) throws IOException {
    return !cluster.queryRows(node, "SELECT 1 FROM shop." + table + " WHERE id = " + id).isEmpty();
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
