package io.tidemark.server.config;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One shard's entry in the cluster configuration. Immutable.
 *
 * @param seedNodeId the only node that may write the first entry of the shard's log
 * @param nodes the voters
 * @param observers the copies that do not vote
 */
public record ShardSpec(
    int shard, String seedNodeId, List<NodeSpec> nodes, List<NodeSpec> observers) {
  /** The recovery rule is proven for exactly this many copies. */
  public static final int NODES_PER_SHARD = 3;

  /** All of them can fetch from one voter, which also serves an archive. */
  public static final int MAX_OBSERVER_COUNT = 6;

  public ShardSpec {
    nodes = List.copyOf(nodes);
    observers = List.copyOf(observers);
    if (observers.size() > MAX_OBSERVER_COUNT) {
      throw new IllegalArgumentException(
          "shard %d can have at most %d observers, found %d"
              .formatted(shard, MAX_OBSERVER_COUNT, observers.size()));
    }
    checkNodeIds(shard, seedNodeId, nodes.stream().map(NodeSpec::id).toList());
  }

  /** Creates a shard without observers. */
  public ShardSpec(int shard, String seedNodeId, List<NodeSpec> nodes) {
    this(shard, seedNodeId, nodes, List.of());
  }

  /** Returns the voters, and then the observers. */
  public List<NodeSpec> listAllNodes() {
    return Stream.concat(nodes.stream(), observers.stream()).toList();
  }

  public boolean isVoter(String nodeId) {
    return nodes.stream().anyMatch(node -> node.id().equals(nodeId));
  }

  public ShardSpec withObservers(List<NodeSpec> newObservers) {
    return new ShardSpec(shard, seedNodeId, nodes, newObservers);
  }

  /** Returns this shard without {@code observerId}, and without the addresses that dial it. */
  public ShardSpec removeObserver(String observerId) {
    UnaryOperator<NodeSpec> removeAddress =
        node -> {
          var addresses = new HashMap<>(node.raftAddresses());
          addresses.remove(observerId);
          return node.withRaftAddresses(addresses);
        };
    return new ShardSpec(
        shard,
        seedNodeId,
        nodes.stream().map(removeAddress).toList(),
        observers.stream()
            .filter(node -> !node.id().equals(observerId))
            .map(removeAddress)
            .toList());
  }

  /** Returns this shard with other voters, and without an observer whose machine one has taken. */
  public ShardSpec withVoters(List<NodeSpec> voters) {
    List<HostPort> addresses = voters.stream().map(NodeSpec::getBinaryAddress).toList();
    return new ShardSpec(
        shard,
        seedNodeId,
        voters,
        observers.stream().filter(node -> !addresses.contains(node.getBinaryAddress())).toList());
  }

  /** Throws {@link IllegalArgumentException} unless these are three ids that include the seed. */
  public static void checkNodeIds(int shard, String seedNodeId, List<String> nodeIds) {
    if (nodeIds.size() != NODES_PER_SHARD) {
      throw new IllegalArgumentException(
          "a shard needs exactly " + NODES_PER_SHARD + " nodes, found " + nodeIds.size());
    }
    if (nodeIds.stream().noneMatch(id -> id.equals(seedNodeId))) {
      throw new IllegalArgumentException(
          "seed '" + seedNodeId + "' is not a node of shard " + shard);
    }
  }

  /**
   * Returns this shard, or throws {@link IllegalArgumentException} unless its nodes are in three
   * different zones or none has a zone.
   */
  public ShardSpec checkZones() {
    for (NodeSpec first : nodes) {
      for (NodeSpec second : nodes.subList(nodes.indexOf(first) + 1, nodes.size())) {
        if (Zones.isSameZone(first.zone(), second.zone())) {
          throw new IllegalArgumentException(
              "nodes %s and %s are both in zone '%s', whose loss would stop shard %d; its three nodes must be in different zones"
                  .formatted(first.id(), second.id(), first.zone(), shard));
        }
        if ((first.zone() == null) != (second.zone() == null)) {
          throw new IllegalArgumentException(
              "only one of the nodes %s and %s has a zone; give a zone to all nodes of shard %d or to none"
                  .formatted(first.id(), second.id(), shard));
        }
      }
    }
    return this;
  }

  public ClientConfig.Shard toClientShard() {
    return new ClientConfig.Shard(
        shard,
        listAllNodes().stream().map(node -> node.toClientNode(!isVoter(node.id()))).toList());
  }

  /** Returns this shard, with each node of {@code other} that has a higher generation. */
  public ShardSpec mergeGenerations(ShardSpec other) {
    List<NodeSpec> merged = new ArrayList<>(nodes);
    for (NodeSpec candidate : other.nodes) {
      merged.replaceAll(
          node ->
              node.id().equals(candidate.id()) && candidate.generation() > node.generation()
                  ? candidate
                  : node);
    }
    return withVoters(merged);
  }
}
