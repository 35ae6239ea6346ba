package io.tidemark.cli.cluster;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-shard",
    description = {
      "Add an empty shard. No rows move.",
      "The client.json must be the one beside cluster.yaml."
    })
final class AddShardCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Parameters(
      paramLabel = "HOST[@ZONE]",
      description = "The three hosts, of which the first is the seed; none for a local cluster.")
  private final List<String> hosts = new ArrayList<>();

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    ClusterConfig config = directory.loadConfig();
    int hostCount = directory.hasBundles() ? ShardSpec.NODES_PER_SHARD : 0;
    checkUsage(
        hosts.size() == hostCount,
        "expected " + hostCount + " hosts for this cluster, found " + hosts);
    List<Machine> machines = parseArgument(() -> hosts.stream().map(Machine::parse).toList());
    TopologyChanges changes = new TopologyChanges(clientConfig.loadSeeds());
    Optional<Topology> topology = changes.fetchTopology();
    ShardSpec shard = directory.findUnfinishedShard(machines).orElse(null);
    if (shard == null) {
      shard = parseArgument(() -> createShard(config, machines));
      List<ShardSpec> shards = Stream.concat(config.shards().stream(), Stream.of(shard)).toList();
      directory.addShard(
          shard,
          () -> {
            if (topology.isPresent()) {
              changes.addShard(shards);
            }
          });
    } else {
      printProgress("Finishing shard " + shard.shard() + ", whose command did not succeed");
      directory.writeDerivedFiles();
    }
    if (directory.hasBundles()) {
      NodeLayout.findPlacementWarning(shard).ifPresent(this::printProgress);
      printInstructions(directory, shard, topology.isPresent());
    } else {
      LocalCluster cluster = LocalCluster.open(directory.path());
      cluster.start();
      int number = shard.shard();
      changes.waitForTopology(current -> current.listRoutedShards().size() > number);
      printResult(StatusReport.formatTable(cluster.getAdminClient().fetchStatuses(number)));
    }
    directory.finishShard(shard.shard());
  }

  private static ShardSpec createShard(ClusterConfig config, List<Machine> machines) {
    List<NodeSpec> nodes =
        machines.isEmpty() ? createLocalNodes(config) : createRemoteNodes(config, machines);
    return new ShardSpec(config.shards().size(), nodes.get(0).id(), nodes).checkZones();
  }

  private static List<NodeSpec> createRemoteNodes(ClusterConfig config, List<Machine> machines) {
    NodeSpec first = config.getNodes().get(0);
    if (first.zone() != null && machines.stream().anyMatch(machine -> machine.zone() == null)) {
      throw new IllegalArgumentException(
          "this cluster has zones, so write each host as HOST@ZONE; found " + machines);
    }
    return new NodeLayout(first.ports(), PrivateFiles.getDirectory(first.dataDirectory()))
        .createNodes(config.getNodes(), config.getVoters().size(), machines);
  }

  private static List<NodeSpec> createLocalNodes(ClusterConfig config) {
    int shard = config.shards().size();
    List<NodeSpec> nodes = new ArrayList<>();
    for (NodeSpec previous : config.shards().get(shard - 1).nodes()) {
      String id = ClusterDirectory.getNodeId(config.getVoters().size() + nodes.size());
      nodes.add(
          new NodeSpec(
                  id,
                  shard,
                  previous.host(),
                  previous.bindHost(),
                  previous.ports().addOffset(LocalCluster.PORTS_PER_SHARD),
                  previous.dataDirectory().resolveSibling(id),
                  Map.of())
              .withZone(previous.zone()));
    }
    nodes.forEach(LocalPorts::checkAvailable);
    return nodes;
  }

  private void printInstructions(ClusterDirectory directory, ShardSpec shard, boolean hasTopology) {
    printResult("Added shard " + shard.shard() + ". To finish:");
    printResult("1. Copy each bundle to /etc/tidemark on its host, and start its node:");
    for (NodeSpec node : shard.nodes()) {
      printResult(
          "   " + directory.getBundlesDirectory().resolve(node.id()) + " to " + node.host());
    }
    printResult("2. Create your tables on the new shard.");
    if (hasTopology) {
      printResult("Nodes, gateways and clients discover the shard once it runs.");
    } else {
      printResult(
          "3. No node reported a topology. If the cluster runs a release without one, copy %s to every other node, and restart gateways, consumers and writers with the shards in %s."
              .formatted(directory.getConfigFile(), directory.getClientConfigFile()));
    }
  }
}
