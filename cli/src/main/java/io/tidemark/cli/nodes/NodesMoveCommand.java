package io.tidemark.cli.nodes;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.Machine;
import io.tidemark.cli.cluster.ObserverLayout;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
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
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code nodes move} command. Until the shard's log has the move, the new machine is an
 * ordinary observer, which {@code nodes remove} takes back. From then on the machines finish it by
 * themselves, and a repeated command only updates the directory. Not thread-safe.
 */
@Command(
    name = "move",
    description = {
      "Move a voter to another machine, and return when it serves there. The data always has three copies.",
      "Repeat an interrupted command. The client.json must be the one beside cluster.yaml."
    })
final class NodesMoveCommand extends BaseCommand {
  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  @Mixin private ClientConfigOption clientConfig;

  @Parameters(paramLabel = "NODE", description = "The voter's id.")
  private String nodeId;

  @Option(
      names = "--host",
      paramLabel = "HOST[@ZONE]",
      description = "The new machine. Default: a spare.")
  private @Nullable String host;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "24h",
      description = "How long to wait for each step. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  private String lastProblem = "";

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    ClusterConfig config = directory.loadConfig();
    int shard = config.getNode(nodeId).shard();
    if (!config.shards().get(shard).isVoter(nodeId)) {
      throw new CommandException(
          "node " + nodeId + " is an observer; use 'nodes remove' and 'nodes add'");
    }
    directory.runReplacement(shard, () -> moveVoter(directory, shard));
  }

  private void moveVoter(ClusterDirectory directory, int shard)
      throws IOException, InterruptedException {
    TopologyChanges changes = new TopologyChanges(clientConfig.loadSeeds());
    Path intentFile = directory.path().resolve(".move-" + nodeId);
    NodeSpec observer =
        selectMachine(directory, changes.getTopology(), intentFile).withShard(shard);
    PrivateFiles.write(intentFile, observer.id());
    if (!directory.loadConfig().getNode(nodeId).getMachineId().equals(observer.id())) {
      addObserver(directory, changes, observer);
      NodeSpec moved = commitMove(observer);
      printProgress(
          "Node %s is now generation %d on %s"
              .formatted(nodeId, moved.generation(), observer.id()));
      if (!directory.hasBundles()) {
        LocalCluster.open(directory.path()).stopNode(nodeId);
      }
      directory.changeShard(shard, spec -> replaceVoter(spec, moved), () -> {});
    }
    var client = new AdminClient(directory.loadConfig().createClientConfig());
    waitFor(
        () -> {
          NodeStatus status = client.fetchStatus(nodeId);
          return reportUnless(status.role().isServing(), nodeId + " is " + status.role());
        });
    Files.delete(intentFile);
    printResult(StatusReport.formatTable(client.fetchStatusesWithObservers(shard)));
    printProgress("The previous machine keeps its data. Stop its node for good.");
  }

  /** Returns the machine of an interrupted command, or else one whose zone suits the voter. */
  private NodeSpec selectMachine(ClusterDirectory directory, Topology topology, Path intentFile)
      throws IOException {
    ClusterConfig config = directory.loadConfig();
    NodeSpec voter = config.getNode(nodeId);
    ShardSpec shard = config.shards().get(voter.shard());
    List<NodeSpec> machines =
        Stream.concat(
                config.getMachines().stream(),
                topology.listNodes().stream().map(node -> node.toNodeSpec(voter.shard())))
            .toList();
    String intendedId = Files.exists(intentFile) ? TextFiles.readText(intentFile) : "";
    ShardSpec known = topology.shards().get(voter.shard()).toShardSpec();
    for (NodeSpec node :
        Stream.concat(shard.listAllNodes().stream(), known.listAllNodes().stream()).toList()) {
      if (node.getMachineId().equals(intendedId)
          && (node.machine() == null || node.id().equals(nodeId))) {
        return new NodeSpec(
                intendedId,
                node.shard(),
                node.host(),
                node.bindHost(),
                node.ports(),
                node.dataDirectory(),
                node.raftAddresses())
            .withZone(node.zone());
      }
    }
    String hostName = host;
    Machine requested = hostName == null ? null : parseArgument(() -> Machine.parse(hostName));
    checkUsage(
        requested == null || directory.hasBundles() || requested.host().equals(voter.host()),
        "a node of a local cluster cannot move to another --host");
    String zone = requested == null || requested.zone() == null ? voter.zone() : requested.zone();
    var layout = new ObserverLayout(shard, machines);
    NodeSpec machine =
        topology.spares().stream()
            .map(spare -> spare.toNodeSpec(voter.shard()))
            .filter(spare -> requested == null || requested.host().equals(spare.host()))
            // The zones of a local cluster are only labels.
            .map(spare -> directory.hasBundles() ? spare : spare.withZone(zone))
            .filter(spare -> requested != null || Objects.equals(spare.zone(), voter.zone()))
            .findFirst()
            .orElseGet(
                () -> {
                  checkUsage(
                      requested != null || !directory.hasBundles(),
                      "the cluster has no spare in the zone of " + nodeId + "; pass --host");
                  return requested != null && directory.hasBundles()
                      ? layout.createRemoteNode(new Machine(requested.host(), zone))
                      : layout.createLocalNode(zone, null);
                });
    parseArgument(() -> replaceVoter(shard, voter.moveTo(machine)).checkZones());
    return machine;
  }

  private void addObserver(ClusterDirectory directory, TopologyChanges changes, NodeSpec observer)
      throws IOException, InterruptedException {
    NodesAddCommand.registerObserver(directory, changes, observer);
    if (directory.hasBundles()) {
      printProgress(
          "Unless it runs already, copy %s to /etc/tidemark on %s, and start node %s."
              .formatted(
                  directory.getBundlesDirectory().resolve(observer.id()),
                  observer.host(),
                  observer.id()));
    } else {
      LocalCluster.open(directory.path()).startNode(observer.id());
    }
  }

  private NodeSpec commitMove(NodeSpec observer) throws IOException, InterruptedException {
    List<TopologyNode> results = new ArrayList<>();
    waitFor(
        () -> {
          try {
            return tryMove(new AdminClient(clientConfig.load()), observer)
                .map(results::add)
                .isPresent();
          } catch (IOException e) {
            return reportUnless(false, String.valueOf(e.getMessage()));
          } catch (TidemarkException e) {
            if (!e.isRetryable()) {
              throw e;
            }
            return reportUnless(false, String.valueOf(e.getMessage()));
          }
        });
    return results.get(0).toNodeSpec(observer.shard());
  }

  /** The primary checks all conditions again, so an outdated status only costs an attempt. */
  private Optional<TopologyNode> tryMove(AdminClient client, NodeSpec observer)
      throws IOException, InterruptedException {
    NodeStatus primary =
        client
            .findPrimary(observer.shard())
            .orElseThrow(() -> new IOException("the shard has no primary"));
    long minPosition = Objects.requireNonNullElse(primary.durablePosition(), 0L);
    Thread.sleep(MAX_LAG.toMillis());
    boolean isListed = client.getNodes().stream().anyMatch(node -> node.id().equals(observer.id()));
    if (primary.id().equals(nodeId) && isListed) {
      NodeStatus status = client.fetchStatus(observer.id());
      boolean isReady =
          status.role().isServing()
              && status.quarantinedTables().isEmpty()
              && Objects.requireNonNullElse(status.visiblePosition(), -1L) >= minPosition;
      if (reportUnless(isReady, "node " + observer.id() + " is not a current replica")) {
        printProgress("Moving the primary role away from " + nodeId);
        client.sendAdminRequest(nodeId, "/v1/admin/switchover", Map.of());
      }
      return Optional.empty();
    }
    return Optional.of(
        new TopologyClient(client).moveVoter(primary.id(), nodeId, observer.id(), minPosition));
  }

  private ShardSpec replaceVoter(ShardSpec shard, NodeSpec moved) {
    ShardSpec remaining = shard.removeObserver(moved.getMachineId()).removeObserver(nodeId);
    return remaining.withVoters(
        remaining.nodes().stream().map(node -> node.id().equals(nodeId) ? moved : node).toList());
  }

  private void waitFor(Polling.Condition condition) throws IOException, InterruptedException {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new CommandException(
          "the move of %s is unfinished, because %s; repeat the command"
              .formatted(nodeId, lastProblem));
    }
  }

  /** Returns {@code isSatisfied}, and prints {@code problem} if it is new. */
  private boolean reportUnless(boolean isSatisfied, String problem) {
    if (!isSatisfied && !problem.equals(lastProblem)) {
      lastProblem = problem;
      printProgress("Waiting: " + problem);
    }
    return isSatisfied;
  }
}
