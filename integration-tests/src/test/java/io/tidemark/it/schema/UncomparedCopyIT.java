package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A copy is absent while a comparison finds a change that only the primary has. */
@Timeout(400)
class UncomparedCopyIT {
  private static final String QUERY = "SELECT total FROM shop.orders WHERE id = 1";

  private TestCluster cluster;
  private RepairCluster copies;
  private String exactId;
  private String replicaId;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    copies = new RepairCluster(cluster);
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
        "INSERT INTO shop.orders VALUES (1, 10)");
    exactId = copies.getPrimaryId();
    replicaId = cluster.getReplicas(0).get(0).id();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void replicaThatWasDownWaitsForTheExactCopy() throws Exception {
    cluster.killNode(replicaId);
    Token token = createUndecidedKey();
    cluster.killNode(exactId);

    cluster.startNode(replicaId);

    assertNoCopyAnswers(2, token);
    cluster.start();
    assertThat(copies.getPrimaryId()).isEqualTo(exactId);
    copies.repairTable("shop.orders", exactId);
    copies.waitUntilEqual();
    cluster.assertAllCopiesReturn(QUERY, "11");
  }

  @Test
  void emptiedPrimaryWaitsForTheOperator() throws Exception {
    Token token = createUndecidedKey();

    restartWithEmptyDisk(exactId);

    assertNoCopyAnswers(3, token);
    copies
        .runCommand("force-promote", "--node-id=" + replicaId, "--accept-data-loss")
        .assertSuccess();
    copies.waitUntilEqual();

    // The record of a difference that no longer exists needs no operator.
    restartWithEmptyDisk(exactId);
    copies.waitUntilEqual();
    cluster.switchOver(exactId);
  }

  private Token createUndecidedKey() throws Exception {
    copies.damagePrimary("UPDATE shop.orders SET total = 11");
    Token token = copies.getToken();
    assertThat(copies.runCommand("check").stdout()).contains("rows of shop.orders");
    copies.waitUntilUndecided("shop.orders");
    return token;
  }

  private void restartWithEmptyDisk(String nodeId) throws Exception {
    cluster.killNode(nodeId);
    DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
    cluster.startNode(nodeId);
  }

  private void assertNoCopyAnswers(int runningNodeCount, Token token) throws Exception {
    cluster.waitUntil(
        "the running nodes serve, and a leader waits or is the primary",
        () -> {
          List<NodeStatus> nodes =
              cluster.getStatuses().stream().filter(node -> node.role().isServing()).toList();
          return nodes.size() == runningNodeCount
              && nodes.stream()
                  .anyMatch(
                      node ->
                          node.role() == NodeRole.PRIMARY
                              || node.detail().contains("may lack acknowledged"));
        });
    String body =
        "{\"token\": \"%s\", \"table\": \"shop.orders\", \"keys\": [{\"id\": 1}], \"timeout_ms\": 500}"
            .formatted(token);
    assertThat(cluster.getReplicas(0)).hasSize(runningNodeCount);
    for (NodeStatus node : cluster.getReplicas(0)) {
      assertThat(cluster.postJson(node.id(), "/v1/read", body).body())
          .contains("\"retryable\":true");
      assertThat(node.quarantinedTables()).containsExactly("shop.orders");
    }
  }
}
