package io.tidemark.cli.operator;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import java.util.List;
import java.util.Objects;

/** Tells whether a shard depends on one node for its quarantined tables. Stateless. */
final class QuarantineCheck {
  private QuarantineCheck() {}

  /**
   * Returns whether one peer of {@code nodeId} has quarantined tables or needs a clone, and the
   * other does too, is down or has no log.
   */
  static boolean mayBeOnlyExactCopy(List<NodeStatus> shardStatuses, String nodeId) {
    List<NodeStatus> peers =
        shardStatuses.stream().filter(node -> !node.id().equals(nodeId)).toList();
    return peers.stream().anyMatch(QuarantineCheck::hasMarks)
        && peers.stream().allMatch(peer -> hasMarks(peer) || hasUnknownContent(peer));
  }

  private static boolean hasMarks(NodeStatus node) {
    return node.role() != NodeRole.PRIMARY
        && (node.needsClone() || !node.quarantinedTables().isEmpty());
  }

  private static boolean hasUnknownContent(NodeStatus node) {
    return !node.role().isServing() && Objects.requireNonNullElse(node.durablePosition(), 0L) <= 0;
  }
}
