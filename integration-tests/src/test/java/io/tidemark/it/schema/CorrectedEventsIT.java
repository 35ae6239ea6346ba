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
        String query =
            "table=" + table + "&from=" + (event == null ? start : event.get("token").asText());
        event = Json.MAPPER.readTree(HttpEventStream.readFirstEventLine(cluster, node.id(), query));
      }
      events.add(event);
    }
    return events;
  }
}
