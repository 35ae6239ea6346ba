package io.tidemark.server.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.Topology.Shard;
import io.tidemark.server.topology.Topology.ShardState;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TopologyRulesTest {
  private final SimulatedTopologyFleet fleet = new SimulatedTopologyFleet(2, 1);
  private final Topology topology =
      Topology.of(SimulatedTopologyFleet.CLUSTER_ID, fleet.directory).withVersion(3);
  private final Shard added = Shard.of(fleet.createShardSpec(2), ShardState.PENDING);

  @Test
  void refusesEachInvalidChangeWithItsCause() {
    NodeSpec node = added.toShardSpec().nodes().get(0);
    Shard existing = topology.shards().get(1);
    TopologyRules.checkChange(topology, topology.withShard(added));

    assertRefused(Topology.of("other", fleet.directory), "cluster_id is other");
    assertRefused(
        Topology.of(
            topology.clusterId(),
            fleet.directory.withShards(fleet.directory.shards().subList(0, 1))),
        "shard 1 cannot be removed");
    assertRefused(topology.withSettings(Map.of("read", "x"), Map.of()), "copies of cluster.yaml");
    assertRefused(
        topology.withShard(replaceFirstNode(existing, fleet.createReplacement("s1-a"))),
        "use replace-node");
    assertRefused(
        topology.withShard(Shard.of(added.toShardSpec(), ShardState.ACTIVE)), "'pending'");
    assertRefused(
        topology.withShard(replaceFirstNode(added, node.withZone("B"))), "both in zone 'B'");
    assertRefused(topology.withShard(replaceFirstNode(added, node.withZone(null))), "or to none");
    assertRefused(
        topology.withShard(replaceFirstNode(added, node.withHosts("DB1.example.com", "0.0.0.0"))),
        "port 3306 on db1.example.com of node s2-a is already used by node s0-a");
    assertRefused(withMachines(existing.nodes(), List.of()), "duplicate node id 's1-a'");
    assertRefused(withMachines(List.of(), List.of(createGateway(2))), "lists shard 2");
  }

  @Test
  void copiesNoReportWithAReplacedGeneration() {
    Shard outdated = topology.shards().get(1);
    Topology current =
        topology.withShard(replaceFirstNode(outdated, fleet.createReplacement("s1-a")));

    assertThat(TopologyRules.copyVoters(current, outdated)).isEqualTo(current);
    assertThat(TopologyRules.copyVoters(topology, current.shards().get(1))).isEqualTo(current);
  }

  @Test
  void givesClientsNoGatewayOfAShardSubset() {
    Topology current = withMachines(added.nodes(), List.of(createGateway(1)));
    var seeds = new ClientConfig("key", null, null, null, topology.listClientShards(), List.of());

    assertThat(TopologyDocument.parse(TopologyDocument.of(current).json()).topology())
        .isEqualTo(current);
    assertThat(TopologyClient.applyTopology(seeds, Optional.of(current)).toJson())
        .doesNotContain("gw1");
  }

  @Test
  void usesAStoredTopologyIfTheCredentialsOrTheMarkerDirectoryAreUnchanged() throws Exception {
    SimulatedMachine storage = fleet.getMachine("s0-a");
    ClusterConfig file = fleet.directory;
    var otherFile =
        new ClusterConfig(
            file.credentialsDirectory(),
            Path.of("/other"),
            file.mysqlOptions(),
            file.settings(),
            file.shards());
    var cache = new TopologyCache(topology.clusterId(), "s0-a", 1, file, storage);
    cache.offerDocument(TopologyDocument.of(topology));
    cache.storeChanges();

    assertThat(new TopologyCache("other", "s0-a", 1, file, storage).getTopology())
        .isEqualTo(topology);
    assertThat(new TopologyCache(topology.clusterId(), "s0-a", 1, otherFile, storage).getTopology())
        .isEqualTo(topology);
    assertThat(new TopologyCache("other", "s0-a", 1, otherFile, storage).getTopology().version())
        .isZero();
    storage.disk = new byte[] {'{'};
    assertThat(new TopologyCache("other", "s0-a", 1, file, storage).getTopology().version())
        .isZero();
  }

  private void assertRefused(Topology proposed, String expectedMessage) {
    assertThatThrownBy(() -> TopologyRules.checkChange(topology, proposed))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Topology withMachines(List<TopologyNode> spares, List<RegisteredGateway> gateways) {
    return new Topology(
        topology.clusterId(),
        3,
        topology.shards(),
        spares,
        gateways,
        Map.of(),
        Map.of(),
        List.of());
  }

  private static RegisteredGateway createGateway(int shard) {
    return new RegisteredGateway("gw1", "gw1.example.com:7400", true, null, "a", List.of(shard), 1);
  }

  private static Shard replaceFirstNode(Shard shard, NodeSpec node) {
    return shard.withNodes(
        List.of(TopologyNode.of(node), shard.nodes().get(1), shard.nodes().get(2)));
  }
}
