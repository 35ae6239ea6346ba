package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads with a token that precedes DDL which the log no longer retains. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExpiredConversionIT {
  @Test
  void refusesOnlyTheKeysThatExpiredDdlConverted() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().setting("consensus.retention_age", "8s").start();
        TidemarkClient client = cluster.connectClient()) {
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.prices (id DECIMAL(4,2) PRIMARY KEY, n INT)",
          "CREATE TABLE shop.weights LIKE shop.prices",
          "CREATE TABLE shop.rates LIKE shop.prices",
          "INSERT INTO shop.prices VALUES (1.25, 1)");
      Token earlierToken = cluster.getCommitToken(client, 0);
      cluster.executeSql(0, "ALTER TABLE shop.rates MODIFY id DECIMAL(4,1)");
      evictConversions(cluster);
      cluster.executeSql(
          0,
          "ALTER TABLE shop.weights MODIFY n BIGINT",
          "ALTER TABLE shop.prices MODIFY id DECIMAL(4,1)");
      Token ddlToken = cluster.getCommitToken(client, 0);
      for (NodeStatus node : cluster.getStatuses()) {
        cluster.waitUntil(
            "the DDL has expired on " + node.id(),
            () ->
                cluster.readMetric(node.id(), "tidemark_log_first_position ")
                    > ddlToken.position());
      }
      // This node then knows the conversion only from a checkpoint.
      cluster.stopNode(cluster.getReplicas(0).get(0).id());
      cluster.start();

      for (NodeStatus node : cluster.getStatuses()) {
        assertThat(readKey(cluster, node, "prices", earlierToken)).isEqualTo("KEY_MISMATCH");
        assertThat(readKey(cluster, node, "prices", ddlToken)).isEqualTo("[null]");
        assertThat(readKey(cluster, node, "rates", earlierToken)).isEqualTo("KEY_MISMATCH");
        assertThat(readKey(cluster, node, "weights", earlierToken)).isEqualTo("[null]");
      }
    }
  }

  /** Logs 5,000 conversions of other tables, which is more than a checkpoint stores. */
  private static void evictConversions(TestCluster cluster) throws Exception {
    String columns =
        IntStream.range(0, 500)
            .mapToObj(index -> "c" + index + " INT")
            .collect(Collectors.joining(","));
    cluster.executeSql(0, "CREATE TABLE shop.wide0 (" + columns + ")");
    for (int index = 0; index < 10; index++) {
      cluster.executeSql(0, "RENAME TABLE shop.wide%d TO shop.wide%d".formatted(index, index + 1));
    }
  }

  /** Returns the rows of the key 1.25, or the code of an error that is not retryable. */
  private static String readKey(TestCluster cluster, NodeStatus node, String table, Token token)
      throws Exception {
    String body =
        "{\"token\": \"%s\", \"table\": \"shop.%s\", \"keys\": [{\"id\": \"1.25\"}]}"
            .formatted(token, table);
    JsonNode reply;
    do {
      reply = Json.MAPPER.readTree(cluster.postJson(node.id(), "/v1/read", body).body());
    } while (reply.at("/error/retryable").asBoolean());
    return reply.has("error") ? reply.at("/error/code").asText() : reply.get("rows").toString();
  }
}
