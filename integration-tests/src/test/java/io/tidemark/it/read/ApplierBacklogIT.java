package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads from replicas whose appliers repeat a slow ALTER, and compares with the primary's SQL. */
@Timeout(300)
class ApplierBacklogIT {
  private static final int ORDER_COUNT = 12_000;
  private static final List<Integer> CHECKED_ORDERS =
      List.of(1, 2, 3, 4, 5, 6, 7, 6_000, ORDER_COUNT, 99_999);

  private static TestCluster cluster;
  private static TidemarkClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
    client = cluster.connectClient();
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE DATABASE unused");
    Token token =
        executeSql(
            "CREATE TABLE orders (id INT PRIMARY KEY, note TEXT, note_length INT AS (LENGTH(note)))",
            "CREATE TABLE items (id VARCHAR(20) PRIMARY KEY, order_id INT, note TEXT,"
                + " FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
            "CREATE TABLE archive (id INT PRIMARY KEY, note TEXT)",
            "SET cte_max_recursion_depth = " + ORDER_COUNT,
            "INSERT orders (id, note) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT i, SHA2(i, 512) FROM n"
                .formatted(ORDER_COUNT),
            "INSERT items SELECT CONCAT('m', id), id, note FROM orders",
            "INSERT archive SELECT id, note FROM orders LIMIT 2000",
            "DROP DATABASE unused"); // Clears the row caches.
    waitForReplicas(token);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void keyAndWhereReadsNeedNoApplier() throws Exception {
    Token token =
        executeSql(
            "ALTER TABLE archive ADD CHECK (SHA2(REPEAT(note, 16000), 512) <> '')",
            "DELETE FROM orders WHERE id IN (1, 2)",
            "INSERT orders (id, note) VALUES (2, 'again')",
            "INSERT items VALUES ('Z', 2, 'new'), ('a', 2, 'new'), ('B', 3, 'new')",
            "UPDATE items SET order_id = 3 WHERE id = 'm4'",
            "UPDATE items SET id = 'M5' WHERE id = 'm5'");
    assertOrders(token, CHECKED_ORDERS.subList(0, 5));
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(replica.visiblePosition()).isLessThan(token.position());
    }

    Token largeToken =
        executeSql(
            "UPDATE items SET note = CONCAT('large ', note), order_id = IF(id = 'm6', 7, order_id)");
    Token lastToken =
        executeSql(
            "BEGIN",
            "UPDATE orders SET note = CONCAT('large ', note)",
            "DELETE FROM orders WHERE id = 6000",
            "UPDATE orders SET note = 'twice' WHERE id = 7",
            "COMMIT");
    assertOrders(lastToken, CHECKED_ORDERS);
    waitForReplicas(lastToken);
    assertOrders(largeToken, CHECKED_ORDERS);

    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(readCounter(replica, "read_fallbacks")).isZero();
      cluster.waitUntil(
          "rows are prefetched",
          () -> readCounter(replica, "cache_prefetched_rows") >= ORDER_COUNT / 2.0);
    }
    assertOrders(lastToken, List.of(7, 8, 6_000, 9_000));
  }

  private static Token executeSql(String... statements) throws Exception {
    cluster.executeSql(
        0, Stream.concat(Stream.of("USE shop"), Stream.of(statements)).toArray(String[]::new));
    NodeStatus primary = cluster.waitForPrimary(0);
    String gtids = cluster.queryRows(primary, "SELECT @@gtid_executed").get(0);
    String response =
        cluster
            .postJson(
                primary.id(),
                "/v1/wait",
                Json.MAPPER.writeValueAsString(Map.of("shard", 0, "gtid", gtids)))
            .body();
    return Token.parse(Json.MAPPER.readTree(response).get("token").asText());
  }

  private static void waitForReplicas(Token token) throws Exception {
    for (NodeStatus replica : cluster.getReplicas(0)) {
      cluster.waitUntil(
          "the applier has caught up",
          () -> cluster.getStatus(replica.id()).visiblePosition() >= token.position());
    }
  }

  private static void assertOrders(Token token, List<Integer> ids) throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    List<NodeStatus> replicas = cluster.getReplicas(0);
    for (int id : ids) {
      List<List<String>> expected = new ArrayList<>();
      for (String source :
          List.of(
              "orders WHERE id = %d",
              "items WHERE order_id = %d ORDER BY id", "items WHERE id = 'm%d'")) {
        expected.add(
            cluster.queryRows(
                primary, "SELECT CONCAT(id, ' ', note) FROM shop." + source.formatted(id)));
      }
      String body =
          """
          {"token": "%1$s", "reads": [{"table": "shop.orders", "keys": [{"id": %2$d}]},
            {"table": "shop.items", "where": {"order_id": %2$d}},
            {"table": "shop.items", "keys": [{"id": "m%2$d"}]}]}
          """
              .formatted(token, id);
      for (NodeStatus replica : replicas) {
        String response = cluster.postJson(replica.id(), "/v1/read", body).body();
        assertThat(parseRows(response)).as(response).isEqualTo(expected);
      }
    }
  }

  private static List<List<String>> parseRows(String response) throws IOException {
    List<List<String>> results = new ArrayList<>();
    for (JsonNode result : Json.MAPPER.readTree(response).path("results")) {
      List<String> rows = new ArrayList<>();
      for (JsonNode row : result.get("rows")) {
        if (!row.isNull()) {
          rows.add(row.get("id").asText() + " " + row.get("note").asText());
        }
      }
      results.add(rows);
    }
    return results;
  }

  private static double readCounter(NodeStatus node, String name)
      throws IOException, InterruptedException {
    String line =
        cluster
            .sendHttpRequest(cluster.newHttpRequest(node.id(), "/metrics"))
            .body()
            .lines()
            .filter(text -> text.startsWith("tidemark_" + name + "_total"))
            .findFirst()
            .orElseThrow();
    return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
  }
}
