package io.tidemark.cli.operator;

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
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code replace-node} command. Not thread-safe. */
@Command(
    name = "replace-node",
    description = {
      "Give a node's id to a new machine, which rebuilds its data from the peers.",
      "The peers reject the old machine from then on. The client.json must be the one beside cluster.yaml."
    })
public final class ReplaceNodeCommand extends BaseCommand {
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(30);

  @Mixin private ClientConfigOption clientConfig;

  @Option(
      names = "--node-id",
      required = true,
      paramLabel = "NODE",
      description = "The node to replace.")
  private String nodeId;

  @Option(
      names = "--host",
      paramLabel = "HOST[@ZONE]",
      description = "The new machine. Default: the same host name, and the same zone.")
  private @Nullable String host;

  @Option(
      names = "--accept-data-loss",
      description =
          "Replace a lost machine even if it may have the only copy of acknowledged writes.")
  private boolean acceptsDataLoss;

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    NodeSpec listed = directory.loadConfig().getNode(nodeId);
    if (!directory.loadConfig().shards().get(listed.shard()).isVoter(nodeId)) {
      throw new CommandException(
          "node " + nodeId + " is an observer; use 'nodes remove' and 'nodes add'");
    }
    TopologyChanges changes = new TopologyChanges(clientConfig.loadSeeds());
    AdminClient client = new AdminClient(clientConfig.load());
    Optional<Topology> topology = changes.fetchTopology();
    NodeSpec previous = selectPrevious(client, listed, topology);
    NodeSpec replacement = parseArgument(() -> createReplacement(previous));
    checkUsage(
        directory.hasBundles() || replacement.host().equals(previous.host()),
        "a node of a local cluster cannot move to another --host");
    directory.runReplacement(
        previous.shard(), () -> replaceNode(directory, client, previous, replacement));
    if (topology.isPresent()
        && !topology.get().listNodes().contains(TopologyNode.of(replacement))
        && !changes.waitForTopology(current -> current.version() > topology.get().version())) {
      printProgress(
          "The topology will copy the replacement once this shard and shard %d have leaders."
              .formatted(Topology.HOME_SHARD));
    }
  }

  /**
   * Returns the node's current machine. The cluster is ahead of the directory after a command from
   * a copy of it, or after an interrupted one. The latter keeps its generation, for which the
   * operator may have issued a certificate.
   */
  private NodeSpec selectPrevious(
      AdminClient client, NodeSpec listed, Optional<Topology> topology) {
    NodeSpec current =
        topology.stream()
            .flatMap(known -> known.listNodes().stream())
            .filter(node -> node.id().equals(nodeId) && node.generation() > listed.generation())
            .map(node -> node.toNodeSpec(listed.shard()).withRaftAddresses(listed.raftAddresses()))
            .findFirst()
            .orElse(listed);
    boolean isInterrupted =
        current.equals(parseArgument(() -> createReplacement(listed)))
            && client.fetchStatus(nodeId).role() == NodeRole.DOWN;
    return isInterrupted ? listed : current;
  }

  private void replaceNode(
      ClusterDirectory directory, AdminClient client, NodeSpec previous, NodeSpec replacement)
      throws IOException, InterruptedException {
    directory.checkReplacement(replacement);
    checkPeers(client, previous.shard());
    checkDataLoss(client, previous.shard());
    if (client.fetchStatus(nodeId).role() == NodeRole.PRIMARY) {
      new PrimaryHandover(client, nodeId, this::printProgress).movePrimaryRole(CATCH_UP_TIMEOUT);
    }
    if (directory.hasBundles()) {
      checkDataLoss(client, previous.shard());
      List<String> uninformedPeerIds = fencePreviousMachine(client, replacement);
      directory.replaceNode(replacement);
      printInstructions(directory, replacement, uninformedPeerIds);
    } else {
      LocalCluster cluster = LocalCluster.open(directory.path());
      cluster.stopNode(nodeId);
      checkDataLoss(client, previous.shard());
      fencePreviousMachine(client, replacement);
      directory.replaceNode(replacement);
      startWithEmptyDirectory(cluster, previous);
    }
  }

  /** Returns the running peers of an earlier release, which learn of it only from their file. */
  private List<String> fencePreviousMachine(AdminClient client, NodeSpec replacement)
      throws IOException, InterruptedException {
    // A serving peer comes first, because the shard's log then decides.
    Map<Boolean, List<String>> peerIdsBySupport =
        client.fetchStatuses(replacement.shard()).stream()
            .filter(status -> !status.id().equals(nodeId) && status.role() != NodeRole.DOWN)
            .sorted(Comparator.comparing(status -> !status.role().isServing()))
            .map(NodeStatus::id)
            .collect(Collectors.partitioningBy(new TopologyClient(client)::supportsTopology));
    List<String> informedIds = peerIdsBySupport.getOrDefault(true, List.of());
    if (!informedIds.isEmpty()) {
      new TopologyChanges(client.getConfig()).replaceVoter(informedIds, replacement);
    }
    return peerIdsBySupport.getOrDefault(false, List.of());
  }

  private NodeSpec createReplacement(NodeSpec previous) {
    NodeSpec replacement = previous.withNextGeneration();
    return host == null ? replacement : Machine.parse(host).moveNode(replacement);
  }

  /** Refuses to discard a running copy that may be the only one with an acknowledged write. */
  private void checkPeers(AdminClient client, int shard) throws IOException, InterruptedException {
    List<NodeStatus> statuses = client.fetchStatuses(shard);
    boolean isDown = isNodeDown(statuses);
    List<NodeRole> peerRoles =
        statuses.stream()
            .filter(status -> !status.id().equals(nodeId))
            .map(NodeStatus::role)
            .toList();
    if (!isDown && !peerRoles.stream().allMatch(NodeRole::isServing)) {
      throw new CommandException(
          "node "
              + nodeId
              + " is running, and can be replaced only while both peers serve:\n"
              + StatusReport.formatTable(statuses));
    }
    if (!isDown
        && !Polling.waitUntil(
            CATCH_UP_TIMEOUT, () -> ReplicaLagCheck.arePeersCurrent(client, nodeId))) {
      throw new CommandException(
          "node %s is running, and can be replaced only while no peer lags:\n%s"
              .formatted(nodeId, StatusReport.formatTable(client.fetchStatuses(shard))));
    }
    if (peerRoles.stream().allMatch(role -> role == NodeRole.DOWN)) {
      throw new CommandException("node " + nodeId + " has no running peer to rebuild from");
    }
  }

  private boolean isNodeDown(List<NodeStatus> statuses) {
    return statuses.stream()
        .anyMatch(status -> status.id().equals(nodeId) && status.role() == NodeRole.DOWN);
  }

  /** The peers reject a replaced node, so a write that only its disk has could not return. */
  private void checkDataLoss(AdminClient client, int shard)
      throws IOException, InterruptedException {
    if (acceptsDataLoss && isNodeDown(client.fetchStatuses(shard))) {
      return;
    }
    Polling.Condition isReplaceable =
        () -> {
          List<NodeStatus> statuses = client.fetchStatuses(shard);
          checkQuarantine(statuses);
          return havePeersCompleteLogs(statuses);
        };
    if (!Polling.waitUntil(FAILOVER_TIMEOUT, isReplaceable)) {
      throw new CommandException(
          "node "
              + nodeId
              + " may have the only copy of acknowledged writes, unless both peers serve and the"
              + " shard has a primary. Start it or its peers, and wait for that. If it is lost for"
              + " good and the peers cannot recover without it, pass --accept-data-loss:\n"
              + StatusReport.formatTable(client.fetchStatuses(shard)));
    }
  }

  /**
   * A peer that does not serve may have lost log entries, and the replacement's recovery then forks
   * the log. Without a primary, a peer that serves can be the previous machine of a moved voter.
   */
  private boolean havePeersCompleteLogs(List<NodeStatus> statuses) {
    return statuses.stream().anyMatch(status -> status.role() == NodeRole.PRIMARY)
        && statuses.stream()
            .allMatch(status -> status.id().equals(nodeId) || status.role().isServing());
  }

  private void checkQuarantine(List<NodeStatus> statuses) {
    if (QuarantineCheck.mayBeOnlyExactCopy(statuses, nodeId)) {
      throw new CommandException(
          "node "
              + nodeId
              + " may have the only right copy of the tables that its peers have quarantined. Let it"
              + " run until their repair ends, and start any stopped peer. If its data is lost, run"
              + " force-promote, or pass --accept-data-loss if a peer is lost too:\n"
              + StatusReport.formatTable(statuses));
    }
  }

  private void startWithEmptyDirectory(LocalCluster cluster, NodeSpec previous)
      throws IOException, InterruptedException {
    if (Files.exists(previous.dataDirectory())) {
      Path retiredDirectory =
          Path.of(previous.dataDirectory() + ".generation-" + previous.generation());
      Files.move(previous.dataDirectory(), retiredDirectory);
      printProgress(
          "Moved the old data to " + retiredDirectory + "; delete it when you no longer need it.");
    }
    cluster.startNode(nodeId);
    List<NodeStatus> statuses = cluster.getAdminClient().fetchStatuses(previous.shard());
    boolean arePeersRunning =
        statuses.stream()
            .allMatch(status -> status.id().equals(nodeId) || status.role() != NodeRole.DOWN);
    // Without a report from both peers the node stays in recovery, so there is nothing to wait for.
    if (arePeersRunning) {
      cluster.waitUntilServing(nodeId, REBUILD_TIMEOUT);
    }
    printResult(StatusReport.formatTable(cluster.getAdminClient().fetchStatuses(previous.shard())));
  }

  private void printInstructions(
      ClusterDirectory directory, NodeSpec replacement, List<String> uninformedPeerIds) {
    printResult(
        "Node %s is now generation %d on %s. To finish:"
            .formatted(nodeId, replacement.generation(), replacement.host()));
    printResult("1. Stop the old machine's node if it runs.");
    printResult(
        "2. Copy %s to /etc/tidemark on %s, and start the node with an empty data directory."
            .formatted(directory.getBundlesDirectory().resolve(nodeId), replacement.host()));
    if (uninformedPeerIds.isEmpty()) {
      printResult("Nodes, gateways and clients follow the change by themselves.");
    } else {
      printResult(
          "3. The nodes %s report no topology. Copy %s to every other node, and give clients the addresses in %s."
              .formatted(
                  uninformedPeerIds, directory.getConfigFile(), directory.getClientConfigFile()));
    }
  }
}
