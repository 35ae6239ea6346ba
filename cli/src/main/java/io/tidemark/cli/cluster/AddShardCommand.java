package io.tidemark.cli.cluster;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      paramLabel = "HOST",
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
    ShardSpec shard = directory.findUnfinishedShard(hosts).orElse(null);
    if (shard == null) {
      List<NodeSpec> nodes =
          parseArgument(
              () -> directory.hasBundles() ? createRemoteNodes(config) : createLocalNodes(config));
      shard = new ShardSpec(config.shards().size(), nodes.get(0).id(), nodes);
      directory.addShard(shard);
    } else {
      directory.writeDerivedFiles();
    }
    if (directory.hasBundles()) {
      NodeLayout.findPlacementWarning(shard).ifPresent(this::printProgress);
      printInstructions(directory, shard);
    } else {
      LocalCluster cluster = LocalCluster.open(directory.path());
      cluster.start();
      printResult(StatusReport.formatTable(cluster.getAdminClient().fetchStatuses(shard.shard())));
    }
  }

  private List<NodeSpec> createRemoteNodes(ClusterConfig config) {
    NodeSpec first = config.getNodes().get(0);
    return new NodeLayout(first.ports(), PrivateFiles.getDirectory(first.dataDirectory()))
        .createNodes(config.getNodes(), hosts.stream().map(NodeSpec::checkHost).toList());
  }

  private static List<NodeSpec> createLocalNodes(ClusterConfig config) {
    int shard = config.shards().size();
    List<NodeSpec> nodes = new ArrayList<>();
    for (NodeSpec previous : config.shards().get(shard - 1).nodes()) {
      String id = ClusterDirectory.getNodeId(config.getNodes().size() + nodes.size());
      nodes.add(
          new NodeSpec(
              id,
              shard,
              previous.host(),
              previous.bindHost(),
              previous.ports().addOffset(LocalCluster.PORTS_PER_SHARD),
              previous.dataDirectory().resolveSibling(id),
              Map.of()));
    }
    nodes.forEach(LocalPorts::checkAvailable);
    return nodes;
  }

  private void printInstructions(ClusterDirectory directory, ShardSpec shard) {
    printResult("Added shard " + shard.shard() + ". To finish:");
    printResult("1. Copy each bundle to /etc/tidemark on its host, and start its node:");
    for (NodeSpec node : shard.nodes()) {
      printResult(
          "   " + directory.getBundlesDirectory().resolve(node.id()) + " to " + node.host());
    }
    printResult("2. Create your tables on the new shard.");
    printResult(
        "3. Copy " + directory.getConfigFile() + " to every other node. None needs a restart.");
    printResult(
        "4. Give gateways, consumers and writers the shards in "
            + directory.getClientConfigFile()
            + ", and restart them in that order.");
  }
}
