package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commits XA transactions on another primary than the one that prepared them. */
@Timeout(400)
class XaFailoverIT {
  @Test
  void transactionsKeepTheirEventsAcrossTwoFailovers() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.journal (quantity INT)",
          "CREATE TABLE shop.shares (id INT PRIMARY KEY, note MEDIUMTEXT,"
              + " share DECIMAL(20, 15) AS (id / 3) STORED)",
          "INSERT INTO shop.journal VALUES (1)");
      Token start;
      try (TidemarkClient client = cluster.connectClient()) {
        start = cluster.getCommitToken(client, 0);
      }
      prepareTransaction(cluster, "'small'", "UPDATE shop.journal SET quantity = 2");
      prepareTransaction(
          cluster, "'chunked'", "INSERT INTO shop.shares SET id = 1, note = REPEAT('n', 600000)");

      for (int failoverCount = 0; failoverCount < 2; failoverCount++) {
        String primaryId = cluster.waitForPrimary(0).id();
        cluster.killNode(primaryId);
        cluster.waitForPrimary(0);
        cluster.startNode(primaryId);
        cluster.waitUntilHealthy();
      }
      cluster.executeSql(0, "XA COMMIT 'small'", "XA COMMIT 'chunked'");

      cluster.assertAllCopiesReturn("SELECT quantity FROM shop.journal", "2");
      cluster.assertAllCopiesReturn("SELECT share FROM shop.shares", "0.333333333333333");
      for (NodeStatus node : cluster.getStatuses()) {
        assertThat(readFirstEvent(cluster, node, "journal", start).get("op").asText())
            .isEqualTo("u");
        assertThat(readFirstEvent(cluster, node, "shares", start).at("/after/share").asText())
            .isEqualTo("0.333333333333333");
      }
    }
  }

  private static void prepareTransaction(TestCluster cluster, String xid, String sql)
      throws Exception {
    cluster.executeSql(
        0,
        "SET div_precision_increment = 15",
        "XA START " + xid,
        sql,
        "XA END " + xid,
        "XA PREPARE " + xid);
  }

  private static JsonNode readFirstEvent(
      TestCluster cluster, NodeStatus node, String table, Token start) throws Exception {
    return Json.MAPPER.readTree(
        HttpEventStream.readFirstEventLine(
            cluster, node.id(), "table=shop." + table + "&from=" + start));
  }
}
