package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code replace-node} of a primary that is down, and whose disk has the only copy of order 2. */
@Tag("long")
@Timeout(600)
class LostVoterIT {
  private static final String QUERY = "SELECT id FROM shop.orders";

  private static TestCluster cluster;
  private String primaryId;
  private String emptyNodeId;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void killPrimaryAndEraseTheOtherCopy() throws Exception {
    cluster.executeSql(
        0,
        "DROP DATABASE IF EXISTS shop",
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
        "INSERT INTO shop.orders VALUES (1)");
    cluster.assertAllCopiesReturn(QUERY, "1");
    primaryId = cluster.waitForPrimary(0).id();
    List<NodeStatus> replicas = cluster.getReplicas(0);
    String laggingId = replicas.get(0).id();
    emptyNodeId = replicas.get(1).id();
    cluster.killNode(laggingId);
    cluster.executeSql(0, "INSERT INTO shop.orders VALUES (2)");
    cluster.killNode(primaryId);
    cluster.killNode(emptyNodeId);
    DurableFiles.deleteRecursively(Path.of(replicas.get(1).dataDirectory()));
    startNode(laggingId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheWriteWithoutTheFlag(boolean isEmptyNodeRunning) throws Exception {
    if (isEmptyNodeRunning) {
      startNode(emptyNodeId);
    }

    CommandResult result = cluster.runCommand("replace-node", "--node-id=" + primaryId);

    cluster.start();
    cluster.assertAllCopiesReturn(QUERY, "1", "2");
    assertThat(result.stderr()).contains("may have the only copy of acknowledged writes");
    assertThat(result.exitStatus()).isOne();
  }

  @Test
  void continuesFromTheRemainingCopyWithTheFlag() throws Exception {
    startNode(emptyNodeId);

    cluster
        .runCommand("replace-node", "--node-id=" + primaryId, "--accept-data-loss")
        .assertSuccess();

    cluster.executeSql(0, "INSERT INTO shop.orders VALUES (3)");
    cluster.assertAllCopiesReturn(QUERY, "1", "3");
  }

  private static void startNode(String nodeId) throws Exception {
    cluster.startNode(nodeId);
    cluster.waitUntil(
        nodeId + " responds", () -> cluster.getStatus(nodeId).role() != NodeRole.DOWN);
  }
}
