package io.tidemark.it.schema;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Overrides the default of copying on a MySQL 8.4 whose in-place rebuild loses rows, whichever
 * series the other tests use. The background comparison is off.
 */
@Tag("procedures")
@Timeout(600)
class InPlaceRebuildIT {
  private static final String REBUILD_SQL = "ALTER TABLE shop.orders FORCE, ALGORITHM = INPLACE";
  private static final String NUMBERING_SQL =
      "ALTER TABLE shop.payments ADD id INT AUTO_INCREMENT KEY, ALGORITHM = INPLACE";
  private static final String COUNT_QUERY = "SELECT COUNT(*) FROM shop.orders";

  private static TestCluster cluster;
  private static RepairCluster shard;

  private Token token;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).create();
    Path home = MysqlLocator.SYSTEM.locateSeries(MysqlVersion.parse("8.4.0")).getHomeDirectory();
    cluster
        .getLocalCluster()
        .setNodeEnvironment(Map.of(MysqlInstallation.HOME_VARIABLE, home.toString()));
    cluster.start();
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
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, body VARCHAR(4000)) CHARSET latin1",
        "INSERT INTO shop.orders VALUES (1, ''), (2, '')",
        "CREATE TABLE shop.notes (id INT PRIMARY KEY) SELECT 1 id");
    token = shard.getToken();
  }

  @AfterEach
  void dropTables() throws Exception {
    cluster.executeSql(0, "DROP DATABASE shop");
    shard.waitUntilEqual();
    shard.waitUntilUndecided();
  }

  @Test
  void primaryWithholdsARowThatItLacksAfterTheRebuild() throws Exception {
    // The real loss depends on a race with the purge.
    shard.damagePrimary("DELETE FROM shop.orders WHERE id = 1");
    String primaryId = shard.getPrimaryId();

    cluster.executeSql(0, REBUILD_SQL, "RENAME TABLE shop.orders TO shop.renamed");

    assertRefused(readRow(primaryId, "renamed", 1));
    assertRefused(postRequest(primaryId, "/v1/wait", ""));
    assertThat(readRow(primaryId, "notes", 1).at("/rows/0/id").asInt()).isEqualTo(1);
    waitUntilReadable(primaryId, "renamed", 2);
    assertRefused(readRow(primaryId, "renamed", 1));

    shard.repairTable("shop.renamed", cluster.getReplicas(0).get(0).id());
    waitUntilReadable(primaryId, "renamed", 1);
    cluster.assertAllCopiesReturn("SELECT id FROM shop.renamed", "1", "2");
  }

  @Test
  void cascadeThatFailsOnALostRowKeepsThatRow() throws Exception {
    cluster.executeSql(
        0,
        "USE shop",
        "CREATE TABLE items (id INT KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
        "CREATE TABLE coupons (id INT KEY, FOREIGN KEY (id) REFERENCES orders (id))",
        "INSERT INTO coupons VALUES (1)");
    shard.damagePrimary("DELETE FROM shop.coupons");

    // The lock makes the cascade precede the first comparison.
    cluster.executeSql(
        0,
        "LOCK TABLES shop.coupons WRITE, shop.orders WRITE",
        "ALTER TABLE shop.coupons FORCE, ALGORITHM = INPLACE",
        "DELETE FROM shop.orders WHERE id = 1",
        "UNLOCK TABLES");

    shard.waitUntilUndecided("shop.coupons");
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(cluster.queryRows(replica, "SELECT id FROM shop.coupons")).containsExactly("1");
    }
  }

  @Test
  void rowNumbersAreRepairedWithoutAnOperator() throws Exception {
    createPaymentsInReverseCommitOrder();

    numberPaymentsAndWrite("INSERT INTO shop.payments VALUES (300, 3)");

    assertThat(waitUntilRepairedOrUndecided()).isEmpty();
    cluster.assertAllCopiesReturn(
        "SELECT id, amount FROM shop.payments", "1 100", "2 200", "3 300");
  }

  @Test
  void repairOfRowNumbersKeepsARowThatThePrimaryLost() throws Exception {
    createPaymentsInReverseCommitOrder();
    shard.damagePrimary("DELETE FROM shop.payments WHERE amount = 200");

    // The insert replaces a row on the replicas, so that all copies have two rows.
    numberPaymentsAndWrite("INSERT INTO shop.payments VALUES (300, 2)");

    shard.waitUntilUndecided("shop.payments");
    assertRefused(postRequest(shard.getPrimaryId(), "/v1/wait", ""));
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(cluster.queryRows(replica, "SELECT amount FROM shop.payments")).contains("200");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the replicas keep the deleted row, which looks like one that the primary lost",
      withExceptions = AssertionError.class)
  void rowNumbersAreRepairedAfterAWriteOfARenumberedRow() throws Exception {
    createPaymentsInReverseCommitOrder();

    numberPaymentsAndWrite("DELETE FROM shop.payments WHERE id = 1");

    assertThat(runSetup(this::waitUntilRepairedOrUndecided)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "MySQL logs OPTIMIZE TABLE only after it has committed the rebuild",
      withExceptions = AssertionError.class)
  void primaryWithholdsALostRowBeforeOptimizeIsLogged() throws Exception {
    JsonNode reply = runSetup(this::readLostRowDuringOptimize);

    assertThat(reply.at("/rows/0").isNull()).as("row 1 is null in %s", reply).isFalse();
  }

  private JsonNode readLostRowDuringOptimize() throws Exception {
    String primaryId = shard.getPrimaryId();
    // DDL removes the rows from the cache.
    cluster.executeSql(0, "ALTER TABLE shop.orders ALGORITHM = COPY, FORCE");
    token = shard.getToken();
    try (Connection blocker = cluster.openPrimaryConnection(0);
        Connection writer = cluster.openPrimaryConnection(0)) {
      blocker.createStatement().execute("LOCK TABLES shop.notes READ");
      writer.createStatement().execute("SET old_alter_table = OFF");
      var optimization =
          new FutureTask<>(
              () -> writer.createStatement().execute("OPTIMIZE TABLE shop.orders, shop.notes"));
      new Thread(optimization).start();
      try {
        cluster.waitUntil(
            "OPTIMIZE has rebuilt shop.orders and waits for shop.notes",
            () -> hasPendingLockOnNotes(primaryId));
        // The real loss depends on a race with the purge.
        shard.damagePrimary("DELETE FROM shop.orders WHERE id = 1");
        return readRow(primaryId, "orders", 1);
      } finally {
        blocker.createStatement().execute("UNLOCK TABLES");
        optimization.get();
      }
    }
  }

  @Test
  void replicaThatNumberedRowsDifferentlyDoesNotBecomePrimary() throws Exception {
    createPaymentsInReverseCommitOrder();
    cluster.executeSql(0, NUMBERING_SQL);
    String primaryId = shard.getPrimaryId();

    cluster.killNode(primaryId);
    cluster.start();

    assertThat(
            cluster.queryRows(
                cluster.waitForPrimary(0), "SELECT amount FROM shop.payments WHERE id = 1"))
        .containsExactly("100");
  }

  @Test
  void replicasLoseNoRowWhileDeletedRowsAwaitThePurge() throws Exception {
    for (int round = 0; round < 3; round++) {
      cluster.executeSql(
          0,
          "SET cte_max_recursion_depth = 100000",
          "TRUNCATE shop.orders",
          """
          INSERT INTO shop.orders WITH RECURSIVE ids (id) AS
            (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 20000)
          SELECT id, REPEAT('x', 4000) FROM ids
          """,
          "UPDATE shop.notes SET id = " + -round);
      List<Connection> readers = new ArrayList<>();
      for (NodeStatus replica : cluster.getReplicas(0)) {
        waitForNote(replica, -round);
        // The node kills this reader when it blocks the rebuild, which starts the purge as well.
        Connection reader = cluster.openConnection(replica.mysqlAddress());
        readers.add(reader);
        reader.setAutoCommit(false);
        reader.createStatement().execute(COUNT_QUERY);
      }

      cluster.executeSql(
          0,
          "DELETE FROM shop.orders WHERE id % 2 = 0",
          REBUILD_SQL,
          "UPDATE shop.notes SET id = " + (round + 2));

      for (NodeStatus replica : cluster.getReplicas(0)) {
        waitForNote(replica, round + 2);
        assertThat(cluster.queryRows(replica, COUNT_QUERY)).containsExactly("10000");
      }
      for (Connection reader : readers) {
        reader.abort(Runnable::run);
      }
    }
  }

  @Test
  void primaryServesTheTableAgainWhileAReplicaIsDown() throws Exception {
    String replicaId = cluster.getReplicas(0).get(0).id();
    cluster.stopNode(replicaId);

    cluster.executeSql(0, REBUILD_SQL);

    waitUntilReadable(shard.getPrimaryId(), "orders", 1);
    cluster.startNode(replicaId);
  }

  @Test
  void changeOfOnlyMetadataQuarantinesNothing() throws Exception {
    String metric = "tidemark_quarantine_transactions_total{form=\"inexact\"";
    String replicaId = cluster.getReplicas(0).get(0).id();
    cluster.assertAllCopiesReturn(COUNT_QUERY, "2");
    double quarantineCount = shard.readMetric(replicaId, metric);

    cluster.executeSql(
        0,
        "ALTER TABLE shop.orders RENAME COLUMN body TO note, ALTER id SET DEFAULT 0,"
            + " ALGORITHM = INPLACE");

    cluster.assertAllCopiesReturn(COUNT_QUERY, "2");
    assertThat(shard.readMetric(replicaId, metric)).isEqualTo(quarantineCount);
  }

  private static void createPaymentsInReverseCommitOrder() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.payments (amount INT)");
    try (Connection writer = cluster.openPrimaryConnection(0)) {
      writer.setAutoCommit(false);
      writer.createStatement().execute("INSERT INTO shop.payments VALUES (100)");
      cluster.executeSql(0, "INSERT INTO shop.payments VALUES (200)");
      writer.commit();
    }
  }

  /** The lock makes {@code writeSql} precede the first comparison. */
  private static void numberPaymentsAndWrite(String writeSql) throws Exception {
    cluster.executeSql(
        0, "LOCK TABLES shop.payments WRITE", NUMBERING_SQL, writeSql, "UNLOCK TABLES");
  }

  /** Returns the undecided tables. */
  private List<String> waitUntilRepairedOrUndecided() throws Exception {
    cluster.waitUntil(
        "the rebuilt table is repaired or undecided",
        () ->
            !shard.getComparisonStatus().undecidedTables().isEmpty()
                || !postRequest(shard.getPrimaryId(), "/v1/wait", "").has("error"));
    return shard.getComparisonStatus().undecidedTables();
  }

  private static boolean hasPendingLockOnNotes(String nodeId) throws IOException {
    String query =
        "SELECT 1 FROM performance_schema.metadata_locks"
            + " WHERE OBJECT_NAME = 'notes' AND LOCK_STATUS = 'PENDING'";
    try (Connection connection = shard.openNodeConnection(nodeId)) {
      return connection.createStatement().executeQuery(query).next();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** Waits by SQL, because a copy with a quarantined table refuses waits for a token. */
  private static void waitForNote(NodeStatus node, int id) throws Exception {
    cluster.waitUntil(
        node.id() + " has note " + id,
        () -> !cluster.queryRows(node, "SELECT 1 FROM shop.notes WHERE id = " + id).isEmpty());
  }

  private static void assertRefused(JsonNode reply) {
    assertThat(reply.at("/error/retryable").asBoolean()).as("%s", reply).isTrue();
  }

  private void waitUntilReadable(String nodeId, String table, int id) throws Exception {
    cluster.waitUntil(
        nodeId + " returns row " + id,
        () -> readRow(nodeId, table, id).at("/rows/0/id").asInt() == id);
  }

  private JsonNode readRow(String nodeId, String table, int id)
      throws IOException, InterruptedException {
    return postRequest(
        nodeId,
        "/v1/read",
        ", \"table\": \"shop.%s\", \"keys\": [{\"id\": %d}]".formatted(table, id));
  }

  private JsonNode postRequest(String nodeId, String path, String fields)
      throws IOException, InterruptedException {
    String body = "{\"token\": \"%s\"%s}".formatted(token, fields);
    return Json.MAPPER.readTree(cluster.postJson(nodeId, path, body).body());
  }
}
