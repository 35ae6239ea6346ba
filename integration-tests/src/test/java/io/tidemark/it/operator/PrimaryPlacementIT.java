package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Two shards, whose seeds are both in zone a. Shard 0 therefore prefers zone b. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PrimaryPlacementIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .shardCount(2)
            .setting("placement.balance_after", "1s")
            // A loaded test machine must not make one of the nodes a slow primary.
            .setting("role.slow_primary_timeout", "0s")
            .start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @Order(1)
  void startsEachShardInItsOwnZone() throws Exception {
    waitForPrimaries("s0-b", "s1-a");
  }

  @Test
  @Order(2)
  void followsChangedZonesOnceALongTransactionHasEnded() throws Exception {
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("INSERT INTO shop.orders VALUES (1)");
      statement.execute("DO SLEEP(3)");
      Path file = cluster.getDirectory().resolve("cluster.yaml");
      Files.writeString(
          file, Files.readString(file).replace("placement:", "placement:\n    primary_zones: [C]"));

      waitForDetail("s0-b", "s0-c waits for the end of long statements and transactions");
      waitForPrimaries("s0-b", "s1-c");
      connection.commit();
    }

    waitForPrimaries("s0-c", "s1-c");
    assertThat(cluster.queryRows(cluster.getStatus("s0-c"), "SELECT id FROM shop.orders"))
        .containsExactly("1");
  }

  @Test
  @Order(3)
  void keepsAnOperatorsChoiceUntilARollingRestart() throws Exception {
    cluster.switchOver("s0-a");
    waitForDetail("s0-a", "s0-c waits for placement.switchover_hold");
    assertThat(cluster.runCommand("switchover", "--shard=0", "--to=s0-a").stdout())
        .contains("already the primary");
    List<Long> previousPids = cluster.getStatuses().stream().map(NodeStatus::pid).toList();

    CommandResult result = cluster.runCommand("rolling-restart", "--parallel=2");

    result.assertSuccess();
    assertThat(result.stderr().lines().filter(line -> line.startsWith("Restarting")).limit(3))
        .as("each shard starts before the other has ended")
        .anyMatch(line -> line.contains("s0-"))
        .anyMatch(line -> line.contains("s1-"));
    assertThat(cluster.getStatuses())
        .extracting(NodeStatus::pid)
        .doesNotContainAnyElementsOf(previousPids);
    waitForPrimaries("s0-c", "s1-c");
  }

  private static void waitForPrimaries(String firstId, String secondId) throws Exception {
    cluster.waitUntil(
        "the primaries are " + firstId + " and " + secondId,
        () ->
            cluster.waitForPrimary(0).id().equals(firstId)
                && cluster.waitForPrimary(1).id().equals(secondId));
  }

  private static void waitForDetail(String nodeId, String text) throws Exception {
    cluster.waitUntil(text, () -> cluster.getStatus(nodeId).detail().contains(text));
  }
}
