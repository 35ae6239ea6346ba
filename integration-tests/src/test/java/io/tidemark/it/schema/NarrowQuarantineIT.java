package io.tidemark.it.schema;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A quarantine covers only the tables that can differ, and follows each difference. */
@Timeout(300)
class NarrowQuarantineIT {
  private static final String CHILD_SQL =
      "CREATE TABLE %s (id INT PRIMARY KEY, parent INT, note VARCHAR(40), CHECK (id > 0),"
          + " FOREIGN KEY (parent) REFERENCES %s (id) ON DELETE %s)";

  private static TestCluster cluster;
  private static RepairCluster copies;
  private Connection blocker;

  @BeforeAll
  static void startCluster() throws Exception {
    // A background comparison would repair a difference that has no mark.
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    copies = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createSchema() throws Exception {
    cluster.executeSql(
        0,
        "DROP DATABASE IF EXISTS shop",
        "CREATE DATABASE shop",
        "USE shop",
        "CREATE TABLE orders (id INT PRIMARY KEY, doubled INT AS (id * 2), KEY (doubled))",
        "INSERT INTO orders (id) VALUES (1), (2), (3), (9)",
        CHILD_SQL.formatted("items", "orders", "CASCADE"),
        CHILD_SQL.formatted("parcels", "items", "CASCADE"),
        CHILD_SQL.formatted("coupons", "orders", "RESTRICT"),
        "INSERT INTO items SELECT id, id, NULL FROM orders",
        "INSERT INTO parcels SELECT id, id, NULL FROM orders",
        "INSERT INTO coupons SELECT id, 9, NULL FROM orders");
    copies.waitUntilEqual();
    blocker = cluster.openPrimaryConnection(0);
  }

  @AfterEach
  void assertCopiesBecomeEqual() throws Exception {
    blocker.close();
    copies.waitUntilEqual();
  }

  @Test
  void replicasServeTheRelativesOfAQuarantinedTable() throws Exception {
    holdQuarantine("coupons");

    executeSql("DELETE FROM orders WHERE id = 1", "INSERT INTO items VALUES (7, 2, '')");

    assertThat(listQuarantinedTables()).containsExactly("shop.coupons");
    String replicaId = cluster.getReplicas(0).get(0).id();
    assertThat(readChildren(replicaId, "items", 2))
        .contains("\"id\":7", "\"node\":\"" + replicaId + "\"");
  }

  @Test
  void cascadeThroughADifferingRowQuarantinesOnlyTheDescendants() throws Exception {
    holdQuarantine("items", "UPDATE shop.items SET parent = 2 WHERE id = 1");
    assertThat(listQuarantinedTables()).containsExactly("shop.items");

    executeSql("DELETE FROM orders WHERE id = 1");

    assertThat(listQuarantinedTables()).containsExactly("shop.items", "shop.parcels");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO 0", "UPDATE coupons SET note = 'used' WHERE id = 2"})
  void differingRowThatRestrictsACascadeQuarantinesItsTables(String otherSql) throws Exception {
    holdQuarantine("coupons", "UPDATE shop.coupons SET parent = 1 WHERE id = 1");

    executeSql("BEGIN", otherSql, "DELETE FROM orders WHERE id = 1", "COMMIT");

    assertThat(listQuarantinedTables()).contains("shop.orders", "shop.items", "shop.parcels");
  }

  @Test
  void continuousCascadesDoNotProlongAQuarantine() throws Exception {
    holdQuarantine("items");
    String[] cascade = {"INSERT INTO orders (id) VALUES (5)", "DELETE FROM orders WHERE id = 5"};
    executeSql(cascade);
    assertThat(listQuarantinedTables()).contains("shop.parcels");
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              try (Connection connection = openConnection()) {
                while (!isStopped.get()) {
                  executeSql(connection, cascade);
                }
              }
              return null;
            });
    new Thread(writer).start();

    try {
      blocker.close();
      cluster.waitUntil("the quarantine ends", () -> listQuarantinedTables().isEmpty());
    } finally {
      isStopped.set(true);
      writer.get();
    }
  }

  @Test
  void statementsWhoseResultCannotDifferQuarantineNothing() throws Exception {
    double startCount = countQuarantines();

    executeSql(
        "OPTIMIZE TABLE coupons",
        "OPTIMIZE TABLE orders",
        "ALTER TABLE coupons MODIFY note VARCHAR(40) DEFAULT (UUID())",
        "SET sql_mode = ''",
        "ALTER TABLE items MODIFY note VARCHAR(40) NOT NULL DEFAULT (UUID())");
    importParcelBesideCascade(2);

    assertThat(countQuarantines()).isEqualTo(startCount);
  }

