package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.NodeSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Uses the console of 48 shards, in which one node is real and the others are mocks. */
@Tag("external-tools")
class ConsoleFleetIT {
  private final Map<String, MockOverviewServer> mocksById = new HashMap<>();

  @AfterEach
  void closeMocks() {
    mocksById.values().forEach(MockOverviewServer::close);
  }

  @Test
  void showsSlowDeadAndLaggingNodes() throws Exception {
    try (TestCluster cluster = TestCluster.builder().shardCount(48).create()) {
      startNodes(cluster);
      try (ConsolePage page = new ConsolePage(cluster)) {
        page.signIn(cluster.getClientConfig().apiKey());
        page.waitForText("summary", "143 of 144");

        mocksById.remove("s5-a").close();
        mocksById.remove("s17-b").close();
        mocksById.get("s17-a").setRole(NodeRole.RECOVERING);
        mocksById.get("s23-c").setResponseDelay(Duration.ofMillis(700));
        mocksById.get("s30-a").setResponseDelay(Duration.ofHours(1));
        mocksById.get("s41-c").setGap(1_234_567);

        page.waitForText("summary", "139 of 144");
        page.clickElement("[aria-label='Shard 17, unavailable']");
        page.waitForText("nodes", "the connection failed");
        page.clickElement("[aria-label='Shard 30, degraded']");
        page.waitForText("nodes", "no response within 2 s");
        page.waitForText("summary", "Largest gap: s41-c");
        assertThat(page.findElements("[aria-label='Shard 23, healthy']")).hasSize(1);
        page.clickElement("[aria-label='Shard 41, degraded']");
        mocksById.get("s41-a").setQuarantinedTables(List.of("shop.orders"));
        page.waitForText("comparison", "Quarantined on s41-a: shop.orders");
        page.waitForText("comparison", "2027-01-02 03:04:05 UTC");
        page.waitForText("shards", "s41-c lagging");
        page.waitForText("nodes", "s41-c lagging 1,234,567 tx, ≥ ");
        page.waitForText("machines", "63% 72 h");
        page.waitForText("machines", "eu-west-1a 0.1.0-202701101230-ge2265c8d 9.3.0");
        page.saveScreenshot("console-48-shards.png");

        mocksById.get("s30-a").setResponseDelay(Duration.ofMillis(700));
        page.waitForText("summary", "140 of 144");
      }
    }
  }

  private void startNodes(TestCluster cluster) throws Exception {
    for (NodeSpec node : cluster.getConfig().getNodes().subList(1, 144)) {
      NodeRole role = node.id().endsWith("b") ? NodeRole.PRIMARY : NodeRole.REPLICA;
      mocksById.put(node.id(), new MockOverviewServer(node, role));
    }
    cluster.startNode("s0-a");
    cluster.waitUntil("s0-a answers", () -> cluster.getStatus("s0-a").role() != NodeRole.DOWN);
  }
}
