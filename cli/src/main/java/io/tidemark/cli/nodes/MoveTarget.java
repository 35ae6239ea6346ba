package io.tidemark.cli.nodes;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.Machine;
import io.tidemark.cli.cluster.ObserverLayout;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the machine to which {@code voter} moves, as an observer of its shard. A wrong argument
 * throws {@link IllegalArgumentException}. Immutable.
 *
 * @param requested the value of {@code --host}
 */
record MoveTarget(
    ClusterDirectory directory, Topology topology, NodeSpec voter, @Nullable Machine requested) {
  /** Returns the machine {@code pendingId} of an interrupted command, or else a new one. */
  NodeSpec selectObserver(String pendingId) {
    ClusterConfig config = directory.loadConfig();
    ShardSpec shard = config.shards().get(voter.shard());
    NodeSpec observer =
        findPendingObserver(shard, pendingId).orElseGet(() -> createObserver(config));
    if (requested != null && !requested.host().equals(observer.host())) {
      throw new IllegalArgumentException(
          directory.hasBundles()
              ? "the move of %s to %s is unfinished; repeat it, or run 'nodes remove %s'"
                  .formatted(voter.id(), observer.host(), observer.id())
              : "a node of a local cluster cannot move to another --host");
    }
    replaceVoter(shard, voter.moveTo(observer)).checkZones();
    return observer;
  }

  /** Returns {@code shard} with the voter {@code moved}, and without the observer that it was. */
  static ShardSpec replaceVoter(ShardSpec shard, NodeSpec moved) {
    ShardSpec remaining = shard.removeObserver(moved.getMachineId()).removeObserver(moved.id());
    return remaining.withVoters(
        remaining.nodes().stream()
            .map(node -> node.id().equals(moved.id()) ? moved : node)
            .toList());
  }

  private Optional<NodeSpec> findPendingObserver(ShardSpec listed, String pendingId) {
    return Stream.of(listed, topology.shards().get(voter.shard()).toShardSpec())
        .flatMap(shard -> shard.listAllNodes().stream())
        .filter(node -> node.getMachineId().equals(pendingId))
        .filter(node -> node.machine() == null || node.id().equals(voter.id()))
        .findFirst()
        .map(
            node ->
                new NodeSpec(
                        pendingId,
                        node.shard(),
                        node.host(),
                        node.bindHost(),
                        node.ports(),
                        node.dataDirectory(),
                        node.raftAddresses())
                    .withZone(node.zone()));
  }

  private NodeSpec createObserver(ClusterConfig config) {
    String zone = requested == null || requested.zone() == null ? voter.zone() : requested.zone();
    // Only this directory's spares have their certificates and bundles here.
    Optional<NodeSpec> spare =
        topology.spares().stream()
            .map(node -> node.toNodeSpec(voter.shard()))
            .filter(
                node -> config.spares().stream().anyMatch(other -> other.id().equals(node.id())))
            .filter(this::isSuitable)
            .findFirst();
    if (spare.isPresent()) {
      // The zones of a local cluster are only labels.
      boolean keepsZone = directory.hasBundles() && spare.get().zone() != null && zone != null;
      return keepsZone ? spare.get() : spare.get().withZone(zone);
    }
    var layout = ObserverLayout.of(config, topology, voter.shard());
    // A generation never repeats, so no retired voter has a certificate of this name.
    String name = "%s-m%d".formatted(voter.id(), voter.generation() + 1);
    if (!directory.hasBundles()) {
      return ObserverLayout.renameNode(layout.createLocalNode(zone, null), name);
    } else if (requested == null) {
      throw new IllegalArgumentException(
          "the cluster has no spare in the zone of " + voter.id() + "; pass --host");
    }
    return ObserverLayout.renameNode(
        layout.createRemoteNode(new Machine(requested.host(), zone)), name);
  }

  private boolean isSuitable(NodeSpec spare) {
    return requested == null
        ? !directory.hasBundles() || Objects.equals(spare.zone(), voter.zone())
        : requested.host().equals(spare.host());
  }
}
