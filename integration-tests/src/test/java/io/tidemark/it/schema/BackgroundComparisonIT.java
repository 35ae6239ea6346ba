package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.row.Key;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages copies of a cluster with default settings, and runs no command until they are repaired.
 */
@Timeout(600)
class BackgroundComparisonIT {
  @Test
  void repairsRowsForGatewaysAndClonesInTurnForADefinition(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      RepairCluster shard = new RepairCluster(cluster);
      cluster.executeSql(
          0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY) SELECT 1 id");
      verifyRepairThroughGateway(shard, directory.resolve("gateway.log"));

      shard.damagePrimary("ALTER TABLE shop.orders ADD note INT DEFAULT 4");
      String primaryId = shard.getPrimaryId();
      cluster.waitUntil(
          "both replicas are cloned",
          () -> {
            boolean isRequested = shard.readMetric(primaryId, "tidemark_repair_clones_total") == 2;
            List<NodeStatus> statuses = cluster.getStatuses();
            assertThat(statuses)
                .filteredOn(node -> node.detail().startsWith("cloning"))
                .hasSizeLessThan(2);
            return isRequested
                && statuses.stream().allMatch(node -> node.quarantinedTables().isEmpty());
          });
      shard.waitUntilEqual();
      cluster.assertAllCopiesReturn("SELECT id, note FROM shop.orders", "1 4", "2 4");
    }
  }

  /** The gateway caches that order 2 is absent, which only the repair's event can correct. */
  private static void verifyRepairThroughGateway(RepairCluster shard, Path logFile)
      throws Exception {
    TestCluster cluster = shard.cluster();
    String address = "127.0.0.1:" + TestPorts.reservePort();
    ClientConfig config =
        cluster.getClientConfig().withGateways(List.of(new ClientConfig.Gateway(address, false)));
    Process gateway = Gateways.createProcessBuilder(cluster, address, logFile).start();
    try (TidemarkClient client = TidemarkClient.connect(config);
        Subscription subscription =
            client.subscribe(SubscriptionRequest.builder().from(shard.getToken()).build())) {
      subscription.whenStarted().get();
      assertThat(client.readRow(shard.getToken(), "shop.orders", Key.of(2))).isNull();

      shard.damagePrimary("INSERT INTO shop.orders VALUES (2)");

      List<ChangeEvent> events = subscription.poll(TestCluster.TIMEOUT);
      assertThat(events)
          .map(event -> event.operation() + " " + event.table())
          .containsExactly("CREATE shop.orders");
      assertThat(client.readRow(events.get(0))).isNotNull().isEqualTo(events.get(0).after());
    } finally {
      gateway.destroyForcibly().waitFor();
    }
    shard.waitUntilEqual();
  }
}
