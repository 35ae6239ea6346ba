package io.tidemark.cli.cluster;

import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of a cluster that wait for a shard. Immutable. */
public record Spares(ClusterDirectory directory) {
  static final int MAX_LOCAL_COUNT = 64;

  /** A spare in {@code cluster status --json}. */
  record SpareStatus(String id, @Nullable String zone, @Nullable Long pid) {}

  /** Adds spares to a running local cluster until it has {@code count}, spread over the zones. */
  void raiseCount(int count) throws IOException, InterruptedException {
    for (ClusterConfig config = directory.loadConfig();
        config.spares().size() < count;
        config = directory.loadConfig()) {
      List<NodeSpec> voters = config.shards().get(0).nodes();
      addSpare(Machine.of(voters.get(config.spares().size() % voters.size())), null);
    }
  }

  /**
   * Lists a spare in the directory and then in the topology, and starts it in a local cluster. It
   * resumes the addition of one on {@code machine} that the topology lacks.
   */
  public NodeSpec addSpare(Machine machine, @Nullable Integer firstPort)
      throws IOException, InterruptedException {
    TopologyChanges changes = new TopologyChanges(directory.loadConfig().createClientConfig());
    Topology topology = changes.getTopology();
    NodeSpec spare =
        directory.loadConfig().spares().stream()
            .filter(listed -> Machine.of(listed).equals(machine) && !hasMachine(topology, listed))
            .findFirst()
            .orElseGet(() -> createSpare(topology, machine, firstPort));
    directory.changeSpares(
        spares -> Stream.concat(spares.stream(), Stream.of(spare)).distinct().toList());
    changes.changeTopology(
        current ->
            hasMachine(current, spare)
                ? current
                : current.withSpares(
                    Stream.concat(current.spares().stream(), Stream.of(TopologyNode.of(spare)))
                        .toList()));
    if (!directory.hasBundles()) {
      LocalCluster.open(directory.path()).startNode(spare.id());
    }
    return spare;
  }

  /** Removes {@code spareId} from the topology, and then from the directory. Idempotent. */
  public void removeSpare(String spareId) throws IOException, InterruptedException {
    new TopologyChanges(directory.loadConfig().createClientConfig())
        .changeTopology(
            current ->
                current.withSpares(
                    current.spares().stream().filter(node -> !node.id().equals(spareId)).toList()));
    if (!directory.hasBundles()) {
      LocalCluster.open(directory.path()).stopNode(spareId);
    }
    directory.changeSpares(
        spares -> spares.stream().filter(node -> !node.id().equals(spareId)).toList());
    DurableFiles.deleteRecursively(directory.getBundlesDirectory().resolve(spareId));
  }

  List<SpareStatus> getStatuses() throws IOException {
    List<SpareStatus> statuses = new ArrayList<>();
    for (NodeSpec spare : directory.loadConfig().spares()) {
      Long pid =
          new LocalNode(directory, spare.id()).findProcess().map(ProcessIdentity::pid).orElse(null);
      statuses.add(new SpareStatus(spare.id(), spare.zone(), pid));
    }
    return statuses;
  }

  /** The topology's version never repeats, so no retired machine has a certificate of this name. */
  private NodeSpec createSpare(Topology topology, Machine machine, @Nullable Integer firstPort) {
    ClusterConfig config = directory.loadConfig();
    var layout = ObserverLayout.of(config, topology, Topology.HOME_SHARD);
    NodeSpec node =
        directory.hasBundles()
            ? layout.createRemoteNode(machine)
            : layout.createLocalNode(machine.zone(), firstPort);
    return ObserverLayout.renameNode(node, "spare-" + topology.version())
        .withShard(NodeSpec.NO_SHARD);
  }

  private static boolean hasMachine(Topology topology, NodeSpec spare) {
    return topology.listNodes().stream()
        .map(node -> node.toNodeSpec(NodeSpec.NO_SHARD))
        .anyMatch(
            node ->
                node.getMachineId().equals(spare.id())
                    && node.getBinaryAddress().equals(spare.getBinaryAddress()));
  }
}
