package io.tidemark.server.config;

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
    if (nodes.size() != NODES_PER_SHARD) {
      throw new IllegalArgumentException(
          "a shard needs exactly " + NODES_PER_SHARD + " nodes, found " + nodes.size());
    }
    if (nodes.stream().noneMatch(node -> node.id().equals(seedNodeId))) {
      throw new IllegalArgumentException(
          "seed '" + seedNodeId + "' is not a node of shard " + shard);
    }
  }
}