  @Test
  void uncheckedRowThatASecondLevelCascadeMissedIsRepaired() throws Exception {
    double startCount = countQuarantines();

    importParcelBesideCascade(1);

    assertThat(countQuarantines()).isGreaterThan(startCount);
    copies.waitUntilEqual();
    cluster.assertAllCopiesReturn("SELECT id FROM shop.parcels WHERE parent = 1", "8");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "A cause in the log quarantines all rows of a table, and not only those it can reach",
      withExceptions = AssertionError.class)
  void replicasServeTheRowsThatACascadeCannotHaveReached() throws Exception {
    String replicaId = cluster.getReplicas(0).get(0).id();
    String response =
        runSetup(
            () -> {
              holdQuarantine("items", "UPDATE shop.items SET parent = 2 WHERE id = 1");
              executeSql("DELETE FROM orders WHERE id = 1");
              waitUntilApplied();
              String body = readChildren(replicaId, "parcels", 3);
              assertThat(body).contains("\"id\":3");
              return body;
            });

    assertThat(response).contains("\"node\":\"" + replicaId + "\"");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "A savepoint under LOCK TABLES leaves the same events as a failed statement",
      withExceptions = AssertionError.class)
  void savepointUnderLockTablesQuarantinesNothing() throws Exception {
    double startCount = runSetup(NarrowQuarantineIT::countQuarantines);

    double endCount =
        runSetup(
            () -> {
              executeSql(
                  "SET autocommit = 0",
                  "LOCK TABLES coupons WRITE",
                  "INSERT INTO coupons VALUES (5, 9, NULL)",
                  "SAVEPOINT second_coupon",
                  "INSERT INTO coupons VALUES (6, 9, NULL)",
                  "COMMIT");
              return countQuarantines();
            });

    assertThat(endCount).isEqualTo(startCount);
  }

  private static String readChildren(String nodeId, String table, int parentId) throws Exception {
    String body = "{\"token\": \"%s\", \"table\": \"shop.%s\", \"where\": {\"parent\": %d}}";
    return cluster
        .postJson(nodeId, "/v1/read", body.formatted(copies.getToken(), table, parentId))
        .body();
  }

  private static void importParcelBesideCascade(int itemId) throws Exception {
    try (Connection application = openConnection()) {
      executeSql(
          application,
          "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
          "BEGIN",
          "DELETE FROM orders WHERE id = 1");
      executeSql(
          "SET foreign_key_checks = 0", "INSERT INTO parcels VALUES (8, " + itemId + ", '')");
      executeSql(application, "COMMIT");
    }
  }

  /** Makes all rows of {@code table} differ, and blocks their repair until the test ends. */
  private void holdQuarantine(String table, String... replicaDamage) throws Exception {
    List<NodeStatus> replicas = cluster.getReplicas(0);
    for (NodeStatus replica : replicas) {
      copies.damageCopy(replica.id(), replicaDamage);
    }
    cluster.waitUntilHealthy();
    // The replicas cannot apply the statement, and so start the repair, before the row is locked.
    try (Connection first = copies.openNodeConnection(replicas.get(0).id());
        Connection second = copies.openNodeConnection(replicas.get(1).id())) {
      executeSql(first, "LOCK INSTANCE FOR BACKUP");
      executeSql(second, "LOCK INSTANCE FOR BACKUP");
      executeSql(
          blocker,
          "SET div_precision_increment = 20",
          "ALTER TABLE shop." + table + " ADD share DECIMAL(30, 20) DEFAULT (id / 7)",
          "BEGIN",
          "SELECT * FROM shop." + table + " WHERE id = 9 FOR UPDATE");
    }
  }

  private static double countQuarantines() throws Exception {
    waitUntilApplied();
    return cluster.readMetric(
        cluster.getReplicas(0).get(0).id(),
        "tidemark_quarantine_transactions_total{form=\"inexact\"");
  }

  private static Set<String> listQuarantinedTables() throws IOException, InterruptedException {
    waitUntilApplied();
    Set<String> tables = new TreeSet<>();
    cluster.getReplicas(0).forEach(replica -> tables.addAll(replica.quarantinedTables()));
    return tables;
  }

  private static void waitUntilApplied() throws IOException, InterruptedException {
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "all nodes have applied the log",
        () ->
            cluster.getStatuses().stream()
                .map(NodeStatus::visiblePosition)
                .allMatch(visible -> visible != null && visible >= position));
  }

  private static Connection openConnection() throws Exception {
    Connection connection = cluster.openPrimaryConnection(0);
    executeSql(connection, "USE shop");
    return connection;
  }

  private static void executeSql(String... statements) throws Exception {
    try (Connection connection = openConnection()) {
      executeSql(connection, statements);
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
