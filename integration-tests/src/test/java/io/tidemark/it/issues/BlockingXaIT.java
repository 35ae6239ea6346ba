package io.tidemark.it.issues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two prepared XA transactions on a keyless table block each other when a new primary prepares them
 * again, so that an operator must promote a node.
 */
@Timeout(300)
class BlockingXaIT {
  private static TestCluster cluster;
  private static List<String> restoredTransactions;

  @BeforeAll
  @Timeout(300)
  static void failOverWithPreparedTransactions() throws Exception {
    cluster = TestCluster.start(1);
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.stock (item INT, depot INT, quantity INT, KEY (depot), KEY (item))",
        "INSERT INTO shop.stock VALUES (1, 0, 9), (2, 0, 9), (3, 0, 9), (4, 0, 9), (5, 0, 9)");
    for (int item : List.of(1, 4)) {
      String xid = "'x" + item + "'";
      cluster.executeSql(
          0,
          "XA START " + xid,
          "UPDATE shop.stock FORCE INDEX (item) SET quantity = 8 WHERE item = " + item,
          "XA END " + xid,
          "XA PREPARE " + xid);
    }
    cluster.killNode(cluster.waitForPrimary(0).id());
    cluster.waitUntil(
        "both replicas have quarantined the table",
        () ->
            cluster.getReplicas(0).stream()
                    .filter(node -> !node.quarantinedTables().isEmpty())
                    .count()
                == 2);
    String nodeId = cluster.getReplicas(0).get(0).id();
    cluster
        .runCommand("force-promote", "--node-id=" + nodeId, "--accept-data-loss")
        .assertSuccess();
    restoredTransactions = listPreparedTransactions();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void forcedPrimaryKeepsATransaction() throws Exception {
    assertThat(restoredTransactions).isNotEmpty();
  }

  @Test
  void omittedTransactionDoesNotBlockALaterSwitchover() throws Exception {
    cluster.start();
    cluster.executeSql(0, "XA COMMIT 'x1'");
    cluster.waitUntil(
        "no table is quarantined",
        () -> cluster.getStatuses().stream().allMatch(node -> node.quarantinedTables().isEmpty()));

    cluster.runCommand("switchover", "--shard=0").assertSuccess();

    assertThat(listPreparedTransactions()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "the second transaction's row search waits for the first one's lock",
      withExceptions = AssertionError.class)
  void newPrimaryKeepsBothTransactions() throws Exception {
    assertThat(restoredTransactions).hasSize(2);
  }

  private static List<String> listPreparedTransactions() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    return cluster.queryRows(primary, "XA RECOVER");
  }
}
