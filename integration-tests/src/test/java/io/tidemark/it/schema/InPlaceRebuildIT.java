package io.tidemark.it.schema;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Overrides the default of copying on a MySQL 8.4 whose in-place rebuild loses rows, whichever
 * series the other tests use. The background comparison is off.
 */
@Tag("procedures")
@Timeout(600)
class InPlaceRebuildIT {
  private static final String REBUILD_SQL = "ALTER TABLE shop.orders FORCE, ALGORITHM = INPLACE";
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
  void replicaThatNumberedRowsDifferentlyDoesNotBecomePrimary() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.payments (amount INT)");
    try (Connection writer = cluster.openPrimaryConnection(0)) {
      writer.setAutoCommit(false);
      writer.createStatement().execute("INSERT INTO shop.payments VALUES (100)");
      cluster.executeSql(0, "INSERT INTO shop.payments VALUES (200)");
      writer.commit();
    }
    cluster.executeSql(
        0, "ALTER TABLE shop.payments ADD id INT AUTO_INCREMENT KEY, ALGORITHM = INPLACE");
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
