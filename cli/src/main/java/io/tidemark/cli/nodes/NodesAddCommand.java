package io.tidemark.cli.nodes;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.Machine;
import io.tidemark.cli.cluster.ObserverLayout;
import io.tidemark.cli.cluster.Spares;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.Zones;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.config.TextFiles;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code nodes add} command. Not thread-safe. */
@Command(
    name = "add",
    description = {
      "Add an observer: a further copy of a shard, which serves events and reads but does not vote.",
      "The client.json must be the one beside cluster.yaml."
    })
final class NodesAddCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", paramLabel = "S", description = "The observer's shard.")
  private int shard = NodeSpec.NO_SHARD;

  @Option(
      names = "--spare",
      description = "Add a spare machine for 'nodes move' instead, which has no shard.")
  private boolean isSpare;

  @Option(
      names = "--host",
      paramLabel = "HOST[@ZONE]",
      description = "The observer's machine. A local cluster needs none.")
  private @Nullable String host;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The observer's zone. It may be a voter's.")
  private @Nullable String zone;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of its five ports in a local cluster. Default: free ones.")
  private @Nullable Integer basePort;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long to wait until a local observer serves. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    ClusterConfig config = directory.loadConfig();
    checkUsage(
        isSpare != (shard != NodeSpec.NO_SHARD), "expected either --shard, from 0, or --spare");
    if (isSpare) {
      Machine machine = parseMachine(directory, config.getVoters().get(0));
      checkUsage(
          machine.zone() != null
              || config.getVoters().get(0).zone() == null
              || !directory.hasBundles(),
          "a spare of this cluster needs a zone; write HOST@ZONE");
      printAddition(directory, "spare", new Spares(directory).addSpare(machine, basePort));
      return;
    }
    checkUsage(
        shard >= 0 && shard < config.shards().size(),
        "--shard=%d is not in the range 0 to %d".formatted(shard, config.shards().size() - 1));
    Machine machine = parseMachine(directory, config.shards().get(shard).nodes().get(0));
    directory.runObserverAddition(
        shard,
        () -> {
          runSteps(directory, machine);
          Files.delete(directory.getPendingObserverFile(shard));
        });
  }

  private void runSteps(ClusterDirectory directory, Machine machine)
      throws IOException, InterruptedException {
    TopologyChanges changes = new TopologyChanges(clientConfig.loadSeeds());
    List<NodeSpec> added = new ArrayList<>();
    directory.runReplacement(shard, () -> added.add(addObserver(directory, changes, machine)));
    NodeSpec observer = added.get(0);
    if (directory.hasBundles()) {
      printAddition(directory, "observer", observer);
      return;
    }
    printProgress("Added observer " + observer.id() + "; waiting until it serves ...");
    LocalCluster cluster = LocalCluster.open(directory.path());
    cluster.startNode(observer.id());
    cluster.waitUntilServing(observer.id(), timeout);
    printResult(
        StatusReport.formatTable(cluster.getAdminClient().fetchStatusesWithObservers(shard)));
  }

  private void printAddition(ClusterDirectory directory, String kind, NodeSpec node) {
    String instruction =
        " To finish, copy %s to /etc/tidemark on %s, and start the node with an empty data directory."
            .formatted(directory.getBundlesDirectory().resolve(node.id()), node.host());
    printResult(
        "Added %s %s.%s".formatted(kind, node.id(), directory.hasBundles() ? instruction : ""));
  }

  private Machine parseMachine(ClusterDirectory directory, NodeSpec voter) {
    checkUsage(
        host != null || !directory.hasBundles(),
        "--host is required, because this cluster runs on several machines");
    checkUsage(
        basePort == null || !directory.hasBundles(), "--base-port is only for a local cluster");
    Machine machine = parseArgument(() -> Machine.parse(host == null ? voter.host() : host));
    checkUsage(
        directory.hasBundles() || machine.host().equals(voter.host()),
        "an observer of a local cluster cannot be on another --host");
    checkUsage(
        zone == null || machine.zone() == null || Zones.isSameZone(zone, machine.zone()),
        "--host=%s and --zone=%s name different zones".formatted(host, zone));
    String zoneName = zone;
    return zoneName == null
        ? machine
        : new Machine(machine.host(), parseArgument(() -> Zones.checkName(zoneName)));
  }

  /**
   * The topology comes first, because it can refuse. A repeated command finds its observer there.
   */
  private NodeSpec addObserver(ClusterDirectory directory, TopologyChanges changes, Machine machine)
      throws IOException, InterruptedException {
    Topology topology = changes.getTopology();
    ClusterConfig config = directory.loadConfig();
    if (shard >= topology.listRoutedShards().size()) {
      throw new CommandException(
          "shard " + shard + " has not had a leader; start its voters first");
    }
    Path pendingFile = directory.getPendingObserverFile(shard);
    String pendingId = Files.exists(pendingFile) ? TextFiles.readText(pendingFile) : "";
    List<String> completeIds =
        config.getNodes().stream().map(NodeSpec::id).filter(id -> !id.equals(pendingId)).toList();
    NodeSpec observer =
        topology.shards().get(shard).toShardSpec().observers().stream()
            .filter(
                node ->
                    !completeIds.contains(node.id())
                        && (basePort == null || basePort == node.ports().mysql())
                        && machine.equals(new Machine(node.host(), node.zone())))
            .findFirst()
            .orElseGet(() -> parseArgument(() -> createObserver(directory, topology, machine)));
    parseArgument(() -> addTo(config.shards().get(shard), observer));
    PrivateFiles.write(pendingFile, observer.id());
    registerObserver(directory, changes, observer);
    return observer;
  }

  /** Adds {@code observer} to the topology, and then to the directory. Idempotent. */
  static void registerObserver(
      ClusterDirectory directory, TopologyChanges changes, NodeSpec observer)
      throws IOException, InterruptedException {
    directory.changeShard(
        observer.shard(),
        spec -> addTo(spec, observer),
        () ->
            changes.changeTopology(
                current -> {
                  Topology.Shard known = current.shards().get(observer.shard());
                  List<NodeSpec> observers = addTo(known.toShardSpec(), observer).observers();
                  return current.withShard(
                      known.withObservers(observers.stream().map(TopologyNode::of).toList()));
                }));
  }

  private NodeSpec createObserver(ClusterDirectory directory, Topology topology, Machine machine) {
    var layout = ObserverLayout.of(directory.loadConfig(), topology, shard);
    return directory.hasBundles()
        ? layout.createRemoteNode(machine)
        : layout.createLocalNode(machine.zone(), basePort);
  }

  private static ShardSpec addTo(ShardSpec spec, NodeSpec observer) {
    // A move can have made it a voter since an interrupted command added it.
    if (spec.listAllNodes().stream()
        .anyMatch(
            node ->
                node.getMachineId().equals(observer.id())
                    && node.getBinaryAddress().equals(observer.getBinaryAddress()))) {
      return spec;
    }
    return spec.withObservers(
        Stream.concat(spec.observers().stream(), Stream.of(observer)).distinct().toList());
  }
}
