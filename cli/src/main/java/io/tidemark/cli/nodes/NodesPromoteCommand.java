package io.tidemark.cli.nodes;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.Machine;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.Zones;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.observer.PromotionReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code nodes promote} command. It gives all three voter ids a new generation: one on the
 * observer's disk, and two on empty ones. To the recovery rule those are three old disks, so it
 * elects the one with the log and forks. Not thread-safe.
 */
@Command(
    name = "promote",
    description = {
      "Continue a shard from an observer, after all three voters are lost for good.",
      "Writes that the observer has not received are lost, and the log forks. The client.json must be the one beside cluster.yaml."
    })
final class NodesPromoteCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Parameters(paramLabel = "NODE", description = "The observer's id.")
  private String nodeId;

  @Option(
      names = "--host",
      paramLabel = "HOST[@ZONE]",
      description =
          "The machine of another voter; give it twice. Default: two of the lost voters' host names.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that acknowledged writes may be lost.")
  private boolean acceptsDataLoss;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description =
          "How long to wait for an observer's start, and for a local cluster's primary. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    ClusterConfig config = directory.loadConfig();
    int shard = findSuccessor(config).orElseGet(() -> config.getNode(nodeId)).shard();
    checkUsage(hosts.isEmpty() || directory.hasBundles(), "a local cluster needs no --host");
    checkUsage(
        hosts.isEmpty() || hosts.size() == ShardSpec.NODES_PER_SHARD - 1,
        "expected --host twice, found " + hosts);
    directory.runReplacement(shard, () -> promoteObserver(directory, shard));
  }

  private void promoteObserver(ClusterDirectory directory, int shard)
      throws IOException, InterruptedException {
    ShardSpec listed = directory.loadConfig().shards().get(shard);
    if (listed.isVoter(nodeId)) {
      throw new CommandException("node " + nodeId + " is a voter, and not an observer");
    }
    NodeSpec successor = findSuccessor(directory.loadConfig()).orElse(null);
    if (successor != null) {
      printProgress("Observer " + nodeId + " has already become the voter " + successor.id());
      // After an interrupted command, client.json and the bundles can be older than cluster.yaml.
      directory.writeDerivedFiles();
      finishPromotion(directory, listed, successor);
      return;
    }
    PromotionReport report =
        new PromotionCheck(directory, new AdminClient(clientConfig.load()), shard)
            .checkObserver(nodeId, timeout);
    // The cluster is ahead of this directory after a command from a copy of it.
    ShardSpec current =
        new TopologyChanges(clientConfig.loadSeeds())
            .fetchTopology()
            .filter(topology -> shard < topology.shards().size())
            .map(topology -> listed.mergeGenerations(topology.shards().get(shard).toShardSpec()))
            .orElse(listed);
    NodeSpec observer = directory.loadConfig().getNode(nodeId);
    List<Machine> machines = parseArgument(() -> hosts.stream().map(Machine::parse).toList());
    ShardSpec promoted = parseArgument(() -> createShard(current, observer, machines));
    checkUsage(
        acceptsDataLoss,
        "every write after position %d is lost; confirm with --accept-data-loss"
            .formatted(report.position()));
    directory.changeShard(
        shard,
        spec -> promoted,
        () -> {
          if (!directory.hasBundles()) {
            LocalCluster.open(directory.path()).stopNode(nodeId);
          }
        });
    finishPromotion(directory, promoted, observer);
  }

  private void finishPromotion(ClusterDirectory directory, ShardSpec shard, NodeSpec observer)
      throws IOException, InterruptedException {
    if (directory.hasBundles()) {
      printInstructions(directory, shard, observer);
    } else {
      startVoters(LocalCluster.open(directory.path()), shard);
    }
  }

  /** A voter keeps the data directory of its observer, whose id no later observer gets. */
  private Optional<NodeSpec> findSuccessor(ClusterConfig config) {
    return config.getNodes().stream().anyMatch(node -> node.id().equals(nodeId))
        ? Optional.empty()
        : config.getVoters().stream()
            .filter(voter -> voter.dataDirectory().endsWith(nodeId))
            .findAny();
  }

  /**
   * The observer takes the id of the voter in its zone, or else the first. The others get new data
   * directories, so that no step has to move a lost machine's data.
   */
  static ShardSpec createShard(ShardSpec shard, NodeSpec observer, List<Machine> machines) {
    NodeSpec predecessor =
        shard.nodes().stream()
            .filter(voter -> Zones.isSameZone(voter.zone(), observer.zone()))
            .findFirst()
            .orElse(shard.nodes().get(0));
    Iterator<Machine> remainingMachines = machines.iterator();
    List<NodeSpec> voters = new ArrayList<>();
    for (NodeSpec previous : shard.nodes()) {
      NodeSpec voter = previous.withNextGeneration().withRaftAddresses(Map.of());
      if (previous.equals(predecessor)) {
        String zone =
            observer.zone() == null || voter.zone() == null ? voter.zone() : observer.zone();
        voter =
            new NodeSpec(
                voter.id(),
                voter.shard(),
                observer.host(),
                observer.bindHost(),
                observer.ports(),
                observer.dataDirectory(),
                Map.of(),
                voter.generation(),
                zone);
      } else {
        voter =
            voter.withDataDirectory(
                voter.dataDirectory().resolveSibling(voter.id() + "-" + voter.generation()));
        voter = remainingMachines.hasNext() ? remainingMachines.next().moveNode(voter) : voter;
      }
      voters.add(voter);
    }
    return shard.removeObserver(observer.id()).withVoters(voters).checkZones();
  }

  private void startVoters(LocalCluster cluster, ShardSpec shard)
      throws IOException, InterruptedException {
    for (NodeSpec voter : shard.nodes()) {
      cluster.startNode(voter.id());
    }
    AdminClient client = cluster.getAdminClient();
    Polling.Condition hasEnded =
        () ->
            client.fetchStatuses(shard.shard()).stream()
                .anyMatch(
                    node ->
                        node.role() == NodeRole.PRIMARY
                            || (node.role().isServing()
                                && (node.needsClone() || !node.quarantinedTables().isEmpty())));
    Polling.waitUntil(timeout, hasEnded);
    if (client.findPrimary(shard.shard()).isEmpty()) {
      throw new CommandException(
          "shard %d has no primary yet, and its nodes keep running. With quarantined tables it waits for force-promote:\n%s"
              .formatted(
                  shard.shard(), StatusReport.formatTable(client.fetchStatuses(shard.shard()))));
    }
    printResult(StatusReport.formatTable(client.fetchStatusesWithObservers(shard.shard())));
  }

  private void printInstructions(ClusterDirectory directory, ShardSpec shard, NodeSpec observer) {
    printResult("The voters of shard %d have new generations. To finish:".formatted(shard.shard()));
    printResult(
        "1. Make sure that the lost machines never start again, and stop node " + nodeId + ".");
    printResult("2. Copy each bundle to /etc/tidemark on its host, and start the node of that id:");
    for (NodeSpec voter : shard.nodes()) {
      boolean hasData = voter.getBinaryAddress().equals(observer.getBinaryAddress());
      printResult(
          "   %s to %s, %s"
              .formatted(
                  directory.getBundlesDirectory().resolve(voter.id()),
                  voter.host(),
                  hasData ? "which keeps the observer's data" : "which starts empty"));
    }
    printResult("Nodes, gateways and clients follow the change by themselves.");
  }
}
