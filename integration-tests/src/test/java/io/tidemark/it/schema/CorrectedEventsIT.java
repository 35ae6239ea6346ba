package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the events of statements for which the binlog has other values or text than the table. */
@Timeout(300)
class CorrectedEventsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void eventHasTheValuesAfterItsStatementsOwnCascade() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.parts (id INT PRIMARY KEY)",
        "CREATE TABLE shop.labels (id INT PRIMARY KEY, part_id INT, n INT,"
            + " FOREIGN KEY (part_id) REFERENCES shop.parts (id) ON DELETE SET NULL)",
        "INSERT INTO shop.parts VALUES (1)",
        "INSERT INTO shop.labels VALUES (1, 1, 0)",
        "CREATE TRIGGER shop.delete_part BEFORE UPDATE ON shop.labels FOR EACH ROW"
            + " DELETE FROM shop.parts");

    assertThat(executeAndReadEvents("shop.labels", "UPDATE shop.labels SET n = 1"))
        .map(event -> event.get("after").toString())
        .containsOnly("{\"id\":1,\"part_id\":null,\"n\":1}");
  }

  @ParameterizedTest
  @CsvSource({
    "unchecked, 0, 1, false, null",
    "checked, 1, 2, false, {\"order_id\":1}",
    "earlier_term, 1, 2, true, null"
  })
  void cascadeOfAnXaTransactionHasNoValuesThatMatchASurvivingChild(
      String database,
      int foreignKeyChecks,
      int orderId,
      boolean changesPrimary,
      String expectedBefore)
      throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE " + database,
        "USE " + database,
        "CREATE TABLE orders (id INT PRIMARY KEY)",
        "CREATE TABLE items (id INT PRIMARY KEY, order_id INT,"
            + " FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
        "INSERT INTO orders VALUES (1), (2)",
        "INSERT INTO items VALUES (10, 1)");
    Token start = new RepairCluster(cluster).getToken();

    cluster.executeSql(
        0,
        "USE " + database,
        "SET transaction_isolation = 'READ-COMMITTED'",
        "XA START 'delete_order'",
        "DELETE FROM orders WHERE id = 1",
        "XA END 'delete_order'",
        "XA PREPARE 'delete_order'",
        "SET foreign_key_checks = " + foreignKeyChecks,
        "INSERT INTO items VALUES (11, " + orderId + ")");
    if (changesPrimary) {
      cluster.waitUntilHealthy();
      cluster.runCommand("switchover", "--shard=0").assertSuccess();
      cluster.waitUntilHealthy();
    }
    cluster.executeSql(0, "XA COMMIT 'delete_order'");

    assertThat(
            cluster.queryRows(cluster.waitForPrimary(0), "SELECT id FROM " + database + ".items"))
        .containsExactly("11");
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    new RepairCluster(cluster).waitUntilEqual();
    for (NodeStatus node : cluster.getStatuses()) {
      JsonNode insert = readFirstEvent(node, database + ".items", start.toString());
      JsonNode cascade = readFirstEvent(node, database + ".items", insert.get("token").asText());
      assertThat(cascade.get("op").asText()).isEqualTo("cascade");
      assertThat(cascade.get("before")).as(node.id()).hasToString(expectedBefore);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000_000})
  void ddlEventOfCreateTableSelectHasTheTableOptions(int rowBytes) throws Exception {
    String table = "shop.copied_" + rowBytes;
    String sql =
        "CREATE TABLE %s (KEY (id) INVISIBLE) COMMENT 'monthly' SELECT 1 id, REPEAT('x', %d) body"
            .formatted(table, rowBytes);

    assertThat(executeAndReadEvents(table, "SET sql_mode = ANSI", sql))
        .allSatisfy(event -> assertThat(event.toString()).contains("monthly", "INVISIBLE"));
  }

  /** Returns each node's first event of {@code table} that is not a cascade. */
  private static List<JsonNode> executeAndReadEvents(String table, String... statements)
      throws Exception {
    Token start = new RepairCluster(cluster).getToken();
    cluster.executeSql(0, statements);
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    List<JsonNode> events = new ArrayList<>();
    for (NodeStatus node : cluster.getStatuses()) {
      JsonNode event = null;
      while (event == null || event.get("op").asText().equals("cascade")) {
        event =
            readFirstEvent(
                node, table, event == null ? start.toString() : event.get("token").asText());
      }
      events.add(event);
    }
    return events;
  }

  private static JsonNode readFirstEvent(NodeStatus node, String table, String from)
      throws Exception {
    String query = "table=" + table + "&from=" + from;
    return Json.MAPPER.readTree(HttpEventStream.readFirstEventLine(cluster, node.id(), query));
  }
}
