package io.tidemark.server.config;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Zones;
import java.util.ArrayList;
import java.util.List;

/**
 * One shard's entry in the cluster configuration. Immutable.
 *
 * @param seedNodeId the only node that may write the first entry of the shard's log
 */
public record ShardSpec(int shard, String seedNodeId, List<NodeSpec> nodes) {
  /** The recovery rule is proven for exactly this many copies. */
  public static final int NODES_PER_SHARD = 3;

  public ShardSpec {
    nodes = List.copyOf(nodes);
    checkNodeIds(shard, seedNodeId, nodes.stream().map(NodeSpec::id).toList());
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
    return new ClientConfig.Shard(shard, nodes.stream().map(NodeSpec::toClientNode).toList());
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
    return new ShardSpec(shard, seedNodeId, merged);
  }
}
